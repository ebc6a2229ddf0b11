CREATE TABLE s (id INT PRIMARY KEY, k INT, n INT NOT NULL, v INT, c VARCHAR(10), a INT, b INT, KEY (k), KEY (n), KEY (c), KEY (a, b))
--> ok 0
INSERT INTO s VALUES (1, 1, 1, 1, 1, 1, 1), (2, 2, 2, 2, 2, 2, 2), (3, 3, 3, 3, 3, 3, 3)
--> ok 3
SET sql_safe_updates = 1
--> ok 0
UPDATE s SET v = v + 1
--> error 1175
UPDATE s SET v = v + 1 LIMIT 1
--> ok 1
UPDATE s SET v = v + 1 LIMIT 18446744073709551615
--> error 1175
UPDATE s SET v = v + 1 ORDER BY id
--> error 1175
UPDATE s SET v = v + 1 WHERE v = 1
--> error 1175
UPDATE s SET v = v + 1 WHERE v = 1 LIMIT 1
--> ok 0
UPDATE s SET v = v + 1 WHERE 1
--> error 1175
UPDATE s SET v = v + 1 WHERE 1 = 0
--> ok 0
UPDATE s SET v = v + 1 WHERE NULL
--> ok 0
UPDATE s SET v = v + 1 WHERE v = 1 AND 0
--> ok 0
UPDATE s SET v = v + 1 WHERE id = 1 OR 0
--> ok 1
UPDATE s SET v = v + 1 WHERE id = 1 OR 1
--> error 1175
UPDATE s SET v = v + 1 WHERE id IS NOT NULL
--> error 1175
UPDATE s SET v = v + 1 WHERE id IS NULL
--> ok 0
UPDATE s SET v = v + 1 WHERE n IS NOT NULL
--> error 1175
UPDATE s SET v = v + 1 WHERE k IS NOT NULL
--> ok 3
UPDATE s SET v = v + 1 WHERE k IS NULL
--> ok 0
UPDATE s SET v = v + 1 WHERE id > 0
--> ok 3
UPDATE s SET v = v + 1 WHERE id <> 0
--> ok 3
UPDATE s SET v = v + 1 WHERE id != 0
--> ok 3
UPDATE s SET v = v + 1 WHERE id NOT IN (1, 2)
--> ok 1
UPDATE s SET v = v + 1 WHERE id NOT BETWEEN 1 AND 2
--> ok 1
UPDATE s SET v = v + 1 WHERE NOT id = 1
--> ok 2
UPDATE s SET v = v + 1 WHERE NOT (id > 1 OR v = 3)
--> ok 1
UPDATE s SET v = v + 1 WHERE NOT (id > 1 AND v = 3)
--> error 1175
UPDATE s SET v = v + 1 WHERE NOT id <=> 1
--> error 1175
UPDATE s SET v = v + 1 WHERE id
--> ok 3
UPDATE s SET v = v + 1 WHERE id = id
--> error 1175
UPDATE s SET v = v + 1 WHERE id > 0 OR id <= 0
--> error 1175
UPDATE s SET v = v + 1 WHERE id > 0 OR id < 5
--> error 1175
UPDATE s SET v = v + 1 WHERE id > 0 OR id < 0
--> ok 3
UPDATE s SET v = v + 1 WHERE id >= 1 OR id <= 0
--> ok 3
UPDATE s SET v = v + 1 WHERE id <> 1 OR id <> 2
--> error 1175
UPDATE s SET v = v + 1 WHERE id > -99999999999
--> error 1175
UPDATE s SET v = v + 1 WHERE id >= -2147483648
--> error 1175
UPDATE s SET v = v + 1 WHERE id <= 2147483647
--> error 1175
UPDATE s SET v = v + 1 WHERE id <> 99999999999
--> error 1175
UPDATE s SET v = v + 1 WHERE id <> 1.5
--> error 1175
UPDATE s SET v = v + 1 WHERE k <> 0
--> ok 3
UPDATE s SET v = v + 1 WHERE id = 1 OR k = 2
--> error 1175
UPDATE s SET v = v + 1 WHERE id = 1 OR id IS NOT NULL
--> error 1175
UPDATE s SET v = v + 1 WHERE c LIKE '%'
--> error 1175
UPDATE s SET v = v + 1 WHERE c LIKE '_1'
--> error 1175
UPDATE s SET v = v + 1 WHERE c LIKE '11%'
--> ok 0
UPDATE s SET v = v + 1 WHERE c = 11
--> error 1175
UPDATE s SET v = v + 1 WHERE c <> ''
--> ok 3
UPDATE s SET v = v + 1 WHERE id = '1'
--> ok 1
UPDATE s SET v = v + 1 WHERE id LIKE '1'
--> error 1175
UPDATE s SET v = v + 1 WHERE b = 1
--> error 1175
UPDATE s SET v = v + 1 WHERE a = 1
--> ok 1
UPDATE s SET v = v + 1 WHERE id + 0 = 1
--> error 1175
UPDATE s SET v = v + 1 WHERE (id, v) IN ((1, 1), (2, 2))
--> ok 0
UPDATE s SET v = v + 1 WHERE id IS NOT NULL AND v = 1
--> error 1175
UPDATE s SET v = v + 1 WHERE id IS NOT NULL AND k > 1
--> ok 2
DELETE FROM s WHERE id IS NOT NULL
--> error 1175
DELETE FROM s WHERE id <> 2
--> ok 2
