CREATE TABLE p (id INT PRIMARY KEY, u VARCHAR(10), n INT, t TEXT, d DECIMAL(10,2), UNIQUE KEY (u), KEY (n), UNIQUE KEY (d), UNIQUE KEY (t(5)))
--> ok 0
CREATE TABLE c (a INT, FOREIGN KEY (a) REFERENCES missing (id))
--> error 1824
CREATE TABLE c (a INT, FOREIGN KEY (a) REFERENCES missing.p (id))
--> error 1824
CREATE TABLE c (a INT, FOREIGN KEY (a) REFERENCES p (missing))
--> error 3734
CREATE TABLE c (a INT, FOREIGN KEY (a) REFERENCES p (n))
--> error 6125
CREATE TABLE c (a BIGINT, FOREIGN KEY (a) REFERENCES p (id))
--> error 3780
CREATE TABLE c (a SMALLINT, FOREIGN KEY (a) REFERENCES p (id))
--> error 3780
CREATE TABLE c (a INT UNSIGNED, FOREIGN KEY (a) REFERENCES p (id))
--> error 3780
CREATE TABLE c (a VARCHAR(10) COLLATE utf8mb4_bin, FOREIGN KEY (a) REFERENCES p (u))
--> error 3780
CREATE TABLE c (a DATE, FOREIGN KEY (a) REFERENCES p (id))
--> error 3780
CREATE TABLE c (a DECIMAL(12,4), FOREIGN KEY (a) REFERENCES p (d))
--> error 1235
CREATE TABLE c (a INT, FOREIGN KEY (missing) REFERENCES p (id))
--> error 1072
CREATE TABLE c (a INT, FOREIGN KEY (a) REFERENCES p (id, n))
--> error 1239
CREATE TABLE c (a INT, FOREIGN KEY (a) REFERENCES p)
--> error 1239
CREATE TABLE c (a INT NOT NULL, FOREIGN KEY (a) REFERENCES p (id) ON DELETE SET NULL)
--> error 1830
CREATE TABLE c (a INT PRIMARY KEY, FOREIGN KEY (a) REFERENCES p (id) ON UPDATE SET NULL)
--> error 1830
CREATE TABLE c (a TEXT, FOREIGN KEY (a) REFERENCES p (t))
--> error 1170
CREATE TABLE c (a VARCHAR(5), FOREIGN KEY (a) REFERENCES p (t))
--> error 6125
CREATE TABLE c (a VARCHAR(20), FOREIGN KEY (a(5)) REFERENCES p (u))
--> error 1215
CREATE TABLE c (a INT, b INT AS (a) VIRTUAL, FOREIGN KEY (b) REFERENCES p (id))
--> error 3733
CREATE TABLE c (a INT, b INT AS (a) STORED, FOREIGN KEY (b) REFERENCES p (id) ON UPDATE CASCADE)
--> error 3104
CREATE TABLE c (a INT, b INT AS (a) STORED, FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE)
--> error 1215
CREATE TABLE c (a INT, CHECK (a > 0), FOREIGN KEY (a) REFERENCES p (id) ON DELETE SET NULL)
--> error 3823
CREATE TABLE c (a INT, CONSTRAINT x FOREIGN KEY (a) REFERENCES p (id), CONSTRAINT X FOREIGN KEY (a) REFERENCES p (id))
--> error 1826
CREATE TABLE c (a INT, FOREIGN KEY (a, a) REFERENCES p (id, n))
--> error 1060
CREATE TABLE c (a INT, CONSTRAINT `primary` FOREIGN KEY (a) REFERENCES p (id))
--> error 1280
CREATE TABLE c (a INT, FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE ON DELETE CASCADE)
--> error 1064
CREATE TABLE c (a INT REFERENCES p (id) ON DELETE CASCADE, b INT, c INT, d INT, e INT, FOREIGN KEY ix (b) REFERENCES p (ID) MATCH FULL ON UPDATE RESTRICT ON DELETE NO ACTION, CONSTRAINT zz FOREIGN KEY iy (c) REFERENCES test.p (id) ON DELETE SET DEFAULT, KEY k (a), CONSTRAINT FOREIGN KEY (d) REFERENCES p (id) ON DELETE CASCADE ON UPDATE SET NULL, FOREIGN KEY (d) REFERENCES p (id), FOREIGN KEY (e) REFERENCES p (id), KEY ea (e, a), CHECK (a > 0))
--> ok 0
SHOW CREATE TABLE c
--> (c|CREATE TABLE `c` (\n  `a` int DEFAULT NULL,\n  `b` int DEFAULT NULL,\n  `c` int DEFAULT NULL,\n  `d` int DEFAULT NULL,\n  `e` int DEFAULT NULL,\n  KEY `ix` (`b`),\n  KEY `zz` (`c`),\n  KEY `k` (`a`),\n  KEY `d` (`d`),\n  KEY `ea` (`e`,`a`),\n  CONSTRAINT `c_ibfk_1` FOREIGN KEY (`b`) REFERENCES `p` (`id`) ON UPDATE RESTRICT,\n  CONSTRAINT `c_ibfk_2` FOREIGN KEY (`d`) REFERENCES `p` (`id`) ON DELETE CASCADE ON UPDATE SET NULL,\n  CONSTRAINT `c_ibfk_3` FOREIGN KEY (`d`) REFERENCES `p` (`id`),\n  CONSTRAINT `c_ibfk_4` FOREIGN KEY (`e`) REFERENCES `p` (`id`),\n  CONSTRAINT `zz` FOREIGN KEY (`c`) REFERENCES `p` (`id`) ON DELETE SET DEFAULT,\n  CONSTRAINT `c_chk_1` CHECK ((`a` > 0))\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
SELECT * FROM information_schema.referential_constraints WHERE constraint_schema = 'test' ORDER BY constraint_name
--> (def|test|c_ibfk_1|def|test|PRIMARY|FULL|RESTRICT|NO ACTION|c|p; def|test|c_ibfk_2|def|test|PRIMARY|NONE|SET NULL|CASCADE|c|p; def|test|c_ibfk_3|def|test|PRIMARY|NONE|NO ACTION|NO ACTION|c|p; def|test|c_ibfk_4|def|test|PRIMARY|NONE|NO ACTION|NO ACTION|c|p; def|test|zz|def|test|PRIMARY|NONE|NO ACTION|SET DEFAULT|c|p) [TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT]
SELECT * FROM information_schema.key_column_usage WHERE table_schema = 'test' AND table_name = 'c' ORDER BY constraint_name
--> (def|test|c_ibfk_1|def|test|c|b|1|1|test|p|id; def|test|c_ibfk_2|def|test|c|d|1|1|test|p|id; def|test|c_ibfk_3|def|test|c|d|1|1|test|p|id; def|test|c_ibfk_4|def|test|c|e|1|1|test|p|id; def|test|zz|def|test|c|c|1|1|test|p|id) [TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, INT, INT, TEXT, TEXT, TEXT]
SELECT * FROM information_schema.table_constraints WHERE table_schema = 'test' AND table_name = 'c' ORDER BY constraint_name
--> (def|test|c_chk_1|test|c|CHECK|YES; def|test|c_ibfk_1|test|c|FOREIGN KEY|YES; def|test|c_ibfk_2|test|c|FOREIGN KEY|YES; def|test|c_ibfk_3|test|c|FOREIGN KEY|YES; def|test|c_ibfk_4|test|c|FOREIGN KEY|YES; def|test|zz|test|c|FOREIGN KEY|YES) [TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT]
CREATE TABLE other (a INT, CONSTRAINT ZZ FOREIGN KEY (a) REFERENCES p (id))
--> error 1826
CREATE TABLE descending (a INT, KEY k (a DESC), FOREIGN KEY (a) REFERENCES p (id))
--> ok 0
SHOW CREATE TABLE descending
--> (descending|CREATE TABLE `descending` (\n  `a` int DEFAULT NULL,\n  KEY `k` (`a` DESC),\n  KEY `a` (`a`),\n  CONSTRAINT `descending_ibfk_1` FOREIGN KEY (`a`) REFERENCES `p` (`id`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
CREATE TABLE copy LIKE c
--> ok 0
SHOW CREATE TABLE copy
--> (copy|CREATE TABLE `copy` (\n  `a` int DEFAULT NULL,\n  `b` int DEFAULT NULL,\n  `c` int DEFAULT NULL,\n  `d` int DEFAULT NULL,\n  `e` int DEFAULT NULL,\n  KEY `ix` (`b`),\n  KEY `zz` (`c`),\n  KEY `k` (`a`),\n  KEY `d` (`d`),\n  KEY `ea` (`e`,`a`),\n  CONSTRAINT `copy_chk_1` CHECK ((`a` > 0))\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
DROP TABLE p
--> error 3730
TRUNCATE TABLE p
--> error 1701
TRUNCATE TABLE c
--> ok 0
RENAME TABLE p TO parent, c TO child
--> ok 0
SHOW CREATE TABLE child
--> (child|CREATE TABLE `child` (\n  `a` int DEFAULT NULL,\n  `b` int DEFAULT NULL,\n  `c` int DEFAULT NULL,\n  `d` int DEFAULT NULL,\n  `e` int DEFAULT NULL,\n  KEY `ix` (`b`),\n  KEY `zz` (`c`),\n  KEY `k` (`a`),\n  KEY `d` (`d`),\n  KEY `ea` (`e`,`a`),\n  CONSTRAINT `child_ibfk_1` FOREIGN KEY (`b`) REFERENCES `parent` (`id`) ON UPDATE RESTRICT,\n  CONSTRAINT `child_ibfk_2` FOREIGN KEY (`d`) REFERENCES `parent` (`id`) ON DELETE CASCADE ON UPDATE SET NULL,\n  CONSTRAINT `child_ibfk_3` FOREIGN KEY (`d`) REFERENCES `parent` (`id`),\n  CONSTRAINT `child_ibfk_4` FOREIGN KEY (`e`) REFERENCES `parent` (`id`),\n  CONSTRAINT `zz` FOREIGN KEY (`c`) REFERENCES `parent` (`id`) ON DELETE SET DEFAULT,\n  CONSTRAINT `child_chk_1` CHECK ((`a` > 0))\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
INSERT INTO child (b) VALUES (1)
--> error 1452
INSERT INTO parent (id) VALUES (1)
--> ok 1
INSERT INTO child (b) VALUES (1)
--> ok 1
RENAME TABLE parent TO former, copy TO parent
--> ok 0
SHOW CREATE TABLE descending
--> (descending|CREATE TABLE `descending` (\n  `a` int DEFAULT NULL,\n  KEY `k` (`a` DESC),\n  KEY `a` (`a`),\n  CONSTRAINT `descending_ibfk_1` FOREIGN KEY (`a`) REFERENCES `former` (`id`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
DROP TABLE former, child
--> error 3730
DROP TABLE former, child, descending, parent
--> ok 0
CREATE TABLE tree (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES tree (id))
--> ok 0
TRUNCATE TABLE tree
--> ok 0
RENAME TABLE tree TO node
--> ok 0
SHOW CREATE TABLE node
--> (node|CREATE TABLE `node` (\n  `id` int NOT NULL,\n  `parent` int DEFAULT NULL,\n  PRIMARY KEY (`id`),\n  KEY `parent` (`parent`),\n  CONSTRAINT `node_ibfk_1` FOREIGN KEY (`parent`) REFERENCES `node` (`id`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
DROP TABLE node
--> ok 0
SET foreign_key_checks = 0
--> ok 0
CREATE TABLE early (a INT, FOREIGN KEY (a) REFERENCES late (id))
--> ok 0
SELECT unique_constraint_name, referenced_table_name FROM information_schema.referential_constraints WHERE constraint_schema = 'test'
--> (NULL|late) [TEXT, TEXT]
INSERT INTO early VALUES (7)
--> ok 1
SET foreign_key_checks = 1
--> ok 0
INSERT INTO early VALUES (1)
--> error 1452
INSERT INTO early VALUES (NULL)
--> ok 1
SET foreign_key_checks = 0
--> ok 0
CREATE TABLE late (other INT)
--> error 3734
CREATE TABLE late (id INT)
--> error 6125
CREATE TABLE late (id BIGINT PRIMARY KEY)
--> error 3780
CREATE TABLE unfit (id VARCHAR(5) PRIMARY KEY)
--> ok 0
RENAME TABLE unfit TO late
--> error 3780
SET foreign_key_checks = 1
--> ok 0
CREATE TABLE late (id INT PRIMARY KEY)
--> ok 0
INSERT INTO late VALUES (1)
--> ok 1
INSERT INTO early VALUES (1)
--> ok 1
DELETE FROM late
--> error 1451
SET foreign_key_checks = 0
--> ok 0
TRUNCATE TABLE late
--> ok 0
SET foreign_key_checks = 1
--> ok 0
INSERT INTO early VALUES (1)
--> error 1452
SET foreign_key_checks = 0
--> ok 0
DROP TABLE late
--> ok 0
SET foreign_key_checks = 1
--> ok 0
SHOW CREATE TABLE early
--> (early|CREATE TABLE `early` (\n  `a` int DEFAULT NULL,\n  KEY `a` (`a`),\n  CONSTRAINT `early_ibfk_1` FOREIGN KEY (`a`) REFERENCES `late` (`id`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
CREATE TABLE late (id INT PRIMARY KEY)
--> ok 0
CREATE DATABASE referencing
--> ok 1
CREATE TABLE referencing.c (a INT, FOREIGN KEY (a) REFERENCES late (id))
--> error 1824
CREATE TABLE referencing.c (a INT, FOREIGN KEY (a) REFERENCES test.late (id)) COLLATE utf8mb4_0900_ai_ci
--> ok 0
SHOW CREATE TABLE referencing.c
--> (c|CREATE TABLE `c` (\n  `a` int DEFAULT NULL,\n  KEY `a` (`a`),\n  CONSTRAINT `c_ibfk_1` FOREIGN KEY (`a`) REFERENCES `test`.`late` (`id`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
INSERT IGNORE INTO referencing.c VALUES (1)
--> ok 0
SHOW WARNINGS
--> (Warning|1452|Cannot add or update a child row: a foreign key constraint fails (`referencing`.`c`, CONSTRAINT `c_ibfk_1` FOREIGN KEY (`a`) REFERENCES `test`.`late` (`id`))) [TEXT, INT, TEXT]
DROP DATABASE test
--> error 3730
DROP DATABASE referencing
--> ok 1
