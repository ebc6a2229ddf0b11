CREATE TABLE p1 (code VARCHAR(9) PRIMARY KEY)
--> ok 0
CREATE TABLE c1 (id INT PRIMARY KEY, code VARCHAR(3), FOREIGN KEY (code) REFERENCES p1 (code) ON UPDATE CASCADE ON DELETE CASCADE)
--> ok 0
INSERT INTO p1 VALUES ('old'), ('abc')
--> ok 2
INSERT INTO c1 VALUES (1, 'old')
--> ok 1
UPDATE p1 SET code = 'abc ' WHERE code = 'old'
--> error 1451
UPDATE IGNORE p1 SET code = 'abc ' WHERE code = 'old'
--> ok 0
SELECT HEX(code) FROM c1
--> (6F6C64) [TEXT]
UPDATE p1 SET code = 'ab ' WHERE code = 'old'
--> ok 1
SELECT HEX(code) FROM c1
--> (616220) [TEXT]
CREATE TABLE p2 (code VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY)
--> ok 0
CREATE TABLE c2 (id INT PRIMARY KEY, code VARCHAR(3) COLLATE utf8mb4_general_ci, FOREIGN KEY (code) REFERENCES p2 (code) ON UPDATE CASCADE)
--> ok 0
INSERT INTO p2 VALUES ('old')
--> ok 1
INSERT INTO c2 VALUES (1, 'old')
--> ok 1
UPDATE p2 SET code = 'xyz\n'
--> error 1451
UPDATE p2 SET code = 'xyz '
--> error 1451
SELECT HEX(code) FROM c2
--> (6F6C64) [TEXT]
CREATE TABLE p3 (code VARBINARY(9) PRIMARY KEY)
--> ok 0
CREATE TABLE c3 (id INT PRIMARY KEY, code BINARY(3), FOREIGN KEY (code) REFERENCES p3 (code) ON UPDATE CASCADE)
--> ok 0
INSERT INTO p3 VALUES ('old')
--> ok 1
INSERT INTO c3 VALUES (1, 'old')
--> ok 1
UPDATE p3 SET code = 'b'
--> error 1451
UPDATE p3 SET code = 'new'
--> ok 1
SELECT HEX(code) FROM c3
--> (6E6577) [TEXT]
CREATE TABLE p4 (code VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY)
--> ok 0
CREATE TABLE c4 (id INT PRIMARY KEY, code CHAR(3) COLLATE utf8mb4_general_ci, FOREIGN KEY (code) REFERENCES p4 (code) ON UPDATE CASCADE)
--> ok 0
INSERT INTO p4 VALUES ('old')
--> ok 1
INSERT INTO c4 VALUES (1, 'old')
--> ok 1
UPDATE p4 SET code = 'b '
--> ok 1
SELECT HEX(code) FROM c4
--> (62) [TEXT]
UPDATE p4 SET code = 'abc '
--> error 1451
SELECT HEX(code) FROM c4
--> (62) [TEXT]
CREATE TABLE p7 (code BINARY(2) PRIMARY KEY)
--> ok 0
CREATE TABLE c7 (id INT PRIMARY KEY, code VARBINARY(3), FOREIGN KEY (code) REFERENCES p7 (code) ON UPDATE CASCADE)
--> ok 0
INSERT INTO p7 VALUES ('ol')
--> ok 1
INSERT INTO c7 VALUES (1, 'ol')
--> ok 1
UPDATE p7 SET code = 'b'
--> ok 1
SELECT HEX(code) FROM c7
--> (6200) [TEXT]
SET foreign_key_checks = 0
--> ok 0
CREATE TABLE users1 (id INT PRIMARY KEY, profile_id INT, FOREIGN KEY (profile_id) REFERENCES profiles1 (user_id))
--> ok 0
CREATE TABLE profiles1 (id INT PRIMARY KEY, user_id INT UNIQUE, FOREIGN KEY (user_id) REFERENCES users1 (id) ON UPDATE CASCADE)
--> ok 0
CREATE TABLE users2 (id INT PRIMARY KEY, profile_id INT, FOREIGN KEY (profile_id) REFERENCES profiles2 (user_id))
--> ok 0
CREATE TABLE profiles2 (id INT PRIMARY KEY, user_id INT UNIQUE, FOREIGN KEY (user_id) REFERENCES users2 (id) ON UPDATE SET NULL)
--> ok 0
SET foreign_key_checks = 1
--> ok 0
INSERT INTO users1 VALUES (1, NULL)
--> ok 1
INSERT INTO profiles1 VALUES (100, 1)
--> ok 1
UPDATE users1 SET id = 5, profile_id = 1
--> error 1452
INSERT INTO users1 VALUES (1, 1) ON DUPLICATE KEY UPDATE id = 6, profile_id = 1
--> error 1452
UPDATE users1 SET id = 7, profile_id = 7
--> ok 1
SELECT * FROM users1, profiles1
--> (7|7|100|7) [INT, INT, INT, INT]
INSERT INTO users2 VALUES (1, NULL)
--> ok 1
INSERT INTO profiles2 VALUES (100, 1)
--> ok 1
UPDATE users2 SET id = 5, profile_id = 1
--> error 1452
INSERT INTO users2 VALUES (1, 1) ON DUPLICATE KEY UPDATE id = 6, profile_id = 1
--> error 1452
UPDATE users2 SET id = 7, profile_id = 7
--> error 1452
SELECT * FROM users2, profiles2
--> (1|NULL|100|1) [INT, INT, INT, INT]
