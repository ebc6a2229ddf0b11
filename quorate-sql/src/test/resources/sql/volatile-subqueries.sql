CREATE TABLE t (id INT PRIMARY KEY, token VARCHAR(40) UNIQUE, n INT)
--> ok 0
INSERT INTO t (id) VALUES (1), (2), (3), (4), (5)
--> ok 5
UPDATE t SET token = (SELECT UUID())
--> ok 5
SELECT COUNT(DISTINCT token) FROM t
--> (5) [INT]
UPDATE t SET token = (SELECT MD5(RAND()) FROM DUAL WHERE 1 = 1)
--> ok 5
UPDATE t SET token = (SELECT (SELECT UUID()))
--> ok 5
INSERT IGNORE INTO t (id, token) SELECT id + 5, (SELECT UUID()) FROM t
--> ok 5
DELETE FROM t WHERE id > 5
--> ok 5
SET @n = 0
--> ok 0
UPDATE t SET n = (SELECT @n := @n + 1)
--> ok 5
SELECT GROUP_CONCAT(n ORDER BY id) FROM t
--> (1,2,3,4,5) [TEXT]
SET @n = 0
--> ok 0
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM DUAL WHERE (@n := @n + 1) % 2 = 0) ORDER BY id
--> (2; 4) [INT]
SELECT LAST_INSERT_ID(0)
--> (0) [INT]
SELECT id, (SELECT GET_LOCK('l', 0)) FROM t ORDER BY id
--> (1|1; 2|1; 3|1; 4|1; 5|1) [INT, INT]
SELECT RELEASE_ALL_LOCKS()
--> (5) [INT]
SELECT COUNT(DISTINCT (SELECT u FROM (SELECT UUID() AS u) d)) FROM t
--> (1) [INT]
