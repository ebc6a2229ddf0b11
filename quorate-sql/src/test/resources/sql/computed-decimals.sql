CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, c CHAR(60))
--> ok 0
INSERT INTO t (c) VALUES (0 / 3)
--> ok 1
INSERT INTO t (c) VALUES (0 * 1.00)
--> ok 1
INSERT INTO t (c) VALUES (-1.50 * 0)
--> ok 1
INSERT INTO t (c) VALUES (1.50 - 1.50)
--> ok 1
INSERT INTO t (c) VALUES (1.50 + -1.50)
--> ok 1
INSERT INTO t (c) VALUES (0.00 + 0.00)
--> ok 1
INSERT INTO t (c) VALUES (0.00 - 0.00)
--> ok 1
INSERT INTO t (c) VALUES (3 % 1.50)
--> ok 1
INSERT INTO t (c) VALUES (1.50 % 0.400)
--> ok 1
INSERT INTO t (c) VALUES (4 % 0.003)
--> ok 1
INSERT INTO t (c) VALUES (0 / 3 + 1)
--> ok 1
SELECT c FROM t ORDER BY id
--> (0; 0; 0; 0; 0; 0.00; 0; 0; 0.300; 0.001; 1) [TEXT]
SELECT 0 / 3, CONCAT(1.50 - 1.50), CAST(0 * 1.00 AS CHAR)
--> (0.0000|0.00|0.00) [DECIMAL, TEXT, TEXT]
CREATE TABLE casts (id INT PRIMARY KEY, d DECIMAL(4,1), s VARCHAR(4))
--> ok 0
INSERT INTO casts VALUES (1, CAST('' AS DECIMAL(3,1)), '')
--> error 1292
INSERT INTO casts VALUES (1, 5, ''), (2, 5, 'abc'), (3, 5, '1x'), (4, 5, ' 2 ')
--> ok 4
UPDATE casts SET d = CAST(s AS DECIMAL(3,1)) WHERE id = 1
--> error 1366
UPDATE casts SET d = CAST(s AS DECIMAL(3,1)) WHERE id = 2
--> error 1366
UPDATE casts SET d = CAST(s AS DECIMAL(3,1)) WHERE id = 3
--> error 1292
UPDATE casts SET d = CAST(s AS DECIMAL(3,1)) WHERE id = 4
--> ok 1
UPDATE casts SET d = CAST(CONCAT(s) AS DECIMAL(3,1)) WHERE id = 1
--> error 1366
SELECT d, CAST(s AS DECIMAL(3,1)) FROM casts ORDER BY id
--> (5.0|0.0; 5.0|0.0; 5.0|1.0; 2.0|2.0) [DECIMAL, DECIMAL]
CREATE TABLE generated_casts (s VARCHAR(4) PRIMARY KEY, g DECIMAL(3,1) AS (CAST(s AS DECIMAL(3,1))) STORED)
--> ok 0
INSERT INTO generated_casts (s) VALUES ('')
--> error 1366
INSERT INTO generated_casts (s) VALUES ('a')
--> error 1366
INSERT IGNORE INTO generated_casts (s) VALUES ('')
--> ok 1
