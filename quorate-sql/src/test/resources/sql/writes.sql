CREATE TABLE t (id INT NOT NULL AUTO_INCREMENT PRIMARY KEY, name VARCHAR(5), n INT NOT NULL DEFAULT 7, UNIQUE KEY name (name))
--> ok 0
INSERT INTO t (name) VALUES ('a'), ('b'), (NULL), (NULL)
--> ok 4
SELECT LAST_INSERT_ID(), ROW_COUNT()
--> (1|4) [INT, INT]
INSERT INTO t SET name = 'c', n = DEFAULT
--> ok 1
INSERT t () VALUES ()
--> ok 1
INSERT INTO t VALUES (0, 'd', -1), (20, 'e', +2), (NULL, 'f', 1 + 2)
--> ok 3
INSERT INTO t VALUES (DEFAULT, 'g', DEFAULT(n) + 1)
--> ok 1
SELECT * FROM t ORDER BY id
--> (1|a|7; 2|b|7; 3|NULL|7; 4|NULL|7; 5|c|7; 6|NULL|7; 7|d|-1; 20|e|2; 21|f|3; 22|g|8) [INT, TEXT, INT]
INSERT INTO t (name) VALUES ('h'), ('A')
--> error 1062
INSERT INTO t (id) VALUES (1)
--> error 1062
INSERT INTO t (id, name) VALUES (30, 'x'), (31, 'X')
--> error 1062
INSERT INTO t (name) VALUES ('toolong')
--> error 1406
INSERT INTO t (n) VALUES (NULL)
--> error 1048
INSERT INTO t (n) VALUES ('x')
--> error 1366
INSERT INTO t (n) VALUES (1 / 0)
--> error 1365
INSERT INTO t (n) VALUES (2147483648)
--> error 1264
INSERT INTO t (n) VALUES (1), (2, 3)
--> error 1136
INSERT INTO t (n, n) VALUES (1, 2)
--> error 1110
INSERT INTO t (missing) VALUES (1)
--> error 1054
INSERT INTO t (n) VALUES (1),
--> error 1064
INSERT IGNORE INTO t (id, name, n) VALUES (40, 'a', 1), (41, 'toolong', NULL), (42, 'i', 1e20)
--> ok 2
INSERT INTO t (id, name, n) VALUES (1, 'a', 5) ON DUPLICATE KEY UPDATE n = n + VALUES(n)
--> ok 2
INSERT INTO t (id, name, n) VALUES (1, 'a', 5) ON DUPLICATE KEY UPDATE n = n
--> ok 0
INSERT INTO t (id, name, n) VALUES (50, 'B', 1), (51, 'j', 2), (52, 'j', 3) AS new ON DUPLICATE KEY UPDATE n = t.n + new.n
--> ok 5
INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE n = n > 0 OR n IS NULL, name = UPPER(name)
--> ok 2
INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE name = 'b'
--> error 1062
INSERT INTO t (name) VALUES ('c') ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)
--> ok 0
SELECT LAST_INSERT_ID()
--> (5) [INT]
REPLACE INTO t VALUES (1, 'b', 0)
--> ok 3
REPLACE INTO t VALUES (60, 'k', 0), (60, 'l', 0x10)
--> ok 3
REPLACE t SET id = 60, name = 'l', n = 16
--> ok 2
SELECT * FROM t ORDER BY id
--> (1|b|0; 3|NULL|7; 4|NULL|7; 5|c|7; 6|NULL|7; 7|d|-1; 20|e|2; 21|f|3; 22|g|8; 41|toolo|0; 42|i|2147483647; 51|j|5; 60|l|16) [INT, TEXT, INT]
UPDATE t SET n = n + 1, name = n WHERE id = 1
--> ok 1
UPDATE t SET n = n WHERE id = 1
--> ok 0
UPDATE t AS x SET x.n = 0 WHERE x.name IS NULL ORDER BY id DESC LIMIT 2
--> ok 2
UPDATE t SET id = id + 1 WHERE id BETWEEN 3 AND 7
--> error 1062
UPDATE t SET id = id + 1 WHERE id BETWEEN 3 AND 7 ORDER BY id DESC
--> ok 5
UPDATE t SET name = 'E' WHERE name = 'e'
--> ok 1
UPDATE t SET name = 'f' WHERE name = 'e'
--> error 1062
UPDATE IGNORE t SET name = 'same' WHERE id IN (20, 21)
--> ok 1
UPDATE t SET n = NULL WHERE id = 1
--> error 1048
UPDATE t SET n = DEFAULT WHERE id = 1
--> ok 1
UPDATE t SET n = 1 WHERE name = 5
--> error 1292
UPDATE t SET n = 1 LIMIT 1, 2
--> error 1064
DELETE FROM t WHERE n > 5 ORDER BY n DESC, id LIMIT 2
--> ok 2
DELETE FROM t WHERE id = 999
--> ok 0
SELECT * FROM t ORDER BY id
--> (1|1|7; 4|NULL|7; 5|NULL|0; 6|c|7; 7|NULL|0; 8|d|-1; 20|same|2; 21|f|3; 22|g|8; 41|toolo|0; 51|j|5) [INT, TEXT, INT]
SELECT id FROM t FORCE INDEX (name) WHERE name IS NOT NULL ORDER BY name
--> (1; 6; 8; 21; 22; 51; 20; 41) [INT]
BEGIN
--> ok 0
DELETE FROM t WHERE id > 8
--> ok 5
INSERT INTO t VALUES (100, 'same', 1), (2, 'aa', 2)
--> ok 2
SAVEPOINT first
--> ok 0
UPDATE t SET name = 'zz' WHERE id = 2
--> ok 1
INSERT INTO t VALUES (101, 'aa', 1), (102, 'zz', 1)
--> error 1062
SELECT id, name FROM t WHERE name >= 'a' ORDER BY name DESC
--> (2|zz; 100|same; 8|d; 6|c) [INT, TEXT]
SAVEPOINT second
--> ok 0
ROLLBACK TO first
--> ok 0
RELEASE SAVEPOINT second
--> error 1305
SELECT id, name FROM t WHERE name >= 'a' ORDER BY name
--> (2|aa; 6|c; 8|d; 100|same) [INT, TEXT]
INSERT INTO t VALUES (101, 'aa', 1)
--> error 1062
SELECT COUNT(*), MAX(id) FROM t
--> (8|100) [INT, INT]
COMMIT
--> ok 0
SELECT * FROM t ORDER BY id
--> (1|1|7; 2|aa|2; 4|NULL|7; 5|NULL|0; 6|c|7; 7|NULL|0; 8|d|-1; 100|same|1) [INT, TEXT, INT]
SET autocommit = 0
--> ok 0
DELETE FROM t
--> ok 8
ROLLBACK WORK
--> ok 0
DELETE FROM t WHERE id = 100
--> ok 1
SET autocommit = ON
--> ok 0
ROLLBACK
--> ok 0
SELECT COUNT(*) FROM t
--> (7) [INT]
START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT
--> ok 0
DELETE FROM t
--> error 1792
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
--> error 1568
COMMIT
--> ok 0
CREATE TABLE second (id INT PRIMARY KEY)
--> ok 0
LOCK TABLES t READ LOCAL
--> ok 0
DELETE FROM t
--> error 1099
SELECT COUNT(*) FROM second
--> error 1100
SELECT COUNT(*) FROM t AS other
--> error 1100
SELECT COUNT(*) > 0 FROM information_schema.tables
--> (1) [INT]
LOCK TABLES t READ, second WRITE
--> ok 0
DELETE FROM t
--> error 1099
DELETE FROM second WHERE id = 0
--> ok 0
LOCK TABLES t WRITE
--> ok 0
DELETE FROM t WHERE id = 2
--> ok 1
UNLOCK TABLES
--> ok 0
TRUNCATE t
--> ok 0
INSERT INTO t (name) VALUES ('a')
--> ok 1
SELECT * FROM t
--> (1|a|7) [INT, TEXT, INT]
CREATE TABLE small (id TINYINT AUTO_INCREMENT PRIMARY KEY, required INT NOT NULL, changed TIMESTAMP(3) NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3))
--> ok 0
INSERT INTO small (id) VALUES (1)
--> error 1364
INSERT INTO small VALUES (126, 1, '2020-01-01')
--> ok 1
INSERT INTO small (required) VALUES (2)
--> ok 1
INSERT INTO small (required) VALUES (3)
--> error 1062
REPLACE INTO small VALUES (126, 1, '2020-01-01')
--> ok 1
UPDATE small SET required = 1 WHERE id = 126
--> ok 0
SELECT id, changed > '2021-01-01' FROM small
--> (126|0; 127|1) [INT, INT]
UPDATE small SET required = 5 WHERE id = 126
--> ok 1
SELECT id, changed > '2021-01-01' FROM small
--> (126|1; 127|1) [INT, INT]
SET @saved = @@sql_mode, sql_mode = 'NO_AUTO_VALUE_ON_ZERO', time_zone = '+00:00'
--> ok 0
INSERT INTO small (id, changed) VALUES (0, '2020-01-01')
--> ok 1
SET sql_mode = @saved, @@session.time_zone = '+02:00'
--> ok 0
SELECT id, required, changed, UNIX_TIMESTAMP(changed) FROM small WHERE changed = '2020-01-01 02:00'
--> (0|0|2020-01-01 02:00:00.000|1577836800.000) [INT, INT, TIMESTAMP, DECIMAL]
DELETE x.* FROM t x WHERE x.id IS NULL
--> ok 0
DELETE FROM t RETURNING id, n
--> error 1064
