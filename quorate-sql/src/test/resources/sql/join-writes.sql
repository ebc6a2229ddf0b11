CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(5) NOT NULL DEFAULT 'none', total INT, boss INT, twice INT AS (total * 2) STORED, UNIQUE KEY (name), CHECK (total < 1000))
--> ok 0
CREATE TABLE o (id INT PRIMARY KEY, c INT, amount INT, KEY (c))
--> ok 0
CREATE TABLE k (n INT, note VARCHAR(5))
--> ok 0
INSERT INTO c (id, name, total, boss) VALUES (1, 'ann', 0, NULL), (2, 'bob', 0, 1), (3, 'cy', 0, 1), (4, 'di', 0, 3)
--> ok 4
INSERT INTO o VALUES (10, 1, 2), (11, 1, 2), (12, 2, 5), (13, NULL, 4), (14, 9, NULL)
--> ok 5
INSERT INTO k VALUES (1, 'p'), (1, 'p'), (NULL, 'r'), (7, 's')
--> ok 4
UPDATE c JOIN o ON o.c = c.id SET total = total + amount
--> ok 2
SELECT * FROM c ORDER BY id
--> (1|ann|2|NULL|4; 2|bob|5|1|10; 3|cy|0|1|0; 4|di|0|3|0) [INT, TEXT, INT, INT, INT]
UPDATE c, o SET c.total = c.total + 1, o.amount = o.amount + 1 WHERE o.c = c.id
--> ok 5
UPDATE c LEFT JOIN o ON o.c = c.id SET o.amount = 3
--> ok 1
UPDATE o RIGHT JOIN c ON o.c = c.id SET c.total = -1 WHERE o.id IS NULL
--> ok 2
SELECT * FROM c ORDER BY id
--> (1|ann|3|NULL|6; 2|bob|6|1|12; 3|cy|-1|1|-2; 4|di|-1|3|-2) [INT, TEXT, INT, INT, INT]
SELECT * FROM o ORDER BY id
--> (10|1|3; 11|1|3; 12|2|3; 13|NULL|4; 14|9|NULL) [INT, INT, INT]
UPDATE c e JOIN c b ON b.id = e.boss SET e.total = b.total + 100
--> ok 3
SELECT * FROM c ORDER BY id
--> (1|ann|3|NULL|6; 2|bob|103|1|206; 3|cy|103|1|206; 4|di|99|3|198) [INT, TEXT, INT, INT, INT]
UPDATE c JOIN (SELECT c, SUM(amount) s FROM o GROUP BY c) x ON x.c = c.id SET boss = total, total = x.s
--> ok 2
UPDATE c JOIN (SELECT MAX(total) m FROM c) x SET total = m - total
--> ok 4
UPDATE c JOIN o ON o.c = c.id SET total = (SELECT COUNT(*) FROM k WHERE n = o.c) WHERE amount IN (SELECT 3)
--> ok 2
SELECT * FROM c ORDER BY id
--> (1|ann|2|3|4; 2|bob|0|103|0; 3|cy|0|1|0; 4|di|4|3|8) [INT, TEXT, INT, INT, INT]
UPDATE k JOIN o ON o.c = k.n SET note = 'x'
--> ok 2
SELECT * FROM k
--> (1|x; 1|x; NULL|r; 7|s) [INT, TEXT]
UPDATE c JOIN o USING (id) SET id = 1
--> ok 0
UPDATE c JOIN o ON o.c = c.id SET c.id = c.id + 100 WHERE o.id = 12
--> ok 1
UPDATE c JOIN o ON o.c = c.id SET name = DEFAULT, twice = DEFAULT
--> ok 1
UPDATE c JOIN k ON k.n = 7 SET name = DEFAULT(name) WHERE id = 3
--> error 1062
UPDATE IGNORE c JOIN k ON k.n = 7 SET name = 'none' WHERE id IN (3, 4)
--> ok 0
UPDATE c JOIN k ON k.n = 7 SET name = 'too long', note = 'y' WHERE id = 3
--> error 1406
UPDATE c JOIN k ON k.n = 7 SET name = NULL WHERE id = 3
--> error 1048
UPDATE c JOIN k ON k.n = 7 SET total = 1000, note = 'y'
--> error 3819
UPDATE IGNORE c JOIN k ON k.n = 7 SET total = id * 300
--> ok 2
UPDATE c JOIN k SET twice = 1
--> error 3105
SELECT * FROM c ORDER BY id
--> (1|none|300|3|600; 3|cy|900|1|1800; 4|di|4|3|8; 102|bob|0|103|0) [INT, TEXT, INT, INT, INT]
SELECT * FROM k
--> (1|x; 1|x; NULL|r; 7|s) [INT, TEXT]
UPDATE c JOIN o SET id = 1
--> error 1052
UPDATE c JOIN o SET nosuch = 1
--> error 1054
UPDATE c JOIN o SET total = SUM(amount)
--> error 1111
UPDATE c JOIN o SET total = 1 ORDER BY total
--> error 1221
UPDATE c JOIN o SET total = 1 LIMIT 1
--> error 1221
UPDATE c JOIN c SET total = 1
--> error 1066
UPDATE c JOIN nosuch SET total = 1
--> error 1146
UPDATE c JOIN (SELECT * FROM o) x SET x.amount = 1
--> error 1288
UPDATE (SELECT * FROM o) x SET x.amount = 1
--> error 1288
UPDATE c JOIN o SET total = (SELECT MAX(total) FROM c)
--> error 1093
UPDATE c JOIN o SET total = 1 WHERE c.id IN (SELECT boss FROM c)
--> error 1093
UPDATE c JOIN o ON c.id = (SELECT MAX(boss) FROM c) SET total = 1
--> error 1093
UPDATE c JOIN o ON o.c = c.id SET total = (SELECT MAX(amount) FROM o)
--> ok 1
UPDATE c JOIN o ON o.c = c.id SET total = amount, amount = 0
--> error 1235
UPDATE c JOIN o ON o.c = c.id SET total = 1, boss = twice
--> error 1235
UPDATE c x JOIN c y ON y.id = x.boss SET x.total = 1, y.name = 'z'
--> error 1235
SET sql_safe_updates = 1
--> ok 0
UPDATE c JOIN k ON k.n = c.id SET total = 7
--> ok 1
UPDATE o JOIN c ON o.c = c.id SET total = 7 WHERE o.id = 10
--> ok 0
DELETE k FROM c JOIN k ON k.n = c.id
--> error 1175
SET sql_safe_updates = 0
--> ok 0
DELETE x FROM c JOIN o
--> error 1109
DELETE c, c FROM c JOIN o
--> error 1066
DELETE c FROM c x JOIN o
--> error 1109
DELETE x FROM c JOIN (SELECT * FROM o) x
--> error 1288
DELETE c FROM c JOIN o LIMIT 1
--> error 1064
DELETE c, o FROM c
--> error 1109
DELETE c FROM c JOIN o WHERE c.id IN (SELECT boss FROM c)
--> error 1093
BEGIN
--> ok 0
DELETE c, o FROM c JOIN o ON o.c = c.id
--> ok 3
SELECT (SELECT COUNT(*) FROM c), (SELECT COUNT(*) FROM o)
--> (3|3) [INT, INT]
ROLLBACK
--> ok 0
DELETE FROM test.k.*, x USING k LEFT JOIN o x ON x.c = k.n WHERE note <> 'r'
--> ok 5
SELECT * FROM k
--> (NULL|r) [INT, TEXT]
DELETE o FROM o LEFT JOIN c ON c.id = o.c WHERE c.id IS NULL AND o.amount IS NOT NULL
--> ok 2
SELECT * FROM o ORDER BY id
--> (14|9|NULL) [INT, INT, INT]
DELETE a FROM c a JOIN c b ON b.id < a.id
--> ok 3
SELECT * FROM c ORDER BY id
--> (1|none|7|3|14) [INT, TEXT, INT, INT, INT]
CREATE TABLE p (id INT PRIMARY KEY, v INT)
--> ok 0
CREATE TABLE r (id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES p (id))
--> ok 0
CREATE TABLE s (id INT PRIMARY KEY, p INT, v INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE ON UPDATE CASCADE)
--> ok 0
INSERT INTO p VALUES (1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (6, 0)
--> ok 6
INSERT INTO r VALUES (1, 1), (2, 2)
--> ok 2
INSERT INTO s VALUES (1, 3, 0), (2, 3, 0), (3, 4, 0), (4, 5, 0), (5, 6, 0), (6, 6, 0)
--> ok 6
DELETE p FROM p JOIN r ON r.p = p.id
--> error 1451
DELETE IGNORE p FROM p JOIN r ON r.p = p.id
--> ok 0
DELETE p, r FROM p LEFT JOIN r ON r.p = p.id WHERE p.id < 2
--> error 1451
DELETE p, r FROM p STRAIGHT_JOIN r ON r.p = p.id
--> error 1451
DELETE p, r FROM r STRAIGHT_JOIN p ON r.p = p.id WHERE r.id < 2
--> ok 2
UPDATE r JOIN p ON r.p = p.id SET r.p = 9
--> error 1452
UPDATE IGNORE r JOIN p ON r.p = p.id SET r.p = 9, p.v = 1
--> ok 1
UPDATE r JOIN p ON r.p = p.id SET p.id = 9
--> error 1451
UPDATE p JOIN s ON s.p = p.id SET p.id = 14 WHERE s.id = 3
--> ok 1
UPDATE p JOIN s ON s.p = p.id SET p.id = 15, s.v = 1 WHERE s.id = 4
--> error 1235
DELETE p FROM p JOIN s ON s.p = p.id WHERE s.id = 1
--> ok 1
DELETE p, s FROM s STRAIGHT_JOIN p ON s.p = p.id WHERE p.id > 10
--> ok 2
SELECT * FROM p ORDER BY id
--> (2|1; 5|0; 6|0) [INT, INT]
SELECT * FROM r ORDER BY id
--> (2|2) [INT, INT]
SELECT * FROM s ORDER BY id
--> (4|5|0; 5|6|0; 6|6|0) [INT, INT, INT]
DELETE p, s FROM p LEFT JOIN s ON s.p = p.id WHERE p.id > 4
--> ok 2
SELECT * FROM s ORDER BY id
--> () [INT, INT, INT]
