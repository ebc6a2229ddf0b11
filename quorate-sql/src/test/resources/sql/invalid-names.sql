CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY k (v))
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (0)
--> ok 1
CREATE TABLE u (`a ` INT)
--> error 1166
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (1)
--> ok 1
CREATE TABLE u (a INT, KEY `a ` (a))
--> error 1280
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (2)
--> ok 1
CREATE TABLE u (a INT, KEY `PRIMARY` (a) INVISIBLE)
--> error 1280
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (3)
--> ok 1
CREATE TABLE u (a INT COMMENT 'ccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc')
--> error 1629
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (4)
--> ok 1
ALTER TABLE t ADD `` INT
--> error 1166
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (5)
--> ok 1
ALTER TABLE t RENAME COLUMN v TO `a `
--> error 1166
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (6)
--> ok 1
ALTER TABLE t RENAME INDEX k TO xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx
--> error 1059
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (7)
--> ok 1
ALTER TABLE t RENAME TO information_schema.u
--> error 1044
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (8)
--> ok 1
CREATE INDEX `PRIMARY` ON t (v)
--> error 1280
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (9)
--> ok 1
CREATE DATABASE `a `
--> error 1102
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (10)
--> ok 1
DROP DATABASE `a `
--> error 1102
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (11)
--> ok 1
DROP DATABASE information_schema
--> error 1044
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (12)
--> ok 1
ALTER DATABASE nosuch CHARSET latin1
--> error 3503
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (13)
--> ok 1
CREATE TABLE u
--> error 4028
ROLLBACK
--> ok 0
BEGIN
--> ok 0
INSERT INTO t (id) VALUES (100)
--> ok 1
CREATE TABLE u (`a ` INT) garbage
--> error 1064
CREATE TABLE u (`a ` INT, b DECIMAL(99))
--> error 1426
CREATE TABLE u (xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx INT)
--> error 1059
CREATE TABLE u (a TEXT(4294967296))
--> error 1439
CREATE TABLE `a `.u (a INT)
--> error 1102
CREATE TABLE information_schema.u (a INT)
--> error 1044
CREATE TABLE u LIKE `a `
--> error 1103
ALTER TABLE `a ` ADD z INT
--> error 1103
RENAME TABLE `` TO u
--> error 1103
DROP TABLE `a `
--> error 1103
TRUNCATE `a `
--> error 1103
ROLLBACK
--> ok 0
SELECT id FROM t ORDER BY id
--> (0; 1; 2; 3; 4; 5; 6; 7; 8; 9; 10; 11; 12; 13) [INT]
