CREATE TABLE p (id INT PRIMARY KEY, code VARCHAR(10), note INT, UNIQUE KEY (code))
--> ok 0
CREATE TABLE restricted (id INT AUTO_INCREMENT PRIMARY KEY, p INT, u INT, UNIQUE KEY (u), FOREIGN KEY (p) REFERENCES p (id))
--> ok 0
CREATE TABLE cascaded (id INT PRIMARY KEY, code VARCHAR(3), size INT AS (LENGTH(code)) VIRTUAL, changed TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP, FOREIGN KEY (code) REFERENCES p (code) ON DELETE CASCADE ON UPDATE CASCADE)
--> ok 0
CREATE TABLE cleared (c INT, FOREIGN KEY (c) REFERENCES cascaded (id) ON DELETE SET NULL ON UPDATE SET NULL)
--> ok 0
INSERT INTO p VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0), (4, NULL, 0)
--> ok 4
INSERT INTO restricted (p, u) VALUES (1, 1), (NULL, 2)
--> ok 2
INSERT INTO restricted (p) VALUES (2), (9)
--> error 1452
INSERT INTO restricted (p, u) VALUES (9, 1)
--> error 1062
INSERT IGNORE INTO restricted (p) VALUES (9), (1), (8)
--> ok 1
SHOW WARNINGS
--> (Warning|1452|Cannot add or update a child row: a foreign key constraint fails (`test`.`restricted`, CONSTRAINT `restricted_ibfk_1` FOREIGN KEY (`p`) REFERENCES `p` (`id`)); Warning|1452|Cannot add or update a child row: a foreign key constraint fails (`test`.`restricted`, CONSTRAINT `restricted_ibfk_1` FOREIGN KEY (`p`) REFERENCES `p` (`id`))) [TEXT, INT, TEXT]
UPDATE restricted SET p = 9
--> error 1452
UPDATE IGNORE restricted SET p = 9 WHERE u = 1
--> ok 0
INSERT INTO restricted (p, u) VALUES (9, 1) ON DUPLICATE KEY UPDATE u = 5
--> ok 2
INSERT INTO restricted (p, u) VALUES (1, 5) ON DUPLICATE KEY UPDATE p = 9
--> error 1452
INSERT IGNORE INTO restricted (p, u) VALUES (1, 5) ON DUPLICATE KEY UPDATE p = 9
--> ok 0
REPLACE INTO restricted (id, p) VALUES (1, 9)
--> error 1452
SELECT * FROM restricted ORDER BY id
--> (1|1|5; 2|NULL|2; 6|1|NULL) [INT, INT, INT]
DELETE FROM p WHERE id = 1
--> error 1451
UPDATE p SET id = 2 WHERE id = 1
--> error 1451
UPDATE p SET note = 1
--> ok 4
REPLACE INTO p VALUES (1, 'a', 1)
--> error 1451
INSERT INTO cascaded (id, code) VALUES (1, 'A'), (2, 'b'), (3, 'b'), (4, 'c')
--> ok 4
INSERT INTO cleared VALUES (1), (2), (2), (4)
--> ok 4
UPDATE p SET code = 'bb' WHERE id = 2
--> ok 1
UPDATE p SET code = 'long' WHERE id = 2
--> error 1451
UPDATE p SET code = 'C' WHERE id = 3
--> ok 1
SELECT * FROM cascaded ORDER BY id
--> (1|A|1|NULL; 2|bb|2|NULL; 3|bb|2|NULL; 4|C|1|NULL) [INT, TEXT, INT, TIMESTAMP]
UPDATE cascaded SET id = 5, changed = NULL WHERE id = 4
--> ok 1
REPLACE INTO p VALUES (3, 'C', 1)
--> ok 2
DELETE IGNORE FROM p WHERE id < 4 ORDER BY id LIMIT 1
--> ok 0
SHOW WARNINGS
--> (Warning|1451|Cannot delete or update a parent row: a foreign key constraint fails (`test`.`restricted`, CONSTRAINT `restricted_ibfk_1` FOREIGN KEY (`p`) REFERENCES `p` (`id`))) [TEXT, INT, TEXT]
SELECT * FROM p ORDER BY id
--> (1|a|1; 2|bb|1; 3|C|1; 4|NULL|1) [INT, TEXT, INT]
SELECT * FROM cascaded ORDER BY id
--> (1|A|1|NULL; 2|bb|2|NULL; 3|bb|2|NULL) [INT, TEXT, INT, TIMESTAMP]
SELECT * FROM cleared ORDER BY c
--> (NULL; 1; 2; 2) [INT]
BEGIN
--> ok 0
DELETE FROM restricted
--> ok 3
SAVEPOINT s
--> ok 0
DELETE FROM p
--> ok 4
SELECT COUNT(*) FROM cascaded
--> (0) [INT]
ROLLBACK TO s
--> ok 0
SELECT COUNT(*) FROM cascaded
--> (3) [INT]
ROLLBACK
--> ok 0
INSERT INTO p VALUES (1, 'x', 0) ON DUPLICATE KEY UPDATE code = NULL
--> ok 2
SELECT * FROM cascaded ORDER BY id
--> (1|NULL|NULL|NULL; 2|bb|2|NULL; 3|bb|2|NULL) [INT, TEXT, INT, TIMESTAMP]
SET foreign_key_checks = 0
--> ok 0
DELETE FROM p
--> ok 4
SET foreign_key_checks = 1
--> ok 0
SELECT * FROM cascaded ORDER BY id
--> (1|NULL|NULL|NULL; 2|bb|2|NULL; 3|bb|2|NULL) [INT, TEXT, INT, TIMESTAMP]
UPDATE restricted SET u = 7 WHERE u = 5
--> ok 1
UPDATE restricted SET id = 70 WHERE u = 7
--> error 1452
CREATE TABLE pair (a INT, b INT, PRIMARY KEY (a, b DESC))
--> ok 0
CREATE TABLE line (a INT, b INT, n INT, UNIQUE KEY (a, n), FOREIGN KEY (a, b) REFERENCES pair (a, b) ON UPDATE CASCADE)
--> ok 0
INSERT INTO pair VALUES (1, 1), (2, 2)
--> ok 2
INSERT INTO line VALUES (1, 1, 1), (2, 2, 1), (9, NULL, 1)
--> ok 3
INSERT INTO line VALUES (1, 2, 2)
--> error 1452
UPDATE pair SET a = 2 WHERE a = 1
--> error 1761
UPDATE IGNORE pair SET a = 2 WHERE a = 1
--> error 1761
UPDATE pair SET b = b + 10
--> ok 2
SELECT * FROM line ORDER BY a
--> (1|11|1; 2|12|1; 9|NULL|1) [INT, INT, INT]
CREATE TABLE tree (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES tree (id))
--> ok 0
INSERT INTO tree VALUES (1, 1), (2, 1), (3, NULL)
--> ok 3
INSERT INTO tree VALUES (5, 4), (4, NULL)
--> error 1452
DELETE FROM tree WHERE id = 2
--> ok 1
DELETE FROM tree WHERE id = 1
--> error 1451
UPDATE tree SET id = 2, parent = 2 WHERE id = 1
--> error 1451
UPDATE tree SET id = 4, parent = 3 WHERE id = 3
--> error 1452
UPDATE tree SET id = 4, parent = 4 WHERE id = 3
--> ok 1
CREATE TABLE chain (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES chain (id) ON DELETE CASCADE ON UPDATE CASCADE)
--> ok 0
INSERT INTO chain VALUES (1, 1), (2, 1), (3, 2), (4, 3), (5, 4), (6, 5), (7, 6), (8, 7), (9, 8), (10, 9), (11, 10), (12, 11), (13, 12), (14, 13), (15, 14), (16, 15), (17, 16), (18, 17)
--> ok 18
UPDATE chain SET id = 100 WHERE id = 5
--> error 1451
UPDATE chain SET id = 100 WHERE id = 18
--> ok 1
DELETE FROM chain WHERE id = 2
--> error 3008
DELETE FROM chain WHERE id = 3
--> error 3008
DELETE FROM chain WHERE id = 4
--> ok 1
DELETE FROM chain WHERE id = 5
--> ok 0
DELETE FROM chain
--> ok 1
INSERT INTO chain VALUES (1, NULL), (2, 1), (3, NULL), (4, NULL)
--> ok 4
DELETE FROM chain ORDER BY id LIMIT 2
--> ok 2
SELECT * FROM chain
--> (4|NULL) [INT, INT]
CREATE TABLE detached (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES detached (id) ON DELETE SET NULL)
--> ok 0
INSERT INTO detached VALUES (1, 1), (2, 1), (3, 2), (4, 3)
--> ok 4
DELETE FROM detached WHERE id < 4 AND parent + 0 > 0
--> ok 2
SELECT * FROM detached ORDER BY id
--> (2|NULL; 4|NULL) [INT, INT]
LOCK TABLES chain WRITE, line WRITE
--> ok 0
INSERT INTO line VALUES (1, 11, 5)
--> ok 1
UNLOCK TABLES
--> ok 0
