CREATE TABLE u (id INT AUTO_INCREMENT PRIMARY KEY, email VARCHAR(20) UNIQUE, name VARCHAR(20), balance INT DEFAULT 0)
--> ok 0
INSERT INTO u VALUES (1, 'ann', 'Ann', 500), (2, 'bob', 'Bob', 70)
--> ok 2
INSERT INTO u (id, email, name) VALUES (NULL, 'ann', 'Ann B.'), (NULL, 'eve', 'Eve') ON DUPLICATE KEY UPDATE id = VALUES(id), email = VALUES(email), name = VALUES(name)
--> ok 3
SELECT *, LAST_INSERT_ID() FROM u ORDER BY id
--> (2|bob|Bob|70|4; 3|ann|Ann B.|500|4; 4|eve|Eve|0|4) [INT, TEXT, TEXT, INT, INT]
INSERT INTO u (email, name) VALUES ('ann', 'A'), ('bob', 'B'), ('kim', 'K') AS n ON DUPLICATE KEY UPDATE id = VALUES(id), name = n.name
--> ok 5
SELECT *, LAST_INSERT_ID() FROM u ORDER BY id
--> (4|eve|Eve|0|7; 5|ann|A|500|7; 6|bob|B|70|7; 7|kim|K|0|7) [INT, TEXT, TEXT, INT, INT]
INSERT INTO u (email, name) VALUES ('ann', 'A'), ('lee', 'L') ON DUPLICATE KEY UPDATE id = VALUES(id) + 1
--> error 1869
SELECT * FROM u ORDER BY id
--> (4|eve|Eve|0; 5|ann|A|500; 6|bob|B|70; 7|kim|K|0) [INT, TEXT, TEXT, INT]
DROP TABLE u
--> ok 0
CREATE TABLE u (id INT AUTO_INCREMENT PRIMARY KEY, email VARCHAR(20) UNIQUE, n INT DEFAULT 0)
--> ok 0
INSERT INTO u (email) VALUES ('a')
--> ok 1
INSERT INTO u (email) VALUES ('a'), ('b'), ('c') ON DUPLICATE KEY UPDATE id = id + 1
--> ok 4
SELECT * FROM u ORDER BY id
--> (2|a|0; 3|b|0; 4|c|0) [INT, TEXT, INT]
INSERT INTO u (email) VALUES ('d'), ('d') ON DUPLICATE KEY UPDATE n = n + 1
--> ok 3
INSERT INTO u (email) VALUES ('e'), ('e') ON DUPLICATE KEY UPDATE id = id
--> error 1869
INSERT INTO u (email) VALUES ('f'), ('f') ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id), n = n + 1
--> error 1869
INSERT INTO u (email) VALUES ('g'), ('g'), ('h') ON DUPLICATE KEY UPDATE id = VALUES(id)
--> ok 4
INSERT IGNORE INTO u (email) VALUES ('a'), ('i'), ('j') ON DUPLICATE KEY UPDATE id = VALUES(id) + 1
--> error 1869
SELECT * FROM u ORDER BY id
--> (2|a|0; 3|b|0; 4|c|0; 5|d|1; 12|g|0; 13|h|0) [INT, TEXT, INT]
INSERT INTO u (email) VALUES ('a'), ('k'), ('l') ON DUPLICATE KEY UPDATE id = VALUES(id) + 3
--> ok 4
SELECT * FROM u ORDER BY id
--> (3|b|0; 4|c|0; 5|d|1; 12|g|0; 13|h|0; 17|k|0; 18|l|0; 20|a|0) [INT, TEXT, INT]
CREATE TABLE s (email VARCHAR(20) PRIMARY KEY)
--> ok 0
INSERT INTO s VALUES ('a'), ('b'), ('x'), ('y')
--> ok 4
INSERT INTO u (email) SELECT email FROM s ON DUPLICATE KEY UPDATE id = VALUES(id)
--> ok 6
SELECT * FROM u ORDER BY id
--> (4|c|0; 5|d|1; 12|g|0; 13|h|0; 17|k|0; 18|l|0; 21|a|0; 22|b|0; 23|x|0; 24|y|0) [INT, TEXT, INT]
DROP TABLE u, s
--> ok 0
CREATE TABLE r (id TINYINT AUTO_INCREMENT PRIMARY KEY, code CHAR(1) UNIQUE) AUTO_INCREMENT = 126
--> ok 0
REPLACE INTO r (code) VALUES ('A')
--> ok 1
REPLACE INTO r (code) VALUES ('B')
--> ok 1
REPLACE INTO r (code) VALUES ('C')
--> error 1062
REPLACE INTO r (code) VALUES ('A')
--> error 1062
REPLACE INTO r (code) SELECT 'D'
--> error 1062
REPLACE INTO r VALUES (126, 'E')
--> ok 2
SELECT * FROM r ORDER BY id
--> (126|E; 127|B) [INT, TEXT]
DROP TABLE r
--> ok 0
CREATE TABLE r (code CHAR(1) PRIMARY KEY, id TINYINT AUTO_INCREMENT UNIQUE) AUTO_INCREMENT = 127
--> ok 0
REPLACE INTO r (code) VALUES ('A')
--> ok 1
REPLACE INTO r (code) VALUES ('B')
--> error 1062
REPLACE INTO r (code) VALUES ('A')
--> ok 2
SELECT * FROM r ORDER BY id
--> (A|127) [TEXT, INT]
DROP TABLE r
--> ok 0
CREATE TABLE a (id INT AUTO_INCREMENT PRIMARY KEY)
--> ok 0
SET auto_increment_increment = 10, auto_increment_offset = 3
--> ok 0
INSERT INTO a VALUES (NULL), (100), (102)
--> ok 3
SET auto_increment_increment = 1, auto_increment_offset = 1
--> ok 0
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> ok 1
SELECT GROUP_CONCAT(id ORDER BY id) FROM a
--> (3,100,102,103,104) [TEXT]
CREATE TABLE q (id INT AUTO_INCREMENT PRIMARY KEY, k INT UNIQUE)
--> ok 0
INSERT IGNORE INTO q SELECT 14, 9 UNION ALL SELECT 18, 9
--> ok 1
INSERT INTO q () VALUES ()
--> ok 1
SELECT id FROM q ORDER BY id
--> (14; 19) [INT]
CREATE TABLE mixed_ids (id TINYINT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE)
--> ok 0
INSERT INTO mixed_ids VALUES (1, 1)
--> ok 1
INSERT INTO mixed_ids VALUES (NULL, 2), (4, 2), (NULL, 2) ON DUPLICATE KEY UPDATE id = 4
--> error 1869
TRUNCATE mixed_ids
--> ok 0
INSERT INTO mixed_ids VALUES (123, 1)
--> ok 1
INSERT INTO mixed_ids VALUES (NULL, 4), (127, 4), (127, 2), (NULL, 3) ON DUPLICATE KEY UPDATE id = VALUES(id)
--> ok 4
SELECT * FROM mixed_ids ORDER BY id
--> (123|1; 125|3; 127|4) [INT, INT]
CREATE TABLE last_ids (id TINYINT AUTO_INCREMENT PRIMARY KEY, n INT UNIQUE)
--> ok 0
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids VALUES (NULL, 2), (127, 3), (NULL, 4) ON DUPLICATE KEY UPDATE n = VALUES(n)
--> error 1467
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids VALUES (NULL, 2), (127, 3), (NULL, 4)
--> error 1467
TRUNCATE last_ids
--> ok 0
INSERT IGNORE INTO last_ids VALUES (NULL, 2), (127, 3), (NULL, 4)
--> error 1467
TRUNCATE last_ids
--> ok 0
REPLACE INTO last_ids VALUES (NULL, 2), (127, 3), (NULL, 4)
--> error 1467
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids SELECT NULL, 2 UNION ALL SELECT 127, 3 UNION ALL SELECT NULL, 4 ON DUPLICATE KEY UPDATE n = VALUES(n)
--> error 1467
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids VALUES (126, 1)
--> ok 1
INSERT INTO last_ids SELECT NULL, 2 UNION ALL SELECT NULL, 3 ON DUPLICATE KEY UPDATE n = VALUES(n)
--> error 1467
SELECT * FROM last_ids
--> (126|1) [INT, INT]
SET auto_increment_increment = 5, auto_increment_offset = 2
--> ok 0
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids VALUES (NULL, 2), (127, 3), (NULL, 4) ON DUPLICATE KEY UPDATE n = VALUES(n)
--> error 1467
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids VALUES (122, 1)
--> ok 1
INSERT IGNORE INTO last_ids SELECT NULL, 2 UNION ALL SELECT NULL, 3
--> error 1467
SELECT * FROM last_ids
--> (122|1) [INT, INT]
SET auto_increment_increment = 1, auto_increment_offset = 1
--> ok 0
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids VALUES (127, 2), (NULL, 3) ON DUPLICATE KEY UPDATE n = VALUES(n)
--> ok 3
SELECT * FROM last_ids
--> (127|3) [INT, INT]
TRUNCATE last_ids
--> ok 0
INSERT INTO last_ids VALUES (123, 1)
--> ok 1
INSERT INTO last_ids VALUES (NULL, 2), (127, 4), (NULL, 2) ON DUPLICATE KEY UPDATE id = id
--> error 1467
