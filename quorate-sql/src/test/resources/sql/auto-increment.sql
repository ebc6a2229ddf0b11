CREATE TABLE a (id TINYINT AUTO_INCREMENT PRIMARY KEY)
--> ok 0
INSERT INTO a VALUES (126)
--> ok 1
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> error 1062
DELETE FROM a
--> ok 2
INSERT INTO a VALUES ()
--> ok 1
SELECT GROUP_CONCAT(id) FROM a
--> (127) [TEXT]
DROP TABLE a
--> ok 0
CREATE TABLE a (id TINYINT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 128
--> ok 0
INSERT INTO a VALUES ()
--> error 1467
INSERT INTO a VALUES (5)
--> ok 1
INSERT IGNORE INTO a VALUES ()
--> error 1467
SELECT GROUP_CONCAT(id) FROM a
--> (5) [TEXT]
DROP TABLE a
--> ok 0
CREATE TABLE a (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 2147483646
--> ok 0
INSERT INTO a VALUES (), (), ()
--> error 1467
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> error 1062
SELECT GROUP_CONCAT(id) FROM a
--> (2147483647) [TEXT]
DROP TABLE a
--> ok 0
CREATE TABLE a (id BIGINT AUTO_INCREMENT PRIMARY KEY)
--> ok 0
INSERT INTO a VALUES (9223372036854775806)
--> ok 1
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> error 1062
SELECT GROUP_CONCAT(id) FROM a
--> (9223372036854775806,9223372036854775807) [TEXT]
DROP TABLE a
--> ok 0
CREATE TABLE a (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY)
--> ok 0
INSERT INTO a VALUES (18446744073709551613)
--> ok 1
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> error 1467
SELECT GROUP_CONCAT(id) FROM a
--> (18446744073709551613,18446744073709551614) [TEXT]
DROP TABLE a
--> ok 0
CREATE TABLE a (id INT AUTO_INCREMENT PRIMARY KEY)
--> ok 0
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> ok 1
SET auto_increment_increment = 10, auto_increment_offset = 5
--> ok 0
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES (NULL), (47), (NULL)
--> ok 3
SELECT LAST_INSERT_ID()
--> (25) [INT]
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a SELECT NULL FROM a
--> ok 8
INSERT INTO a VALUES ()
--> ok 1
SET auto_increment_increment = 3, auto_increment_offset = 2
--> ok 0
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES (1000)
--> ok 1
SET auto_increment_increment = 1, auto_increment_offset = 8
--> ok 0
INSERT INTO a VALUES ()
--> ok 1
SET auto_increment_increment = 3, auto_increment_offset = 8
--> ok 0
INSERT INTO a VALUES ()
--> ok 1
SELECT GROUP_CONCAT(id) FROM a
--> (1,2,5,15,25,47,55,65,75,85,95,105,115,125,135,145,225,236,239,1000,1001,1004) [TEXT]
DROP TABLE a
--> ok 0
CREATE TABLE a (id INT AUTO_INCREMENT PRIMARY KEY)
--> ok 0
SET auto_increment_increment = 2, auto_increment_offset = 2
--> ok 0
INSERT INTO a VALUES ()
--> ok 1
INSERT INTO a VALUES (), ()
--> ok 2
SELECT GROUP_CONCAT(id) FROM a
--> (2,4,6) [TEXT]
DROP TABLE a
--> ok 0
CREATE TABLE a (id TINYINT AUTO_INCREMENT PRIMARY KEY)
--> ok 0
SET auto_increment_increment = 10, auto_increment_offset = 5
--> ok 0
INSERT INTO a VALUES (126)
--> ok 1
INSERT INTO a VALUES ()
--> error 1264
SELECT GROUP_CONCAT(id) FROM a
--> (126) [TEXT]
DROP TABLE a
--> ok 0
SET auto_increment_increment = 0, auto_increment_offset = 70000
--> ok 0
SELECT @@auto_increment_increment, @@auto_increment_offset
--> (1|65535) [INT, INT]
CREATE TABLE unnumbered (n INT)
--> ok 0
SET auto_increment_increment = 10
--> ok 0
ALTER TABLE unnumbered ADD id INT AUTO_INCREMENT PRIMARY KEY
--> error 1235
