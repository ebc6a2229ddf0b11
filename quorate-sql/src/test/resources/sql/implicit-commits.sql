CREATE TABLE t (id INT PRIMARY KEY)
--> ok 0
BEGIN
--> ok 0
INSERT INTO t VALUES (0)
--> ok 1
CREATE TABLE z (a INT NOT NULL DEFAULT NULL)
--> error 1067
CREATE TABLE z (a DATETIME(3) DEFAULT NOW())
--> error 1067
CREATE TABLE z (a TEXT DEFAULT 'x')
--> error 1101
CREATE TABLE z (a CHAR(300))
--> error 1074
CREATE TABLE z (a BINARY(300))
--> error 1074
CREATE TABLE z (a CHAR(3) CHARSET latin1 COLLATE utf8mb4_bin)
--> error 1253
CREATE TABLE z (a INT DEFAULT 'x', b DECIMAL(99))
--> error 1426
ALTER TABLE t ADD a INT DEFAULT NOW()
--> error 1067
ALTER TABLE nosuch MODIFY a INT ON UPDATE NOW()
--> error 1294
DROP TABLE t, test.t
--> error 1066
LOCK TABLES t READ, test.t WRITE
--> error 1066
LOCK TABLES t a READ, t a READ
--> error 1066
ROLLBACK
--> ok 0
SELECT id FROM t
--> () [INT]
BEGIN
--> ok 0
INSERT INTO t VALUES (1)
--> ok 1
CREATE TABLE z (a INT DEFAULT 'x')
--> error 1067
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t VALUES (2)
--> ok 1
CREATE TABLE z (a VARCHAR(70000))
--> error 1074
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t VALUES (3)
--> ok 1
LOCK TABLES nosuch READ
--> error 1146
ROLLBACK
--> ok 0
SELECT id FROM t ORDER BY id
--> (1; 2; 3) [INT]
BEGIN
--> ok 0
INSERT INTO t VALUES (4)
--> ok 1
CREATE TABLE z (a INT, PRIMARY KEY (a) INVISIBLE)
--> error 3522
CREATE TABLE z (a INT, CHECK (ABS(a, a) > 0))
--> error 1582
CREATE TABLE z (a INT, b INT AS (ABS(a, a)))
--> error 1582
CREATE TABLE z (a INT, b INT AS (RAND()))
--> error 3763
CREATE TABLE z (a INT, b INT AS ((SELECT 1)))
--> error 3102
ALTER TABLE t ADD b INT AS (@v)
--> error 3772
CREATE TABLE z (a INT AUTO_INCREMENT DEFAULT 1 PRIMARY KEY)
--> error 1067
CREATE TABLE z (a INT) CHARSET latin1 COLLATE utf8mb4_bin
--> error 1253
ALTER TABLE t CHARSET latin1, CHARSET ascii
--> error 1302
ALTER TABLE t CONVERT TO CHARSET latin1 COLLATE utf8mb4_bin
--> error 1253
ALTER DATABASE test CHARSET latin1 COLLATE utf8mb4_bin
--> error 1253
CREATE TABLE z LIKE z
--> error 1066
CREATE TABLE xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx.z (a INT)
--> error 1059
DROP TABLE xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx
--> error 1059
TRUNCATE xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx
--> error 1059
CREATE TABLE z (a INT, CHECK (CAST(a AS DECIMAL(99)) > 0))
--> error 1426
ROLLBACK
--> ok 0
SELECT id FROM t ORDER BY id
--> (1; 2; 3) [INT]
