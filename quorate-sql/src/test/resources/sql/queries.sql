CREATE TABLE t (id INT NOT NULL PRIMARY KEY, a INT, b VARCHAR(20), c DECIMAL(6,2), d DATETIME(3), e ENUM('z','y','x'), f DOUBLE, g DATE, u BIGINT UNSIGNED, KEY ab (a, b), UNIQUE KEY ub (b), KEY kc (c), KEY kd (d), KEY ke (e), KEY kf (f), KEY kg (g), KEY ku (u))
--> ok 0
INSERT INTO t VALUES (1, 1, 'apple', 1.50, '2024-01-01 10:00:00.123', 'x', 0.5, '2024-01-01', 1), (2, 1, 'Banana', -2.25, '2024-01-02', 'y', -1e10, '2024-01-02', 18446744073709551615), (3, 2, 'cherry', NULL, NULL, 'z', NULL, NULL, NULL), (4, NULL, NULL, 1.50, '2023-12-31 23:59:59.999', NULL, 0, '2023-12-31', 0), (5, 2, 'Äpfel', 100, '2024-01-01', 'x', 2, '2024-01-01', 9007199254740993), (-6, 3, '', 0, '2020-02-29', 'y', 3, '2020-02-29', 9007199254740992)
--> ok 6
SELECT * FROM t ORDER BY id
--> (-6|3||0.00|2020-02-29 00:00:00.000|y|3|2020-02-29|9007199254740992; 1|1|apple|1.50|2024-01-01 10:00:00.123|x|0.5|2024-01-01|1; 2|1|Banana|-2.25|2024-01-02 00:00:00.000|y|-10000000000|2024-01-02|18446744073709551615; 3|2|cherry|NULL|NULL|z|NULL|NULL|NULL; 4|NULL|NULL|1.50|2023-12-31 23:59:59.999|NULL|0|2023-12-31|0; 5|2|Äpfel|100.00|2024-01-01 00:00:00.000|x|2|2024-01-01|9007199254740993) [INT, INT, TEXT, DECIMAL, DATETIME, TEXT, DOUBLE, DATE, INT]
select t.* from test.t where t.id = 1;
--> (1|1|apple|1.50|2024-01-01 10:00:00.123|x|0.5|2024-01-01|1) [INT, INT, TEXT, DECIMAL, DATETIME, TEXT, DOUBLE, DATE, INT]
SELECT x.id, `x`.`a`, ID FROM t AS x WHERE 3 = x.id
--> (3|2|3) [INT, INT, INT]
SELECT test.t.id FROM t WHERE id = '2'
--> (2) [INT]
SELECT id FROM t WHERE id = -6
--> (-6) [INT]
SELECT id FROM t WHERE id = 1.5
--> () [INT]
SELECT id FROM t WHERE id = 2e0
--> (2) [INT]
SELECT id FROM t WHERE id = NULL
--> () [INT]
SELECT id FROM t WHERE id > 1.5 AND id <= 4.5 ORDER BY id DESC
--> (4; 3; 2) [INT]
SELECT id FROM t WHERE id < 99999999999999999999 AND id > -5.5 ORDER BY id
--> (1; 2; 3; 4; 5) [INT]
SELECT id FROM t WHERE id IN (5, 1, 1, '3', 9, NULL) ORDER BY id DESC
--> (5; 3; 1) [INT]
SELECT id FROM t WHERE id = 1 OR id BETWEEN 3 AND 4 OR id > 3 ORDER BY id
--> (1; 3; 4; 5) [INT]
SELECT id FROM t WHERE id BETWEEN 4 AND 2
--> () [INT]
SELECT id FROM t WHERE id = 0x02 OR id & 0x04 = 4 ORDER BY 1
--> (2; 4; 5) [INT]
SELECT id FROM t WHERE a IS NULL
--> (4) [INT]
SELECT id FROM t WHERE a <=> NULL OR a = 3 ORDER BY id
--> (-6; 4) [INT]
SELECT id FROM t WHERE a < 2 ORDER BY id
--> (1; 2) [INT]
SELECT id FROM t WHERE a = 2 ORDER BY b DESC
--> (3; 5) [INT]
SELECT id FROM t WHERE a IN (2, 1) AND b > 'b' ORDER BY a, b
--> (2; 3) [INT]
SELECT id FROM t WHERE (a, b) > (1, 'apple') ORDER BY a, b LIMIT 3
--> (2; 5; 3) [INT]
SELECT id FROM t WHERE (a, b) IN ((1, 'APPLE'), (2, 'cherry')) ORDER BY id
--> (1; 3) [INT]
SELECT id FROM t WHERE b = 'BANANA'
--> (2) [INT]
SELECT id FROM t WHERE b LIKE 'ap%' ORDER BY b
--> (5; 1) [INT]
SELECT id FROM t WHERE b LIKE '%e%' ORDER BY id
--> (1; 3; 5) [INT]
SELECT id FROM t WHERE b = 0 ORDER BY id
--> (-6; 1; 2; 3; 5) [INT]
SELECT id FROM t WHERE b COLLATE utf8mb4_bin = 'banana'
--> () [INT]
SELECT id FROM t WHERE t.b COLLATE utf8mb4_bin = 'banana'
--> () [INT]
SELECT id FROM t WHERE BINARY b = 'Banana' AND a = 1
--> (2) [INT]
SELECT b FROM t ORDER BY b COLLATE utf8mb4_bin DESC
--> (Äpfel; cherry; apple; Banana; ; NULL) [TEXT]
SELECT id FROM t WHERE c = 1.5 ORDER BY id
--> (1; 4) [INT]
SELECT id FROM t WHERE c > 1.499 AND c < '1.501' ORDER BY id
--> (1; 4) [INT]
SELECT id FROM t WHERE c >= -2.251 AND c <= -2.249
--> (2) [INT]
SELECT id FROM t WHERE d >= '2024-01-01' AND d < DATE '2024-01-02' ORDER BY d
--> (5; 1) [INT]
SELECT id FROM t WHERE d > '2023-12-31 23:59:59.9985' ORDER BY d LIMIT 1
--> (4) [INT]
SELECT id FROM t WHERE g = '2024-01-01 00:00:00' ORDER BY id
--> (1; 5) [INT]
SELECT id FROM t WHERE g >= '2024-01-01 00:00:01'
--> (2) [INT]
SELECT id FROM t WHERE g = 20240102
--> (2) [INT]
SELECT id FROM t WHERE g = 'soon'
--> error 1525
SELECT id FROM t WHERE DATE(d) = '2024-01-01' AND d > NOW() - INTERVAL 500 YEAR ORDER BY id
--> (1; 5) [INT]
SELECT id, e, e + 0 FROM t WHERE e = 'X' OR e = 'none' ORDER BY id
--> (1|x|3; 5|x|3) [INT, TEXT, DOUBLE]
SELECT id FROM t WHERE e > 'x' ORDER BY e, id
--> (3; -6; 2) [INT]
SELECT id FROM t WHERE e = 1
--> (3) [INT]
SELECT id FROM t WHERE f <= 0 ORDER BY f
--> (2; 4) [INT]
SELECT id FROM t WHERE u > -1 ORDER BY u
--> (4; 1; -6; 5; 2) [INT]
SELECT id FROM t WHERE u = '9007199254740993'
--> (5) [INT]
SELECT a, id FROM t FORCE INDEX (ab) ORDER BY a, b
--> (NULL|4; 1|1; 1|2; 2|5; 2|3; 3|-6) [INT, INT]
SELECT id FROM t USE INDEX (PRIMARY) IGNORE INDEX (ub) WHERE b = 'apple'
--> (1) [INT]
SELECT id FROM t USE INDEX () WHERE id = 1
--> (1) [INT]
SELECT id FROM t FORCE INDEX (missing)
--> error 1176
SELECT id FROM t ORDER BY a DESC, id ASC LIMIT 1, 3
--> (3; 5; 1) [INT]
SELECT id FROM t ORDER BY id LIMIT 2 OFFSET 4
--> (4; 5) [INT]
SELECT id FROM t ORDER BY id LIMIT 4, 18446744073709551615
--> (4; 5) [INT]
SELECT -id AS id FROM t ORDER BY id
--> (-5; -4; -3; -2; -1; 6) [INT]
SELECT -id AS id FROM t ORDER BY id + 0
--> (6; -1; -2; -3; -4; -5) [INT]
SELECT id, a * 2 AS twice FROM t ORDER BY twice IS NULL, twice DESC, 1
--> (-6|6; 3|4; 5|4; 1|2; 2|2; 4|NULL) [INT, INT]
SELECT id FROM t ORDER BY FIELD(id, 3, 1) DESC, id
--> (1; 3; -6; 2; 4; 5) [INT]
SELECT id FROM t ORDER BY 2
--> error 1054
SELECT DISTINCT a FROM t ORDER BY a
--> (NULL; 1; 2; 3) [INT]
SELECT DISTINCT(c) FROM t ORDER BY c DESC LIMIT 2
--> (100.00; 1.50) [DECIMAL]
SELECT DISTINCT a FROM t ORDER BY id
--> error 3065
SELECT COUNT(*), COUNT(a), COUNT(DISTINCT a), COUNT(DISTINCT a, e), SUM(a), AVG(a), SUM(c), AVG(c), SUM(f), SUM(u), SUM(DISTINCT a), BIT_OR(a), BIT_AND(a), BIT_XOR(a) FROM t
--> (6|5|3|5|9|1.8000|100.75|20.150000|-9999999994.5|18464758472219033601|6|3|0|3) [INT, INT, INT, INT, DECIMAL, DECIMAL, DECIMAL, DECIMAL, DOUBLE, DECIMAL, DECIMAL, INT, INT, INT]
SELECT MIN(id), MAX(id), MIN(a), MAX(b), MIN(d) FROM t
--> (-6|5|1|cherry|2020-02-29 00:00:00.000) [INT, INT, INT, TEXT, DATETIME]
SELECT MIN(e), MAX(e), MAX(c) - MIN(c) FROM t IGNORE INDEX (ke)
--> (x|z|102.25) [TEXT, TEXT, DECIMAL]
SELECT MAX(b), MIN(b) FROM t WHERE a = 2
--> (cherry|Äpfel) [TEXT, TEXT]
SELECT COUNT(*), SUM(a), MAX(id), COALESCE(MAX(a), 0) + 1 FROM t WHERE id > 100
--> (0|NULL|NULL|1) [INT, DECIMAL, INT, INT]
SELECT a, COUNT(*) n, SUM(c) FROM t GROUP BY a HAVING n > 1 ORDER BY a DESC
--> (2|2|100.00; 1|2|-0.75) [INT, INT, DECIMAL]
SELECT e, COUNT(1) FROM t GROUP BY 1 ORDER BY COUNT(1) DESC, e
--> (y|2; x|2; NULL|1; z|1) [TEXT, INT]
SELECT DATE(d) AS day, COUNT(*) AS count FROM t GROUP BY day ORDER BY day
--> (NULL|1; 2020-02-29|1; 2023-12-31|1; 2024-01-01|2; 2024-01-02|1) [DATE, INT]
SELECT date(T.D), MAX(id) FROM t T GROUP BY DATE(d) HAVING MAX(id) > 2 ORDER BY 2
--> (NULL|3; 2023-12-31|4; 2024-01-01|5) [DATE, INT]
SELECT a % 2, COUNT(*) FROM t WHERE id > 0 GROUP BY a % 2 ORDER BY 1
--> (NULL|1; 0|2; 1|2) [INT, INT]
SELECT a, GROUP_CONCAT(b ORDER BY id DESC SEPARATOR '/'), GROUP_CONCAT(DISTINCT a) FROM t GROUP BY a ORDER BY a
--> (NULL|NULL|NULL; 1|Banana/apple|1; 2|Äpfel/cherry|2; 3||3) [INT, TEXT, TEXT]
SELECT id, b FROM t GROUP BY id ORDER BY id LIMIT 2
--> (-6|; 1|apple) [INT, TEXT]
SELECT a, COUNT(*) FROM t WHERE a = 1
--> (1|2) [INT, INT]
SELECT a, b FROM t GROUP BY a
--> error 1055
SELECT a, COUNT(*) FROM t
--> error 1140
SELECT a FROM t GROUP BY a HAVING b > ''
--> error 1054
SELECT a FROM t GROUP BY a DESC
--> error 1064
SELECT id FROM t WHERE COUNT(*) > 0
--> error 1111
SELECT id + 1 AS next FROM t HAVING next > 4 ORDER BY next
--> (5; 6) [INT]
SELECT id FROM t WHERE a = 1 ORDER BY id FOR UPDATE
--> (1; 2) [INT]
SELECT id FROM t WHERE id = 1 LOCK IN SHARE MODE
--> (1) [INT]
SELECT id FROM t ORDER BY c DESC LIMIT 1 FOR SHARE SKIP LOCKED
--> (5) [INT]
SELECT /*!40001 SQL_NO_CACHE */ id FROM t WHERE id = 1
--> (1) [INT]
SELECT id FROM t WHERE missing = 1
--> error 1054
SELECT t.id FROM t x
--> error 1054
SELECT id FROM missing
--> error 1146
SELECT id FROM missing.t
--> error 1049
SELECT id FROM t WHERE id IN ()
--> error 1064
SELECT id FROM t WHERE id == 1
--> error 1064
SELECT id FROM t ORDER BY a NULLS FIRST
--> error 1064
SELECT TOP 1 id FROM t
--> error 1064
SELECT id FROM t WHERE b ILIKE 'a'
--> error 1064
SELECT id FROM t LIMIT -1
--> error 1064
SELECT id FROM t OFFSET 2
--> error 1064
SELECT id FROM t LIMIT 1 WHERE id = 2
--> error 1064
SELECT id FROM t LIMIT 1 ORDER BY id
--> error 1064
SELECT id FROM t WHERE id = 1 WHERE id = 2
--> error 1064
SELECT id::text FROM t
--> error 1064
SELECT id FROM t; SELECT 1
--> error 1064
CREATE TABLE words (id INT PRIMARY KEY, user INT, date INT, end INT, value INT, count INT, day INT, offset INT, comment INT, timestamp INT, sequence INT, `order` INT, `a b` INT, 1st INT, position INT)
--> ok 0
INSERT INTO words (id, user, date, end, value, count, day, offset, comment, timestamp, sequence, `order`, `a b`, 1st, position) VALUE (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
--> ok 1
SELECT user, date, end, value, count, day, offset, comment, timestamp, sequence, words.order, `a b`, 1st, position, CASE WHEN end THEN end ELSE end END, DATE '2020-01-01' + INTERVAL day DAY FROM words WHERE date = 3 AND value IN (5, 6) ORDER BY timestamp, offset
--> (2|3|4|5|6|7|8|9|10|11|12|13|14|15|4|2020-01-08) [INT, INT, INT, INT, INT, INT, INT, INT, INT, INT, INT, INT, INT, INT, INT, DATE]
SELECT id end, id day, COUNT(*) count, MAX(id) max FROM words GROUP BY id
--> (1|1|1|1) [INT, INT, INT, INT]
UPDATE words SET value = value + 1, date = 1, end = 2, timestamp = 3, offset = 4 WHERE user = 2
--> ok 1
CREATE TABLE position (id INT PRIMARY KEY)
--> ok 0
INSERT position (id) VALUES (1)
--> ok 1
SELECT t.id FROM t JOIN words ON t.id = words.id
--> (1) [INT]
SELECT id FROM t WHERE id IN (SELECT id FROM words)
--> (1) [INT]
SELECT id FROM t UNION SELECT 1 ORDER BY 1
--> (-6; 1; 2; 3; 4; 5) [INT]
SELECT a, COUNT(*) FROM t GROUP BY a WITH ROLLUP
--> error 1235
SELECT SUM(a) OVER () FROM t
--> (9; 9; 9; 9; 9; 9) [DECIMAL]
SELECT SQL_CALC_FOUND_ROWS id FROM t LIMIT 1
--> error 1235
SELECT id FROM t PARTITION (p0)
--> error 1235
SELECT id INTO @x FROM t LIMIT 1
--> error 1235
SELECT id FROM t LIMIT 1 INTO @x
--> error 1235
SELECT id FROM t INTO OUTFILE 'x'
--> error 1235
SELECT b->>'$.a' FROM t
--> error 3141
SELECT JSON_EXTRACT(b, '$.a') FROM t
--> error 3141
SELECT STDDEV(a) FROM t
--> (0.7483314773547882) [DOUBLE]
SELECT id FROM t WHERE MATCH (b) AGAINST ('a')
--> error 1235
SELECT id FROM t WHERE b SOUNDS LIKE 'a'
--> error 1235
SELECT id FROM t WHERE 1 MEMBER OF ('[1]')
--> error 1235
SELECT id FROM t ORDER BY id FOR UPDATE OF t
--> (-6; 1; 2; 3; 4; 5) [INT]
SELECT CHAR(65)
--> error 1235
WITH x AS (SELECT 1) SELECT * FROM x
--> (1) [INT]
