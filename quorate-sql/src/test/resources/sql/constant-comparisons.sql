CREATE TABLE tm (id INT PRIMARY KEY, t TIME, u TIME(1), d DATETIME, k TIME, KEY (k))
--> ok 0
INSERT INTO tm VALUES (1, '10:00:00', '10:00:00.4', '2024-01-01 10:00:00', '10:00:00'), (2, '10:00:01', '10:00:00.5', '2024-01-01 10:00:01', '10:00:01')
--> ok 2
SELECT id FROM tm WHERE t >= '10:00:00.4'
--> (1; 2) [INT]
SELECT id FROM tm WHERE k >= '10:00:00.4'
--> (1; 2) [INT]
SELECT id FROM tm WHERE t = '10:00:00.5'
--> (2) [INT]
SELECT id FROM tm WHERE '10:00:00.5' = t
--> (2) [INT]
SELECT id FROM tm WHERE t <=> '10:00:00.5'
--> (2) [INT]
SELECT id FROM tm WHERE u = '10:00:00.44'
--> (1) [INT]
SELECT id, t = '10:00:00.4' FROM tm
--> (1|1; 2|0) [INT, INT]
SELECT id FROM tm WHERE t >= TIME '10:00:00.4'
--> (2) [INT]
SELECT id FROM tm WHERE t >= CONCAT('10:00:00', '.4')
--> (1; 2) [INT]
SELECT id FROM tm WHERE t >= '2024-01-01 10:00:00.4'
--> (1; 2) [INT]
SELECT id FROM tm WHERE t >= TIMESTAMP '2024-01-01 10:00:00.4'
--> (1; 2) [INT]
SELECT id FROM tm WHERE t BETWEEN '10:00:00.4' AND '10:00:00.6'
--> (1; 2) [INT]
SELECT id FROM tm WHERE k BETWEEN '10:00:00.4' AND '10:00:00.6'
--> (1; 2) [INT]
SELECT id FROM tm WHERE t BETWEEN TIME '10:00:00.4' AND TIME '10:00:00.6'
--> () [INT]
SELECT id FROM tm WHERE t IN ('10:00:00.4', '10:00:00.6')
--> (1; 2) [INT]
SELECT id FROM tm WHERE t IN ('10:00:00.4')
--> (1) [INT]
SELECT id FROM tm WHERE k IN ('10:00:00.4', '10:00:00.6')
--> (1; 2) [INT]
SELECT id, CASE t WHEN '10:00:00.4' THEN 1 END, NULLIF(t, '10:00:00.4') FROM tm
--> (1|NULL|NULL; 2|NULL|10:00:01) [INT, INT, TEXT]
SELECT id FROM tm WHERE d >= '2024-01-01 10:00:00.4'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00 +0000 UTC'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00.123 -0700 MST m=+0.1'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00 +0000'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00 +02:00'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00+0000'
--> error 1525
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00+00'
--> error 1525
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00 GMT+2'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00 12'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00.5 12'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00Z[UTC]'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00  x y'
--> (2) [INT]
SELECT id FROM tm WHERE d > '2024-01-01 10:00:00+00:00 x'
--> error 1525
SELECT id FROM tm WHERE d > '2024-01-01 10:00 +0000 UTC'
--> error 1525
SELECT CAST('2024-01-01 10:00:00 +0000 UTC' AS DATETIME), DATE('2024-01-01 10:00:00 +0000 UTC')
--> (2024-01-01 10:00:00|2024-01-01) [DATETIME, DATE]
CREATE TABLE s (id INT PRIMARY KEY, u VARCHAR(9) COLLATE utf8mb4_unicode_ci, v VARCHAR(9) COLLATE utf8mb4_unicode_520_ci, w VARCHAR(9))
--> ok 0
INSERT INTO s VALUES (1, 'a b', 'a b', 'a b'), (2, 'a‍b', 'a‍b', 'a‍b'), (3, 'a b', 'a b', 'a b'), (4, 'a\0b', 'a\0b', 'a\0b')
--> ok 4
SELECT id, u LIKE 'a b', v LIKE 'a b', w LIKE 'a b' FROM s
--> (1|1|1|1; 2|0|0|0; 3|1|1|1; 4|0|0|0) [INT, INT, INT, INT]
SELECT id, u LIKE 'a‍b', v LIKE 'a‍b', w LIKE 'a‍b' FROM s
--> (1|0|0|0; 2|1|1|1; 3|0|0|0; 4|1|1|1) [INT, INT, INT, INT]
SELECT id, u LIKE 'a b', v LIKE 'a b', w LIKE 'a b' FROM s
--> (1|1|1|1; 2|0|0|0; 3|1|1|1; 4|0|0|0) [INT, INT, INT, INT]
SELECT id, u LIKE 'a\0b', v LIKE 'a\0b', w LIKE 'a\0b' FROM s
--> (1|0|0|0; 2|1|1|1; 3|0|0|0; 4|1|1|1) [INT, INT, INT, INT]
INSERT INTO s VALUES (5, '😀', '😀', '😀'), (6, '😁', '😁', '😁'), (7, '�', '�', '�')
--> ok 3
SELECT id, u LIKE '😀', v LIKE '😀', w LIKE '😀', u = '😀', u LIKE '_' FROM s WHERE id > 4
--> (5|1|1|1|1|1; 6|0|0|0|1|1; 7|0|0|0|0|1) [INT, INT, INT, INT, INT, INT]
