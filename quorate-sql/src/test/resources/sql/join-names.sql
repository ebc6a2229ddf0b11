CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL, tier ENUM('z','y','x'), v INT)
--> ok 0
CREATE TABLE o (id INT PRIMARY KEY, c INT NOT NULL, v INT, total DECIMAL(6,2), at TIMESTAMP NULL, doc JSON, code VARCHAR(5), l1 VARCHAR(9) CHARSET latin1, big BIGINT, y YEAR, b BIT(4), f FLOAT, tm TIME, KEY (c), KEY (code), KEY (big), KEY (f), KEY (y), KEY (l1), KEY (at))
--> ok 0
INSERT INTO c VALUES (1, 'ann', 'x', 1), (2, 'Bob', 'z', 1), (3, '3', NULL, NULL)
--> ok 3
INSERT INTO o VALUES (1, 1, 5, 2.00, '2024-01-01', '1', '1', 'ANN', 9007199254740993, 2001, 1, 0.1, '01:00'), (2, 1, 1, 7.50, '2024-01-03', '"ann"', '01', 'x', 9007199254740992, 2002, 2, 2, '02:00'), (3, 2, NULL, 1.00, NULL, NULL, '2x', NULL, 3, NULL, NULL, NULL, NULL)
--> ok 3
SELECT c.id, COUNT(*) FROM c JOIN o ON o.c = c.id GROUP BY id ORDER BY id
--> (1|2; 2|1) [INT, INT]
SELECT c.id, COUNT(*) FROM c JOIN o ON o.c = c.id GROUP BY c.id HAVING id > 1
--> (2|1) [INT, INT]
SELECT COUNT(*) FROM c JOIN o ON o.c = c.id GROUP BY c.id HAVING id > 1
--> (1) [INT]
SELECT o.total AS v FROM c JOIN o ON o.c = c.id HAVING v > 2
--> (7.50) [DECIMAL]
SELECT SUM(o.total) AS v FROM c JOIN o ON o.c = c.id GROUP BY c.id HAVING v > 2
--> (9.50) [DECIMAL]
SELECT SUM(o.total) AS v FROM c JOIN o ON o.c = c.id GROUP BY c.id ORDER BY v
--> (1.00; 9.50) [DECIMAL]
SELECT c.v + 1 AS v FROM c JOIN o ON o.c = c.id GROUP BY v
--> (2) [INT]
SELECT c.id FROM c JOIN o ON o.c = c.id ORDER BY -id
--> error 1052
SELECT c.id, o.id FROM c JOIN o ON o.c = c.id ORDER BY id
--> error 1052
SELECT * FROM c JOIN c d ON d.id = c.v ORDER BY name
--> error 1052
SELECT c.name FROM c JOIN o ON o.c = c.id GROUP BY id + 0
--> error 1052
SELECT id, COUNT(*) FROM c JOIN o USING (id) GROUP BY id HAVING id > 1 ORDER BY id
--> (2|1; 3|1) [INT, INT]
SELECT name, total FROM c LEFT JOIN o USING (id) GROUP BY id ORDER BY id
--> (ann|2.00; Bob|7.50; 3|1.00) [TEXT, DECIMAL]
SELECT c.name FROM o LEFT JOIN c ON c.id = o.c WHERE c.v = 1 GROUP BY c.id ORDER BY 1
--> (ann; Bob) [TEXT]
SELECT o.c FROM o LEFT JOIN c ON c.id = o.c WHERE c.v = 1 GROUP BY c.id ORDER BY 1
--> (1; 2) [INT]
SELECT DISTINCT c.id FROM c JOIN o ON o.c = c.id ORDER BY c.name
--> error 3065
SELECT DISTINCT c.name FROM c JOIN o ON o.c = c.id ORDER BY o.id
--> error 3065
SELECT DISTINCT c.id FROM c ORDER BY (SELECT COUNT(*) FROM o WHERE o.c = c.id), id
--> (3; 2; 1) [INT]
SELECT (SELECT COUNT(*) FROM o WHERE o.c = c.id) n, COUNT(*) FROM c GROUP BY n ORDER BY n
--> (0|1; 1|1; 2|1) [INT, INT]
SELECT (SELECT COUNT(*) FROM o WHERE o.c = c.id), COUNT(*) FROM c GROUP BY 1 ORDER BY 1
--> (0|1; 1|1; 2|1) [INT, INT]
SELECT id, (SELECT COUNT(*) FROM o WHERE o.c = c.id) n FROM c HAVING n > 0 ORDER BY n
--> (2|1; 1|2) [INT, INT]
SELECT DISTINCT id, (SELECT COUNT(*) FROM o WHERE o.c = c.id) FROM c ORDER BY (SELECT COUNT(*) FROM o WHERE o.c = c.id)
--> (3|0; 2|1; 1|2) [INT, INT]
SELECT id FROM c HAVING EXISTS (SELECT 1 FROM o WHERE o.v = c.v) ORDER BY id
--> (1; 2) [INT]
SELECT v FROM c GROUP BY v HAVING EXISTS (SELECT 1 FROM o WHERE o.c = c.id)
--> error 1054
SELECT SUM((SELECT COUNT(*) FROM o WHERE o.c = c.id)) FROM c
--> (3) [DECIMAL]
SELECT COUNT(*), (SELECT COUNT(*) FROM o WHERE o.c = c.id) FROM c
--> error 1140
SELECT id, (SELECT SUM(o.v + c.id) FROM o) FROM c ORDER BY id
--> (1|8; 2|10; 3|12) [INT, DECIMAL]
SELECT id, (SELECT MAX(o.id) FROM o GROUP BY c.id) FROM c ORDER BY id
--> (1|3; 2|3; 3|3) [INT, INT]
SELECT id FROM c WHERE id = (SELECT MAX(c.id) FROM o) ORDER BY id
--> (1; 2; 3) [INT]
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM o GROUP BY o.c HAVING o.c = c.id AND COUNT(*) > 1)
--> (1) [INT]
SELECT id FROM c WHERE EXISTS (SELECT COUNT(*) FROM o WHERE o.c = c.id) ORDER BY id
--> (1; 2; 3) [INT]
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM o WHERE o.c = c.id LIMIT 1, 1)
--> (1) [INT]
SELECT id FROM c WHERE EXISTS (SELECT (SELECT id FROM o) FROM o WHERE o.c = c.id) ORDER BY id
--> (1; 2) [INT]
SELECT id FROM c WHERE id IN (SELECT c FROM o UNION SELECT 3 FROM o WHERE o.id = c.id) ORDER BY id
--> (1; 2; 3) [INT]
SELECT id FROM c WHERE id IN (SELECT c FROM o GROUP BY c HAVING COUNT(*) > 1)
--> (1) [INT]
SELECT id FROM c WHERE id IN (SELECT DISTINCT c FROM o ORDER BY c) ORDER BY id
--> (1; 2) [INT]
SELECT id FROM c WHERE id IN (SELECT c.v FROM o)
--> (1) [INT]
SELECT id FROM c WHERE id IN (SELECT v FROM (SELECT 1 w) x)
--> (1) [INT]
SELECT 1 FROM c JOIN (SELECT id FROM o WHERE o.c = c.id) x
--> error 1054
SELECT 1 FROM c JOIN o ON COUNT(*) > 0
--> error 1111
SELECT * FROM (SELECT * FROM c JOIN o ON o.c = c.id) x
--> error 1060
SELECT test.c.id, test.o.id FROM test.c JOIN test.o ON test.o.id = test.c.id ORDER BY 1
--> (1|1; 2|2; 3|3) [INT, INT]
SELECT x.* FROM c JOIN o
--> error 1051
SELECT c.id, o.id FROM c JOIN o ON o.code = c.id ORDER BY 1, 2
--> (1|1; 1|2; 2|3) [INT, INT]
SELECT c.id, o.id FROM o STRAIGHT_JOIN c ON o.code = c.id ORDER BY 1, 2
--> (1|1; 1|2; 2|3) [INT, INT]
SELECT c.id, o.id FROM c STRAIGHT_JOIN o ON o.l1 = c.name
--> (1|1) [INT, INT]
SELECT c.id, o.id FROM c STRAIGHT_JOIN o ON o.doc = c.id
--> (1|1) [INT, INT]
SELECT c.id, o.id FROM c STRAIGHT_JOIN o ON o.doc->>'$' = c.name COLLATE utf8mb4_bin
--> (1|2) [INT, INT]
SELECT c.id, o.id FROM c STRAIGHT_JOIN o ON o.v = c.tier
--> (2|2) [INT, INT]
SELECT c.id, o.id FROM o STRAIGHT_JOIN c ON o.b = c.id ORDER BY 1
--> (1|1; 2|2) [INT, INT]
SELECT c.id, o.id FROM c STRAIGHT_JOIN o ON o.y = c.id + 2000 ORDER BY 1
--> (1|1; 2|2) [INT, INT]
SELECT c.id, o.id FROM c STRAIGHT_JOIN o ON o.f = c.id
--> (2|2) [INT, INT]
SELECT a.id, b.id FROM o a STRAIGHT_JOIN o b ON a.big = b.big AND a.f = b.f AND a.at = b.at AND a.tm = b.tm AND a.y = b.y ORDER BY 1
--> (1|1; 2|2) [INT, INT]
SELECT a.id, b.id FROM o a STRAIGHT_JOIN o b ON b.code LIKE CONCAT(a.id, '%') ORDER BY 1
--> (1|1; 2|3) [INT, INT]
SELECT a.id, b.id FROM o a STRAIGHT_JOIN o b ON (b.c, b.id) = (a.c, a.id + 1)
--> (1|2) [INT, INT]
SELECT id, (SELECT tier FROM c WHERE c.id = o.c), (SELECT tier FROM c WHERE c.id = o.c) + 0 FROM o ORDER BY 2, 1
--> (1|x|0; 2|x|0; 3|z|0) [INT, TEXT, DOUBLE]
SELECT (SELECT doc FROM o WHERE id = 2), (SELECT at FROM o WHERE id = 1), (SELECT y FROM o WHERE id = 1), (SELECT f FROM o WHERE id = 1), (SELECT b + 0 FROM o WHERE id = 1)
--> ("ann"|2024-01-01 00:00:00|2001|0.1|1) [JSON, TIMESTAMP, INT, FLOAT, INT]
SELECT doc, at, y, f, tm FROM (SELECT * FROM o) x ORDER BY id
--> (1|2024-01-01 00:00:00|2001|0.1|01:00:00; "ann"|2024-01-03 00:00:00|2002|2|02:00:00; NULL|NULL|NULL|NULL|NULL) [JSON, TIMESTAMP, INT, FLOAT, TIME]
SELECT x.a, x.s, x.m FROM (SELECT AVG(total) a, SUM(v) s, MAX(at) m FROM o) x
--> (3.500000|6|2024-01-03 00:00:00) [DECIMAL, DECIMAL, TIMESTAMP]
SELECT at, total, f FROM o WHERE id = 1 UNION ALL SELECT at, v, f FROM o WHERE id = 2
--> (2024-01-01 00:00:00|2.00|0.1; 2024-01-03 00:00:00|1.00|2) [TIMESTAMP, DECIMAL, FLOAT]
SELECT tier FROM c UNION SELECT tier FROM c ORDER BY 1
--> (NULL; x; z) [TEXT]
SELECT doc FROM o WHERE id = 1 UNION ALL SELECT doc FROM o WHERE id = 2
--> (1; "ann") [JSON]
SELECT id, NULL FROM c WHERE id = 1 UNION ALL SELECT NULL, name FROM c WHERE id = 2
--> (1|NULL; NULL|Bob) [INT, TEXT]
SELECT COUNT(*), MIN(o.id), MAX(c.id) FROM c JOIN o ON FALSE
--> (0|NULL|NULL) [INT, INT, INT]
SELECT GROUP_CONCAT(o.id ORDER BY c.name DESC, o.id) FROM c JOIN o ON o.c = c.id
--> (3,1,2) [TEXT]
SELECT c.id FROM c JOIN o ON o.c = c.id ORDER BY c.id LIMIT 0
--> () [INT]
SET @n = 0
--> ok 0
SELECT x.id, x.n, c.id FROM c JOIN (SELECT id, @n := @n + 1 n FROM o ORDER BY id) x ON x.n = c.id ORDER BY 1
--> (1|1|1; 2|2|2; 3|3|3) [INT, INT, INT]
UPDATE c SET v = 9 WHERE id > (SELECT AVG(c) FROM o) ORDER BY (SELECT COUNT(*) FROM o WHERE o.c = c.id) LIMIT 1
--> ok 1
UPDATE c SET v = 2, name = (SELECT code FROM o WHERE o.id = c.v) WHERE id = 1
--> ok 1
UPDATE c SET v = (SELECT id FROM o)
--> error 1242
UPDATE IGNORE c SET v = (SELECT id FROM o)
--> error 1235
INSERT INTO c VALUES (2, 'x', NULL, 0) ON DUPLICATE KEY UPDATE v = (SELECT MAX(v) FROM o WHERE o.id < c.id)
--> ok 2
INSERT INTO c (id, name) SELECT o.id + 10, c.name FROM c JOIN o ON o.c = c.id ON DUPLICATE KEY UPDATE c.v = 0
--> ok 3
INSERT INTO c (id, name) SELECT id + 20, code FROM o UNION SELECT 30, 'u' FROM o
--> ok 4
SELECT * FROM c ORDER BY id
--> (1|01|x|2; 2|Bob|z|5; 3|3|NULL|9; 11|01|NULL|NULL; 12|01|NULL|NULL; 13|Bob|NULL|NULL; 21|1|NULL|NULL; 22|01|NULL|NULL; 23|2x|NULL|NULL; 30|u|NULL|NULL) [INT, TEXT, TEXT, INT]
SELECT c.id, SUM(o.v) s FROM c JOIN o ON o.c = c.id GROUP BY c.id HAVING s > 1 AND MAX(id) > 0
--> error 1052
SELECT o.id FROM c JOIN o ON o.c = c.id GROUP BY c.id, o.id HAVING id = 3
--> error 1052
SELECT o.id, COUNT(*) FROM c JOIN o ON o.c = c.id WHERE o.id = 3 GROUP BY c.id HAVING id = 2
--> (3|1) [INT, INT]
SELECT c.id, COUNT(*) n FROM c JOIN o ON o.c = c.id GROUP BY c.id HAVING n > (SELECT COUNT(*) FROM o WHERE o.v = c.id)
--> (1|2; 2|1) [INT, INT]
SELECT id FROM c WHERE name = (SELECT code FROM o WHERE id = 1) OR tier = (SELECT tier FROM c WHERE id = 2) ORDER BY id
--> (2; 21) [INT]
SELECT id FROM c WHERE tier IN (SELECT tier FROM c WHERE id < 3) ORDER BY id
--> (1; 2) [INT]
SELECT id FROM o WHERE big IN (SELECT f FROM o) OR at IN (SELECT at FROM o WHERE id = 2) ORDER BY id
--> (2) [INT]
SELECT id FROM o WHERE y IN (SELECT id + 2000 FROM c) AND code IN (SELECT id FROM c) ORDER BY id
--> (1; 2) [INT]
SELECT HEX((SELECT b FROM o WHERE id = 2)), (SELECT b FROM o WHERE id = 2) + 1, (SELECT y FROM o WHERE id = 2) + 1, (SELECT f FROM o WHERE id = 1) + 0
--> (2|3|2003|0.10000000149011612) [TEXT, INT, INT, DOUBLE]
SELECT (SELECT total / 3 FROM o WHERE id = 1) * 3, (SELECT AVG(total) FROM o) * 3, x.q * 3 FROM (SELECT total / 3 q FROM o WHERE id = 1 LIMIT 1) x
--> (2.000000|10.500000|2.000001) [DECIMAL, DECIMAL, DECIMAL]
SELECT x.q * 3 FROM (SELECT total / 3 q FROM o) x WHERE x.q < 0.7 ORDER BY 1
--> (1.000000; 2.000000) [DECIMAL]
SELECT * FROM (SELECT total / 3 q FROM o) x ORDER BY 1
--> (0.333333; 0.666667; 2.500000) [DECIMAL]
SELECT DISTINCT q, (SELECT q), CONCAT(q) FROM (SELECT total / 3 q FROM o) x ORDER BY 1
--> (0.333333|0.333333|0.333333; 0.666667|0.666667|0.666667; 2.500000|2.500000|2.500000) [DECIMAL, DECIMAL, TEXT]
SELECT q, COUNT(*), SUM(q) FROM (SELECT total / 3 q FROM o) x GROUP BY q ORDER BY 1
--> (0.333333|1|0.333333; 0.666667|1|0.666667; 2.500000|1|2.500000) [DECIMAL, INT, DECIMAL]
SELECT (SELECT AVG(c) FROM o), (SELECT AVG(c) FROM o) * 3, (SELECT AVG(c) FROM o) = 1.3333, (SELECT AVG(c) FROM o) > 1.3333, CONCAT((SELECT AVG(c) FROM o))
--> (1.3333|4.0000|0|1|1.3333) [DECIMAL, DECIMAL, INT, INT, TEXT]
SELECT 1.3333 IN (SELECT AVG(c) FROM o), 0.666667 IN (SELECT total / 3 FROM o), (SELECT AVG(c) FROM o) = (SELECT 4 / 3)
--> (0|0|1) [INT, INT, INT]
SELECT id FROM o WHERE total / 3 IN (SELECT total / 3 FROM o) ORDER BY id
--> (1; 2; 3) [INT]
SELECT id FROM o WHERE total / 3 = (SELECT MIN(total / 3) FROM o)
--> (3) [INT]
SELECT c FROM o GROUP BY c HAVING AVG(id / 3) = (SELECT AVG(id / 3) FROM o WHERE c = 1)
--> (1) [INT]
CREATE TABLE texts (v VARCHAR(40))
--> ok 0
SELECT CONCAT((SELECT f FROM o WHERE id = 1))
--> error 1235
SELECT CONCAT((SELECT (SELECT MAX(f) FROM o)))
--> error 1235
SELECT GROUP_CONCAT(COALESCE((SELECT f FROM o WHERE id = 1)))
--> error 1235
SELECT CONCAT(x) FROM (SELECT (SELECT f FROM o WHERE id = 1) x FROM c) d
--> error 1235
INSERT INTO texts VALUES ((SELECT f FROM o WHERE id = 1))
--> error 1235
INSERT INTO texts SELECT (SELECT f FROM o WHERE id = 1)
--> error 1235
SELECT id, CONCAT(CAST((SELECT f FROM o WHERE id = 1) AS DOUBLE)) FROM o WHERE f = (SELECT MIN(f) FROM o)
--> (1|0.10000000149011612) [INT, TEXT]
