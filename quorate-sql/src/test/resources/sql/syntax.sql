CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9), `limit` INT, `1a` INT, KEY (s))
--> ok 0
INSERT INTO t VALUES (1, 'a\\b', 2, 1), (2, 'a%', 1, 2), (3, 'ab', 1, 3)
--> ok 3
SELECT 0 BETWEEN 1 AND 0 <=> 0, 1 BETWEEN 0 AND 2 BETWEEN 0 AND 1, 2 = 2 IN (1), NOT 1 = 2, !1 = 2, 1 IS NULL = 0
--> (1|0|0|1|0|1) [INT, INT, INT, INT, INT, INT]
SELECT 1 | 2 & 4, 1 << 1 + 1, 2 * 3 ^ 1, 1 XOR 1 AND 0, 1 OR 1 XOR 1, 7 DIV 2 MOD 2, 2 * @a := 2 + 3
--> (1|4|4|1|1|1|10) [INT, INT, INT, INT, INT, INT, INT]
SELECT CAST('A' AS CHAR BINARY) = 'a', CONVERT('A', CHAR(1) CHARSET latin1 BINARY) = 'a', CAST('A' AS CHAR BYTE) = 'a', CAST('A' AS NCHAR) = 'a'
--> (0|0|0|1) [INT, INT, INT, INT]
SELECT DATE '2024-01-01' + INTERVAL (id) * 2 DAY FROM t ORDER BY id
--> (2024-01-03; 2024-01-05; 2024-01-07) [DATE]
SELECT INTERVAL(1, 2, 3)
--> error 1235
SELECT TIMESTAMP '2024-01-01'
--> error 1525
DELETE nosuch.t FROM t
--> error 1109
DELETE t FROM t AS x
--> error 1109
DELETE test.x FROM t AS x
--> error 1109
DELETE FROM nosuch.t USING t
--> error 1109
DELETE t FROM t LIMIT 1
--> error 1064
DELETE FROM t USE INDEX (s)
--> error 1064
DELETE test.t.* FROM t WHERE id = 9
--> ok 0
SELECT id FROM t WHERE t._ROWID = 1
--> error 1235
SELECT nosuch.t.* FROM t
--> error 1051
SELECT T.id FROM t
--> error 1054
SELECT id, * FROM t
--> error 1064
SELECT id FROM t FORCE INDEX ()
--> error 1064
SELECT id FROM t LIMIT '1'
--> error 1064
SELECT id FROM t LIMIT 1.0
--> error 1064
SELECT id FROM t GROUP BY id DESC
--> error 1064
SELECT LOW_PRIORITY id FROM t
--> error 1064
SELECT ALL DISTINCT id FROM t
--> error 1221
SELECT COUNT (*) FROM t
--> error 1064
SELECT SUM(id ORDER BY id) FROM t
--> error 1064
SELECT -id, t.1a FROM t ORDER BY t.limit, 1
--> (-3|3; -2|2; -1|1) [INT, INT]
SELECT -id FROM t ORDER BY TRUE, id
--> (-1; -2; -3) [INT]
SELECT id FROM t WHERE s = 'a' /* joined */ 'b' AND s = CONVERT('ab' USING 'utf8mb4')
--> (3) [INT]
INSERT INTO t (id) VALUE (1) ON DUPLICATE KEY UPDATE s = VALUES(s), (7)
--> error 1064
INSERT INTO t (id) WITH w AS (SELECT 7) SELECT * FROM w
--> ok 1
SET sql_mode = 'STRICT_TRANS_TABLES,NO_BACKSLASH_ESCAPES,IGNORE_SPACE'
--> ok 0
SELECT 'a\b' LIKE 'a\b', 'a%' LIKE 'a\%', 'a%' LIKE 'a\%' ESCAPE '\'
--> (1|0|1) [INT, INT, INT]
SELECT id FROM t FORCE INDEX (s) WHERE s LIKE 'a\%'
--> (1) [INT]
SELECT 'a' LIKE 'a' ESCAPE ''
--> error 1210
SHOW TABLES LIKE '\t'
--> () [TEXT]
SELECT COUNT (*) FROM t
--> (4) [INT]
SET sql_mode = DEFAULT
--> ok 0
SET NAMES latin1 COLLATE utf8mb4_bin
--> error 1253
SET SESSION @a = 1
--> error 1064
SET @a = 'A' COLLATE utf8mb4_bin
--> error 1235
SET TRANSACTION READ ONLY, READ WRITE
--> error 1064
START TRANSACTION READ ONLY, READ WRITE
--> error 1064
SHOW GLOBAL TABLES
--> error 1064
SHOW FULL DATABASES
--> error 1064
SHOW TABLES LIKE 't' WHERE 1
--> error 1064
SHOW CREATE TABLE t LIKE 'x'
--> error 1064
CREATE TABLE u (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9) CHARSET utf8mb3, c BLOB)
--> ok 0
SET NAMES utf8
--> ok 0
CREATE TABLE emoji (id INT PRIMARY KEY, a VARCHAR(4) DEFAULT '😀')
--> error 1235
INSERT INTO u (id, a) VALUES (1, 'a😀')
--> error 1366
INSERT INTO u (id, a) VALUES (1, 'a'), (2, 'a😀')
--> error 1366
INSERT INTO u (id, a) VALUE (1, 'a😀')
--> error 1366
INSERT INTO u (id, a) SELECT 1, 'a😀'
--> error 1235
INSERT IGNORE INTO u VALUES (1, 'a😀b', 'a😀b', 'a😀b'), (2, _utf8mb4'😀', 'é', '')
--> ok 2
UPDATE u SET a = '😀'
--> error 1366
UPDATE u SET a = CONCAT(a, '😀')
--> error 1235
SELECT CHAR_LENGTH('😀')
--> error 1235
SELECT HEX(a), HEX(b), c = 'a😀b' FROM u ORDER BY id
--> (613F3F3F3F62|61|1; F09F9880|C3A9|0) [TEXT, TEXT, INT]
SET CHARACTER SET utf8
--> ok 0
UPDATE u SET a = '😀'
--> error 1235
SET NAMES utf8mb4
--> ok 0
CREATE TABLE c (id INT DEFAULT (NULL), a VARCHAR(8) CHARACTER SET utf8mb4 BINARY COLLATE utf8mb4_unicode_ci, b VARCHAR(8) BINARY COLLATE utf8mb4_unicode_ci, e ENUM(x'6F6E'), n INT UNSIGNED CHECK (n >= 0) ENFORCED, PRIMARY KEY (id))
--> ok 0
INSERT INTO c VALUES (1, 'Oak', 'Oak', 'on', 1)
--> ok 1
SELECT a = 'oak', b = 'oak', e FROM c
--> (1|0|on) [INT, INT, TEXT]
INSERT INTO c (a) VALUES ('x')
--> error 1048
INSERT INTO c (id) VALUES (DEFAULT)
--> error 1048
UPDATE c SET id = DEFAULT
--> error 1048
INSERT IGNORE INTO c (a) VALUES ('x')
--> ok 1
SELECT id FROM c ORDER BY id
--> (0; 1) [INT]
CREATE TABLE x (id INT CHARACTER SET latin1 PRIMARY KEY)
--> error 1064
CREATE TABLE x (id INT PRIMARY KEY, b BLOB COLLATE latin1_bin)
--> error 1253
CREATE TABLE x (id NATIONAL INT PRIMARY KEY)
--> error 1064
CREATE TABLE x (id INT PRIMARY KEY) ROW_FORMAT=nosuch
--> error 1064
ALTER TABLE c CONVERT TO COMMENT 'x'
--> error 1064
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (10)
--> ok 1
DROP TEMPORARY TABLE IF EXISTS u
--> error 1235
DROP TABLE
--> error 1064
CREATE TABLE x (id INT PRIMARY KEY, y YEAR(2))
--> error 1235
CREATE TABLE x (id INT PRIMARY KEY) ENGINE=MyISAM
--> error 1235
CREATE TABLE x (id DECIMAL(99) PRIMARY KEY)
--> error 1426
ALTER TABLE t ADD b BIT(8), ADD KEY (b(1))
--> error 1235
SET autocommit = 1, sql_mode = 'ANSI'
--> error 1235
ROLLBACK
--> ok 0
SELECT COUNT(*) FROM t WHERE id = 10
--> (0) [INT]
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (10)
--> ok 1
CREATE TABLE t (id INT PRIMARY KEY)
--> error 1050
ROLLBACK
--> ok 0
SELECT COUNT(*) FROM t WHERE id = 10
--> (1) [INT]
ALTER SCHEMA CHARSET 'ascii'
--> error 1064
