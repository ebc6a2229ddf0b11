CREATE TABLE a (id INT PRIMARY KEY)
--> ok 0
CREATE TABLE b (id INT PRIMARY KEY)
--> ok 0
FLUSH TABLES WITH READ LOCK
--> ok 0
INSERT INTO a VALUES (1)
--> error 1223
SELECT * FROM a FOR SHARE
--> () [INT]
SELECT * FROM a FOR UPDATE
--> error 1223
DROP TABLE a
--> error 1223
LOCK TABLES a WRITE
--> error 1223
LOCK TABLES a READ
--> ok 0
FLUSH TABLES WITH READ LOCK
--> error 1192
BEGIN
--> ok 0
INSERT INTO a VALUES (1)
--> error 1223
UNLOCK TABLES
--> ok 0
LOCK TABLES a READ, b WRITE
--> ok 0
SELECT * FROM a FOR SHARE
--> () [INT]
INSERT INTO b SELECT * FROM a
--> ok 0
DROP TABLE a
--> error 1099
LOCK TABLES a WRITE
--> ok 0
DROP TABLE b
--> error 1100
TRUNCATE a
--> ok 0
INSERT INTO a VALUES (1)
--> ok 1
RENAME TABLE a TO c
--> ok 0
SELECT * FROM c
--> (1) [INT]
UNLOCK TABLES
--> ok 0
START TRANSACTION READ ONLY
--> ok 0
SELECT * FROM c FOR SHARE
--> (1) [INT]
SELECT * FROM c FOR UPDATE
--> error 1792
SET @@transaction_isolation = 'READ-COMMITTED'
--> error 1568
COMMIT
--> ok 0
SET @@transaction_isolation = 'READ-COMMITTED', @@transaction_read_only = 1
--> ok 0
SELECT @@transaction_isolation, @@transaction_read_only
--> (REPEATABLE-READ|0) [TEXT, INT]
DELETE FROM c
--> error 1792
SET SESSION transaction_read_only = 0
--> ok 0
DELETE FROM c
--> ok 1
