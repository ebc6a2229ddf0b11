CREATE TABLE t (id INT PRIMARY KEY, b VARCHAR(9) COLLATE utf8mb4_bin, l VARCHAR(9) CHARSET latin1, v VARBINARY(9))
--> ok 0
INSERT INTO t VALUES (1, 'Ab', 'é', NULL)
--> ok 1
SET @w = 'Ab'
--> ok 0
SELECT @w = 'ab'
--> (1) [INT]
SELECT @w := b, @l := l FROM t
--> (Ab|é) [TEXT, TEXT]
SELECT @w = 'ab'
--> (0) [INT]
SET @copy = @w
--> ok 0
SELECT @copy = 'ab', @copy LIKE 'a%', HEX(@l), LENGTH(@l)
--> (0|0|E9|1) [INT, INT, TEXT, INT]
UPDATE t SET v = @l
--> ok 1
SELECT HEX(v) FROM t WHERE b = @w AND l = @l
--> (E9) [TEXT]
SET @w = 'Ab'
--> ok 0
SELECT @w = 'ab'
--> (1) [INT]
SET NAMES utf8mb4
--> ok 0
SET @before = 'a'
--> ok 0
SET NAMES utf8mb4 COLLATE utf8mb4_bin
--> ok 0
SET @during = 'a'
--> ok 0
SELECT @before = 'A', @during = 'A'
--> (1|0) [INT, INT]
SET NAMES utf8mb4
--> ok 0
SELECT @before = 'A', @during = 'A'
--> (1|0) [INT, INT]
