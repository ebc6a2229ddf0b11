CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL, tier ENUM('z','y','x'), boss INT, UNIQUE KEY (name))
--> ok 0
CREATE TABLE o (id INT PRIMARY KEY, c INT, total DECIMAL(6,2), placed DATE, KEY (c))
--> ok 0
CREATE TABLE l (o INT, n INT, name VARCHAR(20), qty BIGINT UNSIGNED, PRIMARY KEY (o, n))
--> ok 0
CREATE TABLE k (id INT, note VARCHAR(5))
--> ok 0
INSERT INTO c VALUES (1, 'ann', 'x', NULL), (2, 'Bob', 'z', 1), (3, 'cy', NULL, 1), (4, 'di', 'y', 3)
--> ok 4
INSERT INTO o VALUES (10, 1, 2.00, '2024-01-01'), (11, 1, 7.50, '2024-01-03'), (12, 2, 1.00, NULL), (13, NULL, 4.00, '2024-01-02'), (14, 9, NULL, NULL)
--> ok 5
INSERT INTO l VALUES (10, 1, 'ANN', 2), (10, 2, 'bob', 1), (11, 1, NULL, 4), (13, 1, 'zed', NULL)
--> ok 4
INSERT INTO k VALUES (1, 'p'), (1, 'q'), (NULL, 'r'), (7, 's')
--> ok 4
SELECT c.name, o.id FROM c JOIN o ON o.c = c.id ORDER BY o.id
--> (ann|10; ann|11; Bob|12) [TEXT, INT]
SELECT c.name, o.id FROM c, o WHERE o.c = c.id AND c.name = 'ANN' ORDER BY o.id DESC
--> (ann|11; ann|10) [TEXT, INT]
SELECT c.id, o.id FROM c LEFT JOIN o ON o.c = c.id AND o.total > 1 ORDER BY 1, 2
--> (1|10; 1|11; 2|NULL; 3|NULL; 4|NULL) [INT, INT]
SELECT c.id, o.id FROM c LEFT JOIN o ON o.c = c.id AND c.id > 1 ORDER BY 1, 2
--> (1|NULL; 2|12; 3|NULL; 4|NULL) [INT, INT]
SELECT c.id, o.id FROM c RIGHT JOIN o ON o.c = c.id ORDER BY 2
--> (1|10; 1|11; 2|12; NULL|13; NULL|14) [INT, INT]
SELECT c.id FROM c LEFT JOIN o ON o.c = c.id WHERE o.id IS NULL ORDER BY 1
--> (3; 4) [INT]
SELECT c.id FROM c LEFT JOIN o ON o.c = c.id WHERE o.id = 12
--> (2) [INT]
SELECT c.id, o.id FROM c LEFT JOIN o ON FALSE ORDER BY 1
--> (1|NULL; 2|NULL; 3|NULL; 4|NULL) [INT, INT]
SELECT COUNT(*) FROM c CROSS JOIN o, l
--> (80) [INT]
SELECT c.id, o.id, l.n FROM c LEFT JOIN (o JOIN l ON l.o = o.id) ON o.c = c.id ORDER BY 1, 2, 3
--> (1|10|1; 1|10|2; 1|11|1; 2|NULL|NULL; 3|NULL|NULL; 4|NULL|NULL) [INT, INT, INT]
SELECT c.id, o.id, l.n FROM c LEFT JOIN (o LEFT JOIN l ON l.o = o.id) ON o.c = c.id AND l.n IS NULL ORDER BY 1, 2, 3
--> (1|NULL|NULL; 2|12|NULL; 3|NULL|NULL; 4|NULL|NULL) [INT, INT, INT]
SELECT c.id, o.id, l.n FROM c RIGHT JOIN o ON o.c = c.id RIGHT JOIN l ON l.o = o.id ORDER BY 2, 3
--> (1|10|1; 1|10|2; 1|11|1; NULL|13|1) [INT, INT, INT]
SELECT a.id, b.id FROM c a JOIN c b ON b.boss = a.id ORDER BY 2
--> (1|2; 1|3; 3|4) [INT, INT]
SELECT c.id, l.o, l.n FROM c JOIN l ON l.name = c.name ORDER BY 1
--> (1|10|1; 2|10|2) [INT, INT, INT]
SELECT o.id, l.o, l.n FROM o JOIN l ON l.qty = o.total ORDER BY 1
--> (10|10|1; 12|10|2; 13|11|1) [INT, INT, INT]
SELECT STRAIGHT_JOIN c.id, o.id FROM o, c WHERE o.c = c.id ORDER BY 2
--> (1|10; 1|11; 2|12) [INT, INT]
SELECT c.id, o.id FROM o STRAIGHT_JOIN c ON o.c = c.id ORDER BY 2 DESC LIMIT 1, 1
--> (1|11) [INT, INT]
SELECT * FROM c JOIN k USING (id) ORDER BY note
--> (1|ann|x|NULL|p; 1|ann|x|NULL|q) [INT, TEXT, TEXT, INT, TEXT]
SELECT * FROM k LEFT JOIN c USING (id) ORDER BY note
--> (1|p|ann|x|NULL; 1|q|ann|x|NULL; NULL|r|NULL|NULL|NULL; 7|s|NULL|NULL|NULL) [INT, TEXT, TEXT, TEXT, INT]
SELECT * FROM c RIGHT JOIN k USING (id) ORDER BY note
--> (1|p|ann|x|NULL; 1|q|ann|x|NULL; NULL|r|NULL|NULL|NULL; 7|s|NULL|NULL|NULL) [INT, TEXT, TEXT, TEXT, INT]
SELECT id, c.*, k.id FROM c RIGHT JOIN k USING (id) ORDER BY note
--> (1|1|ann|x|NULL|1; 1|1|ann|x|NULL|1; NULL|NULL|NULL|NULL|NULL|NULL; 7|NULL|NULL|NULL|NULL|7) [INT, INT, TEXT, TEXT, INT, INT]
SELECT * FROM l NATURAL JOIN c ORDER BY id
--> (ANN|10|1|2|1|x|NULL; bob|10|2|1|2|z|1) [TEXT, INT, INT, INT, INT, TEXT, INT]
SELECT * FROM l NATURAL RIGHT JOIN c ORDER BY id
--> (ann|1|x|NULL|10|1|2; Bob|2|z|1|10|2|1; cy|3|NULL|1|NULL|NULL|NULL; di|4|y|3|NULL|NULL|NULL) [TEXT, INT, TEXT, INT, INT, INT, INT]
SELECT * FROM c JOIN k USING (id) JOIN l USING (name) ORDER BY note
--> (ann|1|x|NULL|p|10|1|2; ann|1|x|NULL|q|10|1|2) [TEXT, INT, TEXT, INT, TEXT, INT, INT, INT]
SELECT * FROM c a JOIN c b USING (name, id) ORDER BY id LIMIT 1
--> (1|ann|x|NULL|x|NULL) [INT, TEXT, TEXT, INT, TEXT, INT]
SELECT COUNT(*) FROM k NATURAL JOIN l
--> (16) [INT]
SELECT id FROM c JOIN o ON o.c = c.id
--> error 1052
SELECT 1 FROM c JOIN o USING (name)
--> error 1054
SELECT 1 FROM c, c
--> error 1066
SELECT 1 FROM c, o JOIN l ON l.o = c.id
--> error 1054
SELECT COUNT(*) FROM k, c JOIN l ON id = n
--> (16) [INT]
SELECT c.name, COUNT(o.id), SUM(o.total) FROM c LEFT JOIN o ON o.c = c.id GROUP BY c.id ORDER BY c.id
--> (ann|2|9.50; Bob|1|1.00; cy|0|NULL; di|0|NULL) [TEXT, INT, DECIMAL]
SELECT o.id, c.name, COUNT(*) FROM o LEFT JOIN c ON c.id = o.c JOIN l ON l.o = o.id GROUP BY o.id ORDER BY 1
--> (10|ann|2; 11|ann|1; 13|NULL|1) [INT, TEXT, INT]
SELECT o.total FROM c JOIN o ON o.c = c.id GROUP BY c.id
--> error 1055
SELECT c.name FROM c LEFT JOIN o ON o.c = c.id GROUP BY o.id
--> error 1055
SELECT (SELECT COUNT(*) FROM o WHERE o.c = c.boss) FROM c GROUP BY tier
--> error 1055
SELECT DISTINCT c.id FROM c JOIN o ON o.c = c.id ORDER BY c.id
--> (1; 2) [INT]
SELECT id, (SELECT MAX(total) FROM o WHERE o.c = c.id), (SELECT COUNT(*) FROM k WHERE k.id = c.id) FROM c ORDER BY id
--> (1|7.50|2; 2|1.00|0; 3|NULL|0; 4|NULL|0) [INT, DECIMAL, INT]
SELECT id, (SELECT id FROM o WHERE o.c = c.id ORDER BY placed DESC LIMIT 1) FROM c ORDER BY id
--> (1|11; 2|12; 3|NULL; 4|NULL) [INT, INT]
SELECT id, (SELECT id FROM o ORDER BY c.boss, id DESC LIMIT 1) FROM c ORDER BY id
--> (1|14; 2|14; 3|14; 4|14) [INT, INT]
SELECT id, (SELECT id FROM o WHERE o.c = c.id) FROM c
--> error 1242
SELECT id FROM c WHERE id = (SELECT MIN(c) FROM o)
--> (1) [INT]
SELECT id FROM c WHERE id IN (SELECT c FROM o) ORDER BY id DESC
--> (2; 1) [INT]
SELECT id FROM c WHERE id IN (SELECT total FROM o) ORDER BY id
--> (1; 2; 4) [INT]
SELECT id FROM c WHERE name IN (SELECT name FROM l) ORDER BY id
--> (1; 2) [INT]
SELECT id, id NOT IN (SELECT c FROM o), id NOT IN (SELECT c FROM o WHERE c > 0), boss IN (SELECT c FROM o WHERE FALSE) FROM c ORDER BY id
--> (1|0|0|0; 2|0|0|0; 3|NULL|1|0; 4|NULL|1|0) [INT, INT, INT, INT]
SELECT id FROM c WHERE id = ANY (SELECT c FROM o) AND id <> ALL (SELECT id FROM k WHERE id > 0)
--> (2) [INT]
SELECT id FROM c WHERE id IN (SELECT c FROM o LIMIT 1)
--> error 1235
SELECT id FROM c WHERE id IN (SELECT c, id FROM o)
--> error 1241
SELECT id FROM c WHERE NOT EXISTS (SELECT * FROM o WHERE o.c = c.id) ORDER BY id
--> (3; 4) [INT]
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM o WHERE c = c.id AND EXISTS (SELECT 1 FROM l WHERE l.o = o.id AND l.name = c.name))
--> (1) [INT]
SELECT c.id, o.id FROM c JOIN o ON o.id = (SELECT MAX(id) FROM o WHERE c = c.id) ORDER BY 1
--> (1|11; 2|12) [INT, INT]
SELECT c, COUNT(*) FROM o GROUP BY c HAVING COUNT(*) > (SELECT COUNT(*) FROM k WHERE k.id = o.c) ORDER BY c
--> (NULL|1; 2|1; 9|1) [INT, INT]
SELECT id, (SELECT SUM(x.total) FROM (SELECT total FROM o WHERE o.c = c.id) x) FROM c ORDER BY id
--> (1|9.50; 2|1.00; 3|NULL; 4|NULL) [INT, DECIMAL]
SELECT c.name, s.spent FROM c JOIN (SELECT c, SUM(total) spent FROM o GROUP BY c) s ON s.c = c.id ORDER BY 2
--> (Bob|1.00; ann|9.50) [TEXT, DECIMAL]
SELECT c.id, s.one FROM c LEFT JOIN (SELECT c, 1 one FROM o WHERE id > 11) s ON s.c = c.id ORDER BY 1
--> (1|NULL; 2|1; 3|NULL; 4|NULL) [INT, INT]
SELECT tier FROM (SELECT tier FROM c) x ORDER BY tier
--> (NULL; z; y; x) [TEXT]
SELECT COUNT(*) FROM (SELECT id FROM o ORDER BY total DESC LIMIT 2) x
--> (2) [INT]
SELECT id FROM c UNION SELECT c FROM o ORDER BY 1
--> (NULL; 1; 2; 3; 4; 9) [INT]
SELECT name FROM c UNION ALL SELECT note FROM k ORDER BY 1 DESC LIMIT 3
--> (s; r; q) [TEXT]
(SELECT id FROM c ORDER BY id DESC LIMIT 1) UNION ALL (SELECT total FROM o ORDER BY id LIMIT 1)
--> (4.00; 2.00) [DECIMAL]
SELECT c.id, t.table_name FROM c JOIN information_schema.tables t ON t.table_schema = 'test' AND t.table_name = 'k' AND c.id = 1
--> (1|k) [INT, TEXT]
SELECT c.id, o.id FROM c JOIN o ON o.c = c.id ORDER BY o.id FOR UPDATE OF o
--> (1|10; 1|11; 2|12) [INT, INT]
SET @count = (SELECT COUNT(*) FROM o JOIN l ON l.o = o.id)
--> ok 0
SELECT @count
--> (4) [INT]
UPDATE c SET boss = (SELECT COUNT(*) FROM o WHERE o.c = c.id) WHERE id IN (SELECT id FROM k) OR NOT EXISTS (SELECT 1 FROM l WHERE l.name = c.name)
--> ok 3
SELECT id, boss FROM c ORDER BY id
--> (1|2; 2|1; 3|0; 4|0) [INT, INT]
UPDATE c SET boss = (SELECT MAX(boss) FROM c)
--> error 1093
DELETE FROM c WHERE id IN (SELECT boss FROM c)
--> error 1093
INSERT INTO k VALUES ((SELECT MAX(id) FROM k), 'x')
--> error 1093
UPDATE c SET boss = IF(id = 1, 100, (SELECT MAX(boss) FROM (SELECT boss FROM c) x))
--> ok 4
SELECT id, boss FROM c ORDER BY id
--> (1|100; 2|100; 3|100; 4|100) [INT, INT]
DELETE FROM o WHERE NOT EXISTS (SELECT 1 FROM c WHERE c.id = o.c) ORDER BY total DESC LIMIT 1
--> ok 1
DELETE FROM o WHERE id IN (SELECT id FROM (SELECT id FROM o WHERE total IS NULL) x)
--> ok 1
INSERT INTO k SELECT o.id, c.name FROM c JOIN o ON o.c = c.id WHERE NOT EXISTS (SELECT 1 FROM k WHERE k.id = o.id - 3)
--> ok 2
INSERT INTO k VALUES ((SELECT MAX(id) FROM o), 'x')
--> ok 1
SELECT * FROM k ORDER BY id, note
--> (NULL|r; 1|p; 1|q; 7|s; 11|ann; 12|Bob; 12|x) [INT, TEXT]
LOCK TABLES c READ, o WRITE
--> ok 0
SELECT COUNT(*) FROM c JOIN o ON o.c = c.id
--> (3) [INT]
SELECT COUNT(*) FROM c JOIN l ON l.n = c.id
--> error 1100
SELECT COUNT(*) FROM c JOIN c b ON b.id = c.id
--> error 1100
SELECT id FROM c WHERE id IN (SELECT id FROM c)
--> error 1100
SELECT (SELECT COUNT(*) FROM k)
--> error 1100
SET @count = (SELECT COUNT(*) FROM k)
--> error 1100
DO (SELECT COUNT(*) FROM k)
--> error 1100
SELECT COUNT(*) FROM c JOIN o ON o.c = c.id FOR UPDATE
--> error 1099
DELETE FROM o WHERE c IN (SELECT id FROM k)
--> error 1100
DELETE FROM o WHERE c IN (SELECT id FROM c WHERE name = 'bob')
--> ok 1
UNLOCK TABLES
--> ok 0
