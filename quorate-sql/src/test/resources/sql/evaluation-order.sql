CREATE TABLE j (id INT PRIMARY KEY, score INT NOT NULL, stock INT UNSIGNED NOT NULL, g INT, KEY (g))
--> ok 0
INSERT INTO j VALUES (1, 10, 0, 1), (2, 50, 3, 1), (3, 30, 4, 2), (4, 40, 5, 3), (5, 20, 6, 3)
--> ok 5
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY score DESC LIMIT 3
--> (2|1; 4|2; 3|3) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY score DESC LIMIT 2, 2
--> (3|1; 5|2) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY id LIMIT 2, 2
--> (3|1; 4|2) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY score + 0 DESC LIMIT 3
--> (2|1; 4|2; 3|3) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, score * 2 AS d, @r := @r + 1 FROM j ORDER BY d DESC LIMIT 3
--> (2|100|1; 4|80|2; 3|60|3) [INT, INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 AS n FROM j ORDER BY n DESC LIMIT 3
--> (5|5; 4|4; 3|3) [INT, INT]
SELECT @r
--> (5) [INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY score + RAND() DESC LIMIT 3
--> (2|2; 4|4; 3|3) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY score + (SELECT 1) DESC LIMIT 3
--> (2|1; 4|2; 3|3) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY score + @r DESC LIMIT 3
--> (2|2; 4|4; 3|3) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, score, @r := @r + 1 FROM j HAVING score > 10 ORDER BY score DESC LIMIT 3
--> (2|50|1; 4|40|2; 3|30|3) [INT, INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 AS n FROM j HAVING n > 1 ORDER BY score DESC
--> (2|6; 4|7; 3|8; 5|9) [INT, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 AS n FROM j HAVING n > 1
--> (2|3; 3|5; 4|7; 5|9) [INT, INT]
SET @r = 0
--> ok 0
SELECT DISTINCT stock, score, @r := @r + 1 FROM j ORDER BY score DESC LIMIT 3
--> (3|50|2; 5|40|4; 4|30|3) [INT, INT, INT]
SET @r = 0
--> ok 0
SELECT g, SUM(score) s, @r := @r + 1 FROM j GROUP BY g ORDER BY s, g LIMIT 2
--> (2|30|2; 1|60|1) [INT, DECIMAL, INT]
SET @r = 0
--> ok 0
SELECT g, SUM(score) s, @r := @r + 1 FROM j GROUP BY g LIMIT 1, 2
--> (2|30|1; 3|60|2) [INT, DECIMAL, INT]
SET @r = 0
--> ok 0
SELECT id, @r := @r + 1 FROM j ORDER BY score DESC LIMIT 1, 2 FOR UPDATE
--> (4|1; 3|2) [INT, INT]
SET @r = 0
--> ok 0
SELECT a, @r := @r + 1 FROM (SELECT 1 a UNION SELECT 3 UNION SELECT 2) d ORDER BY a DESC
--> (3|1; 2|2; 1|3) [INT, INT]
SELECT id, stock - 1 FROM j ORDER BY score DESC LIMIT 2
--> (2|2; 4|4) [INT, INT]
SELECT id, stock - 1 FROM j ORDER BY id LIMIT 1, 2
--> (2|2; 3|3) [INT, INT]
SELECT id, stock - 1 FROM j ORDER BY RAND() + score DESC LIMIT 2
--> error 1690
CREATE TABLE k (id INT PRIMARY KEY, p INT)
--> ok 0
SET @r = 0
--> ok 0
INSERT INTO k SELECT id, @r := @r + 1 FROM j ORDER BY score DESC
--> ok 5
SELECT * FROM k
--> (1|5; 2|1; 3|3; 4|2; 5|4) [INT, INT]
SELECT @id := id FROM j ORDER BY score DESC LIMIT 1
--> (2) [INT]
SELECT @id
--> (2) [INT]
SELECT id, GET_LOCK(CONCAT('job-', id), 0) FROM j ORDER BY score DESC LIMIT 1
--> (2|1) [INT, INT]
SELECT RELEASE_ALL_LOCKS()
--> (1) [INT]
SELECT * FROM j ORDER BY score LIMIT 1, 2
--> (5|20|6|3; 3|30|4|2) [INT, INT, INT, INT]
SELECT id, (SELECT stock) FROM j WHERE g > 0 ORDER BY score LIMIT 2
--> (1|0; 5|6) [INT, INT]
SELECT (SELECT MAX(id)) FROM j
--> error 1235
SELECT id FROM j WHERE id = (SELECT MAX(id)) ORDER BY id
--> (1; 2; 3; 4; 5) [INT]
SELECT (SELECT MAX(id + a) FROM (SELECT 1 a) d) FROM j ORDER BY id
--> (2; 3; 4; 5; 6) [INT]
DO LAST_INSERT_ID(5)
--> ok 0
DO LAST_INSERT_ID(NULL)
--> ok 0
SELECT LAST_INSERT_ID()
--> (0) [INT]
CREATE TABLE volatile_keys (id INT PRIMARY KEY)
--> ok 0
INSERT INTO volatile_keys VALUES (1), (2), (3), (4), (5), (6), (7)
--> ok 7
SET @n = 0
--> ok 0
SELECT (@n := @n + 1) % 3 AS r, COUNT(*) FROM volatile_keys GROUP BY r HAVING r < 2 ORDER BY r
--> (0|2; 1|3) [INT, INT]
