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
