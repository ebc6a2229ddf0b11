CREATE TABLE t (id SERIAL, a TINYINT(1) UNSIGNED, b DECIMAL(0), c FLOAT(30), d TEXT(70), e BLOB(256), f CHAR BINARY, g VARCHAR(3) CHARSET binary, h BOOL DEFAULT TRUE, i NCHAR(2), j REAL DEFAULT -1.5, k TIMESTAMP, l JSON, PRIMARY KEY (id)) AUTO_INCREMENT 7, COMMENT 'it''s'
--> ok 0
SHOW CREATE TABLE t
--> (t|CREATE TABLE `t` (\n  `id` bigint unsigned NOT NULL AUTO_INCREMENT,\n  `a` tinyint unsigned DEFAULT NULL,\n  `b` decimal(10,0) DEFAULT NULL,\n  `c` double DEFAULT NULL,\n  `d` text,\n  `e` blob,\n  `f` char(1) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin DEFAULT NULL,\n  `g` varbinary(3) DEFAULT NULL,\n  `h` tinyint(1) DEFAULT '1',\n  `i` char(2) CHARACTER SET utf8mb3 COLLATE utf8mb3_general_ci DEFAULT NULL,\n  `j` double DEFAULT '-1.5',\n  `k` timestamp NULL DEFAULT NULL,\n  `l` json DEFAULT NULL,\n  PRIMARY KEY (`id`),\n  UNIQUE KEY `id` (`id`)\n) ENGINE=InnoDB AUTO_INCREMENT=7 DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci COMMENT='it''s') [TEXT, TEXT]
CREATE TABLE u (a INT KEY, b BINARY(3) DEFAULT 'a', c VARBINARY(2) DEFAULT 0xff, d ENUM('a ', 'b') NOT NULL, e DATE DEFAULT '2020-1-1' COMMENT 'x', f DATETIME(3) DEFAULT NOW(3) ON UPDATE CURRENT_TIMESTAMP(3), g INT DEFAULT b'11', KEY (e) COMMENT 'y', UNIQUE (e), CONSTRAINT named UNIQUE (d), KEY (e, a ASC)) CHARSET latin1
--> ok 0
SHOW CREATE TABLE u
--> (u|CREATE TABLE `u` (\n  `a` int NOT NULL,\n  `b` binary(3) DEFAULT 'a\0\0',\n  `c` varbinary(2) DEFAULT 0xFF,\n  `d` enum('a','b') NOT NULL,\n  `e` date DEFAULT '2020-01-01' COMMENT 'x',\n  `f` datetime(3) DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3),\n  `g` int DEFAULT '3',\n  PRIMARY KEY (`a`),\n  UNIQUE KEY `named` (`d`),\n  UNIQUE KEY `e_2` (`e`),\n  KEY `e` (`e`) COMMENT 'y',\n  KEY `e_3` (`e`,`a`)\n) ENGINE=InnoDB DEFAULT CHARSET=latin1) [TEXT, TEXT]
DESCRIBE u
--> (a|int|NO|PRI|NULL|; b|binary(3)|YES||0x61|; c|varbinary(2)|YES||0xFF|; d|enum('a','b')|NO|UNI|NULL|; e|date|YES|UNI|2020-01-01|; f|datetime(3)|YES||CURRENT_TIMESTAMP(3)|DEFAULT_GENERATED on update CURRENT_TIMESTAMP(3); g|int|YES||3|) [TEXT, TEXT, TEXT, TEXT, TEXT, TEXT]
SHOW COLUMNS FROM u FROM test LIKE 'D%'
--> (d|enum('a','b')|NO|UNI|NULL|) [TEXT, TEXT, TEXT, TEXT, TEXT, TEXT]
SHOW FULL TABLES LIKE 'u'
--> (u|BASE TABLE) [TEXT, TEXT]
SELECT constraint_name, constraint_type FROM information_schema.table_constraints WHERE table_schema = 'test' AND table_name = 'u' ORDER BY 1
--> (e_2|UNIQUE; named|UNIQUE; PRIMARY|PRIMARY KEY) [TEXT, TEXT]
CREATE TABLE t (a INT KEY)
--> error 1050
CREATE TABLE IF NOT EXISTS t (a INT KEY)
--> ok 0
CREATE TABLE v LIKE u
--> ok 0
RENAME TABLE t TO w, v TO t
--> ok 0
RENAME TABLE t TO v, u TO w
--> error 1050
RENAME TABLE t TO missing.t
--> error 1049
RENAME TABLE missing TO v
--> error 1146
ALTER TABLE w RENAME TO v
--> ok 0
SHOW TABLES
--> (t; u; v) [TEXT]
DROP TABLE t, missing
--> error 1051
DROP TABLE t, t
--> error 1066
DROP TABLE IF EXISTS t, missing, v
--> ok 0
TRUNCATE u
--> ok 0
TRUNCATE missing
--> error 1146
SHOW TABLES
--> (u) [TEXT]
SHOW TABLES FROM missing
--> error 1049
SHOW CREATE DATABASE test
--> (test|CREATE DATABASE `test` /*!40100 DEFAULT CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci */ /*!80016 DEFAULT ENCRYPTION='N' */) [TEXT, TEXT]
CREATE DATABASE test
--> error 1007
DROP DATABASE missing
--> error 1008
DROP DATABASE information_schema
--> error 1044
CREATE TABLE missing.t (a INT KEY)
--> error 1049
CREATE TABLE t (a INT KEY,)
--> error 1064
CREATE TABLE t (a INT KEY, A INT)
--> error 1060
CREATE TABLE t (a INT KEY, b INT KEY)
--> error 1068
CREATE TABLE t (a INT NULL, PRIMARY KEY (a))
--> error 1171
CREATE TABLE t (a INT KEY, `b ` INT)
--> error 1166
CREATE TABLE t (a INT KEY, b VARCHAR)
--> error 1064
CREATE TABLE t (a INT KEY, b DECIMAL(66))
--> error 1426
CREATE TABLE t (a INT KEY, b DECIMAL(40,31))
--> error 1425
CREATE TABLE t (a INT KEY, b DECIMAL(5,6))
--> error 1427
CREATE TABLE t (a INT KEY, b FLOAT(54))
--> error 1063
CREATE TABLE t (a INT KEY, b INT(256))
--> error 1439
CREATE TABLE t (a INT KEY, b TIME(7))
--> error 1426
CREATE TABLE t (a INT KEY, b CHAR(256))
--> error 1074
CREATE TABLE t (a INT KEY, b VARCHAR(16384))
--> error 1074
CREATE TABLE t (a INT KEY, b VARCHAR(16383))
--> error 1118
CREATE TABLE t (a INT KEY, b CHAR CHARSET missing)
--> error 1115
CREATE TABLE t (a INT KEY, b CHAR COLLATE missing)
--> error 1273
CREATE TABLE t (a INT KEY, b CHAR CHARSET latin1 COLLATE utf8mb4_bin)
--> error 1253
CREATE TABLE t (a INT KEY, b INT NOT NULL DEFAULT NULL)
--> error 1067
CREATE TABLE t (a INT KEY, b TINYINT DEFAULT 128)
--> error 1067
CREATE TABLE t (a INT KEY, b TEXT DEFAULT '')
--> error 1101
CREATE TABLE t (a INT KEY, b DATETIME(3) DEFAULT NOW())
--> error 1067
CREATE TABLE t (a INT KEY, b INT ON UPDATE NOW())
--> error 1294
CREATE TABLE t (a INT KEY, b CHAR AUTO_INCREMENT)
--> error 1063
CREATE TABLE t (a INT KEY, b INT AUTO_INCREMENT)
--> error 1075
CREATE TABLE t (a INT KEY, b INT AUTO_INCREMENT DEFAULT 1 UNIQUE)
--> error 1067
CREATE TABLE t (a INT KEY, b ENUM('a', 'A'))
--> error 1291
CREATE TABLE t (a INT KEY, b TEXT, KEY (b))
--> error 1170
CREATE TABLE t (a INT KEY, b JSON, KEY (b))
--> error 3152
CREATE TABLE t (a INT KEY, b VARCHAR(769), KEY (b))
--> error 1071
CREATE TABLE t (a INT KEY, b CHAR(0), KEY (b))
--> error 1167
CREATE TABLE t (a INT KEY, KEY (b))
--> error 1072
CREATE TABLE t (a INT KEY, KEY (a, a))
--> error 1060
CREATE TABLE t (a INT KEY, KEY k (a), KEY K (a))
--> error 1061
CREATE TABLE t (a INT KEY, KEY `primary` (a))
--> error 1280
ALTER DATABASE test COLLATE utf8mb4_bin
--> ok 1
SET sql_mode = 'ANSI_QUOTES,NO_BACKSLASH_ESCAPES'
--> ok 0
CREATE TABLE test."t" ("a b" VARCHAR(4) DEFAULT 'a\n' KEY)
--> ok 0
SET sql_mode = DEFAULT
--> ok 0
SHOW CREATE TABLE t
--> (t|CREATE TABLE `t` (\n  `a b` varchar(4) COLLATE utf8mb4_bin NOT NULL DEFAULT 'a\\n',\n  PRIMARY KEY (`a b`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_bin) [TEXT, TEXT]
