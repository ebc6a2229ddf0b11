CREATE TABLE t (id INT PRIMARY KEY, c VARCHAR(20))
--> ok 0
SET TRANSACTION READ ONLY
--> ok 0
BEGIN
--> ok 0
BEGIN
--> ok 0
INSERT INTO t VALUES (1,'')
--> error 1792
COMMIT
--> ok 0
START TRANSACTION READ ONLY
--> ok 0
BEGIN
--> ok 0
INSERT INTO t VALUES (2,'')
--> error 1792
COMMIT
--> ok 0
SET TRANSACTION READ ONLY
--> ok 0
START TRANSACTION READ WRITE
--> ok 0
BEGIN
--> ok 0
INSERT INTO t VALUES (3,'')
--> ok 1
COMMIT
--> ok 0
SET autocommit = 0
--> ok 0
INSERT INTO t VALUES (4,'')
--> ok 1
SET autocommit = 1, autocommit = 0
--> ok 0
ROLLBACK
--> ok 0
SELECT id FROM t WHERE id = 4
--> (4) [INT]
SET autocommit = 1
--> ok 0
