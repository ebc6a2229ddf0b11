CREATE TABLE t (id INT PRIMARY KEY, s SET('a', 'b ', 'c') NOT NULL DEFAULT 'c,a', KEY (s))
--> ok 0
INSERT INTO t VALUES (1, DEFAULT), (2, ''), (3, 'B,a,b  '), (4, 4), (5, '6'), (6, 2.9)
--> ok 6
INSERT INTO t VALUES (7, 'a,x')
--> error 1265
INSERT INTO t VALUES (7, 'a ,b')
--> error 1265
INSERT INTO t VALUES (7, 'a,')
--> error 1265
INSERT INTO t VALUES (7, ' ')
--> error 1265
INSERT INTO t VALUES (7, 8)
--> error 1265
INSERT IGNORE INTO t VALUES (7, 'a,x'), (8, 15)
--> ok 2
SELECT id, s, s + 0, s & 2, FIND_IN_SET('c', s), FIND_IN_SET(LEFT(s, 1), s), s LIKE '%b%', s = 3, s > 'a,b' FROM t ORDER BY s, id
--> (2||0|0|0|0|0|0|0; 7|a|1|0|0|1|0|0|0; 6|b|2|2|0|2|1|0|1; 3|a,b|3|2|0|1|1|1|0; 4|c|4|0|3|3|0|0|1; 1|a,c|5|0|3|1|0|0|1; 5|b,c|6|2|3|2|1|0|1; 8|a,b,c|7|2|3|1|1|0|1) [INT, TEXT, DOUBLE, INT, INT, INT, INT, INT, INT]
SELECT id FROM t FORCE INDEX (s) WHERE s IN ('a,b', 'c,a', '', 'B', '4', 'x') ORDER BY id
--> (2; 3; 6) [INT]
SELECT MIN(s), MAX(s), SUM(s), COUNT(DISTINCT s) FROM t IGNORE INDEX (s)
--> (|c|28|8) [TEXT, TEXT, DOUBLE, INT]
UPDATE t SET s = s | 1 WHERE id = 4
--> ok 1
UPDATE t SET s = s & ~2 WHERE id = 5
--> ok 1
UPDATE t SET s = CONCAT(s, ',c') WHERE id = 6
--> ok 1
SELECT s FROM t ORDER BY id
--> (a,c; ; a,b; a,c; c; b,c; a; a,b,c) [TEXT]
SHOW CREATE TABLE t
--> (t|CREATE TABLE `t` (\n  `id` int NOT NULL,\n  `s` set('a','b','c') NOT NULL DEFAULT 'a,c',\n  PRIMARY KEY (`id`),\n  KEY `s` (`s`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
SELECT character_maximum_length FROM information_schema.columns WHERE table_schema = 'test' AND table_name = 't' AND column_name = 's'
--> (5) [INT]
CREATE TABLE x (id INT PRIMARY KEY, s SET('a,b'))
--> error 1367
CREATE TABLE x (id INT PRIMARY KEY, s SET('a', 'A'))
--> error 1291
CREATE TABLE x (id INT PRIMARY KEY, s SET('a') DEFAULT 'b')
--> error 1067
CREATE TABLE x (id INT PRIMARY KEY, s SET('a', ''))
--> error 1235
CREATE TABLE u (id INT PRIMARY KEY, s SET('c', 'a') NOT NULL, e ENUM('a', 'c'), n INT, v VARCHAR(9))
--> ok 0
INSERT INTO u (id) VALUES (1)
--> error 1364
INSERT INTO u SELECT id, s, s, s, s FROM t WHERE id IN (5, 7)
--> ok 2
INSERT INTO u SELECT id, s, s, s, s FROM t WHERE id = 2
--> error 1265
SELECT * FROM u ORDER BY id
--> (5|c|c|4|c; 7|a|a|1|a) [INT, TEXT, TEXT, INT, TEXT]
