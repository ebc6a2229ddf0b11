CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL, tier ENUM('z','y','x'))
--> ok 0
CREATE TABLE o (id INT PRIMARY KEY, c INT, total DECIMAL(6,2), placed DATE, KEY (c))
--> ok 0
INSERT INTO c VALUES (1, 'ann', 'x'), (2, 'Bob', 'z'), (3, 'cy', NULL)
--> ok 3
INSERT INTO o VALUES (10, 1, 2.00, '2024-01-01'), (11, 1, 7.50, '2024-01-03'), (12, 2, 2.00, NULL), (13, NULL, 4.00, '2024-01-02'), (14, 1, NULL, NULL)
--> ok 5
WITH x AS (SELECT c, SUM(total) s FROM o GROUP BY c) SELECT name, s FROM c JOIN x ON x.c = c.id ORDER BY 1
--> (ann|9.50; Bob|2.00) [TEXT, DECIMAL]
WITH x (a, b) AS (SELECT 1, 1), y AS (SELECT a + b n FROM x) SELECT * FROM x, y, (y z)
--> (1|1|2|2) [INT, INT, INT, INT]
WITH c AS (SELECT id + 10 id FROM c) SELECT * FROM c UNION ALL SELECT id FROM test.c ORDER BY 1
--> (1; 2; 3; 11; 12; 13) [INT]
WITH x AS (SELECT 1 n) SELECT (WITH x AS (SELECT n + 1 n FROM x) SELECT n FROM x), n FROM x
--> (2|1) [INT, INT]
WITH x AS (SELECT id FROM c), c AS (SELECT 7 id) SELECT * FROM x ORDER BY 1
--> (1; 2; 3) [INT]
WITH x AS (SELECT nosuch FROM nosuch) SELECT 1
--> (1) [INT]
WITH x AS (SELECT 1 n UNION SELECT 2) (SELECT * FROM x) ORDER BY n DESC LIMIT 1
--> (2) [INT]
SELECT * FROM (WITH x AS (SELECT 1 n) SELECT * FROM x) y, x
--> error 1146
SELECT * FROM (SELECT id, name FROM c) x (k, v) WHERE x.k = 2
--> (2|Bob) [INT, TEXT]
WITH x AS (SELECT * FROM x) SELECT * FROM x
--> error 1146
WITH X AS (SELECT 1) SELECT * FROM x
--> error 1146
WITH x AS (SELECT 1), x AS (SELECT 2) SELECT 1
--> error 1066
WITH x (a) AS (SELECT 1, 2) SELECT * FROM x
--> error 1353
WITH x (a, a) AS (SELECT 1, 2) SELECT * FROM x
--> error 1060
WITH x AS (SELECT 1,) SELECT 1
--> error 1064
WITH x AS (SELECT 1) WITH y AS (SELECT 2) SELECT 1
--> error 1064
WITH x AS (SELECT 1) INSERT INTO c SELECT 1
--> error 1064
WITH x AS (SELECT RAND() < 2 r) SELECT * FROM x
--> (1) [INT]
WITH x AS (SELECT RAND() r) SELECT a.r = b.r FROM x a, x b
--> error 1235
WITH RECURSIVE x AS (SELECT 1) SELECT * FROM x
--> error 1235
SELECT (WITH x AS (SELECT c.id) SELECT * FROM x) FROM c
--> error 1235
WITH o AS (SELECT 1 id) DELETE FROM o
--> error 1288
WITH o AS (SELECT 1 id) UPDATE o SET id = 2
--> error 1288
WITH x AS (SELECT 3 id) UPDATE c SET name = 'di' WHERE id IN (SELECT id FROM x)
--> ok 1
WITH x AS (SELECT MAX(id) id FROM c) UPDATE c JOIN x USING (id) SET tier = 'y'
--> ok 1
INSERT INTO c (id, name) WITH x AS (SELECT 4 id) SELECT id, 'ed' FROM x
--> ok 1
WITH x AS (SELECT MAX(id) id FROM c) DELETE FROM c WHERE id = (SELECT id FROM x)
--> ok 1
SELECT * FROM c ORDER BY id
--> (1|ann|x; 2|Bob|z; 3|di|y) [INT, TEXT, TEXT]
SELECT c.id, l.id FROM c, LATERAL (SELECT id FROM o WHERE o.c = c.id ORDER BY id DESC LIMIT 2) l ORDER BY 1, 2
--> (1|11; 1|14; 2|12) [INT, INT]
SELECT c.id, l.id FROM c LEFT JOIN LATERAL (SELECT id FROM o WHERE o.c = c.id ORDER BY id LIMIT 1) l ON TRUE ORDER BY 1
--> (1|10; 2|12; 3|NULL) [INT, INT]
SELECT o.c, l.t FROM o, LATERAL (SELECT total * 2 t) l WHERE o.c = 2
--> (2|4.00) [INT, DECIMAL]
SELECT c.id, a.n, b.m FROM c, LATERAL (SELECT COUNT(*) n FROM o WHERE o.c = c.id) a, LATERAL (SELECT a.n + c.id m) b ORDER BY 1
--> (1|3|4; 2|1|3; 3|0|3) [INT, INT, INT]
SELECT c.id, o.id, l.n FROM c LEFT JOIN (o JOIN LATERAL (SELECT c.id + o.id n) l) ON o.id = 12 ORDER BY 1
--> (1|12|13; 2|12|14; 3|12|15) [INT, INT, INT]
SELECT id, (SELECT MAX(l.n) FROM o, LATERAL (SELECT o.id + c.id n) l) FROM c ORDER BY 1
--> (1|15; 2|16; 3|17) [INT, INT]
SELECT l.n FROM c, LATERAL (SELECT (SELECT COUNT(*) FROM o WHERE o.c = c.id) n) l ORDER BY c.id
--> (3; 1; 0) [INT]
SELECT * FROM LATERAL (SELECT 1 n) l
--> (1) [INT]
SELECT * FROM LATERAL (SELECT c.id) l, c
--> error 1054
SELECT * FROM c, (SELECT c.id FROM o) l
--> error 1054
SELECT * FROM c, LATERAL o
--> error 1064
SELECT * FROM c RIGHT JOIN LATERAL (SELECT c.id n) l ON TRUE
--> error 1235
UPDATE c, LATERAL (SELECT COUNT(*) n FROM o WHERE o.c = c.id) l SET name = l.n
--> ok 3
SELECT * FROM c ORDER BY id
--> (1|3|x; 2|1|z; 3|0|y) [INT, TEXT, TEXT]
SELECT id FROM o WHERE total >= ALL (SELECT total FROM o WHERE total IS NOT NULL)
--> (11) [INT]
SELECT id, total > ANY (SELECT total FROM o), total = ALL (SELECT total FROM o WHERE id IN (10, 12)), total < ALL (SELECT id FROM c WHERE id > 5) FROM o ORDER BY id
--> (10|NULL|1|1; 11|1|0|1; 12|NULL|1|1; 13|1|0|1; 14|NULL|NULL|1) [INT, INT, INT, INT]
SELECT 1 > ALL (SELECT id, name FROM c)
--> error 1241
SELECT 1 <=> ANY (SELECT 1)
--> error 1064
SELECT 1 > ALL (SELECT name FROM c)
--> error 1235
SELECT * FROM c, (SELECT c.id) l
--> error 1109
SELECT 1 FROM DUAL WHERE c.id
--> error 1109
SELECT (SELECT z.id) FROM c
--> error 1054
SELECT 1 HAVING z.id
--> error 1054
SELECT id, (SELECT l.n FROM LATERAL (SELECT c.id + 1 n) l) FROM c ORDER BY id
--> (1|2; 2|3; 3|4) [INT, INT]
