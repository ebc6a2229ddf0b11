CREATE TABLE links (code VARCHAR(5) COLLATE ascii_bin PRIMARY KEY, name VARCHAR(5) COLLATE utf8mb4_unicode_ci, hits INT)
--> ok 0
INSERT INTO links VALUES ('aB', 'x', 0), ('Ab', 'Y', 0)
--> ok 2
UPDATE links JOIN (SELECT 'aB' AS code, 5 AS hits UNION ALL SELECT 'zz', 6) AS batch USING (code) SET links.hits = batch.hits
--> ok 1
INSERT INTO links SELECT * FROM (SELECT 'AB' AS code, 'z', 1) AS added WHERE NOT EXISTS (SELECT 1 FROM links WHERE links.code = added.code)
--> ok 1
SELECT * FROM links ORDER BY code
--> (AB|z|1; Ab|Y|0; aB|x|5) [TEXT, TEXT, INT]
SELECT code FROM links WHERE code = (SELECT 'aB')
--> (aB) [TEXT]
SELECT code FROM links WHERE code IN (SELECT 'aB' FROM links)
--> (aB) [TEXT]
SELECT code FROM links WHERE name IN (SELECT 'X' UNION SELECT 'y') ORDER BY code
--> (Ab; aB) [TEXT]
SELECT code FROM links WHERE code NOT IN (SELECT v FROM (SELECT CONCAT('a', 'B') AS v FROM links) AS d) ORDER BY code
--> (AB; Ab) [TEXT]
WITH batch AS (SELECT 'X' AS name) SELECT code FROM links LEFT JOIN batch USING (name) WHERE batch.name IS NOT NULL
--> (aB) [TEXT]
SELECT code FROM links, LATERAL (SELECT IF(hits > 0, 'aB', 'ab') AS v) AS d WHERE code = v
--> (aB) [TEXT]
SELECT code FROM links, (SELECT 'ab' COLLATE utf8mb4_general_ci AS v) AS d WHERE code = v ORDER BY code
--> (AB; Ab; aB) [TEXT]
SELECT v FROM (SELECT 'ab' AS v UNION ALL SELECT 'aB' COLLATE utf8mb4_bin) AS d WHERE v = 'aB'
--> (aB) [TEXT]
SELECT v, v IN (SELECT code FROM links) FROM (SELECT 'ab' AS v UNION ALL SELECT 'aB') AS d
--> (ab|0; aB|1) [TEXT, INT]
SELECT v IN (SELECT code FROM links) FROM (SELECT 'ab' AS v) AS d
--> (0) [INT]
SELECT name = MAX('X'), name = GROUP_CONCAT(hits), code = MIN('aB') FROM links GROUP BY code ORDER BY code
--> (0|0|0; 0|0|0; 1|0|1) [INT, INT, INT]
SELECT name = LAG('y') OVER w, code = FIRST_VALUE('aB') OVER w, code = MAX('aB') OVER w FROM links WINDOW w AS (ORDER BY code) ORDER BY code
--> (NULL|0|0; 1|0|0; 0|1|1) [INT, INT, INT]
SELECT name COLLATE utf8mb4_bin, COUNT(*) FROM links GROUP BY links.name COLLATE utf8mb4_bin ORDER BY 1
--> (Y|1; x|1; z|1) [TEXT, INT]
DELETE FROM links WHERE code IN (SELECT 'aB' UNION ALL SELECT 'zz')
--> ok 1
SELECT code FROM links ORDER BY code
--> (AB; Ab) [TEXT]
CREATE TABLE orders (id INT PRIMARY KEY, total DECIMAL(6,2), day DATE, state ENUM('open', 'closed'), note VARCHAR(9))
--> ok 0
INSERT INTO orders VALUES (1, 7, '2024-01-02', 'closed', 'é'), (2, 120, '2024-01-03', 'open', 'É'), (3, 20, NULL, NULL, NULL)
--> ok 3
WITH signups AS (SELECT id, NULL AS amount FROM orders), sales AS (SELECT id, total FROM orders) SELECT * FROM signups UNION ALL SELECT * FROM sales ORDER BY amount DESC LIMIT 1
--> (2|120.00) [INT, DECIMAL]
SELECT MAX(amount) FROM (SELECT * FROM (SELECT * FROM (SELECT NULL AS amount FROM orders) AS a) AS b UNION ALL SELECT total FROM orders) AS u
--> (120.00) [DECIMAL]
(SELECT NULL AS v UNION SELECT NULL) UNION SELECT note FROM orders
--> (NULL; é) [TEXT]
SELECT UPPER(COALESCE(batch.note, orders.note)), COALESCE(batch.note, day) FROM orders, (SELECT NULL AS note FROM orders WHERE id = 1) AS batch ORDER BY id
--> (É|2024-01-02; É|2024-01-03; NULL|NULL) [TEXT, DATE]
SELECT COALESCE((SELECT NULL), total) AS v FROM orders ORDER BY v
--> (7.00; 20.00; 120.00) [DECIMAL]
SELECT id FROM orders, (SELECT NULL AS v FROM orders) AS d WHERE id = v OR total IN (v, 1) OR day BETWEEN v AND v OR note LIKE v
--> () [INT]
SELECT COUNT(*) FROM orders LEFT JOIN (SELECT NULL AS v) AS d ON id <=> v WHERE v IS NULL
--> (3) [INT]
SELECT JSON_OBJECT('a', v), SUM(v), COUNT(v) FROM (SELECT NULL AS v FROM orders) AS d GROUP BY v
--> ({"a": null}|NULL|0) [JSON, DOUBLE, INT]
SELECT NULL AS v UNION ALL SELECT state FROM orders ORDER BY v
--> (NULL; NULL; open; closed) [TEXT]
SELECT state FROM orders UNION ALL SELECT NULL ORDER BY 1
--> (NULL; NULL; open; closed) [TEXT]
SELECT state FROM orders UNION ALL SELECT state FROM orders ORDER BY 1
--> (NULL; NULL; closed; closed; open; open) [TEXT]
CREATE TABLE players (id INT PRIMARY KEY, team INT, won INT, played INT)
--> ok 0
INSERT INTO players VALUES (1, 1, 2, 3), (2, 1, 1, 3), (3, 1, 2, 4), (4, 2, 1, 2)
--> ok 4
SELECT team FROM players GROUP BY team HAVING AVG(won) >= ALL (SELECT AVG(won) FROM players GROUP BY team)
--> (1) [INT]
SELECT team FROM players GROUP BY team HAVING AVG(won) >= ALL (SELECT AVG(won) FROM players WHERE team = 1)
--> (1) [INT]
SELECT team FROM players GROUP BY team HAVING AVG(won) >= ALL (SELECT v FROM (SELECT AVG(won) AS v FROM players GROUP BY team) AS d)
--> () [INT]
SELECT id FROM players WHERE won / played >= ALL (SELECT won / played FROM players)
--> (1) [INT]
SELECT id FROM players WHERE won / played <= ALL (SELECT won / played FROM players)
--> (2) [INT]
SELECT id FROM players WHERE won / played >= ALL (SELECT DISTINCT won / played FROM players)
--> (1) [INT]
SELECT id FROM players WHERE won / played IN (SELECT DISTINCT won / played FROM players)
--> (1; 2; 3; 4) [INT]
SELECT id FROM players WHERE won / played >= ALL (SELECT won / played FROM players ORDER BY 1)
--> (1) [INT]
SELECT id FROM players WHERE won / played >= ALL (SELECT won / played FROM players GROUP BY 1)
--> (1) [INT]
SELECT id FROM players WHERE won / played IN (SELECT won / played FROM players GROUP BY 1)
--> (1; 2; 3; 4) [INT]
SELECT id FROM players p WHERE won / played >= ALL (SELECT won / played FROM players WHERE team = p.team)
--> (1; 4) [INT]
SELECT id FROM players WHERE won / played >= ALL (SELECT v FROM (SELECT won / played AS v FROM players) AS d)
--> (1) [INT]
SELECT id FROM players WHERE won / played = ALL (SELECT won / played FROM players WHERE id = 1)
--> (1) [INT]
SELECT id FROM players WHERE won / played IN (SELECT 2 / 3)
--> (1) [INT]
SELECT id FROM players WHERE won / played >= ALL (SELECT 2 / 3)
--> (1) [INT]
SELECT id FROM players WHERE won / played IN (SELECT 2 / 3 UNION SELECT 1 / 3)
--> (1; 2) [INT]
SELECT id FROM players WHERE won / played >= ALL (SELECT 2 / 3 UNION SELECT 1 / 3)
--> () [INT]
SELECT id FROM players WHERE won / played = (SELECT DISTINCT won / played FROM players WHERE won < 2 AND played = 3)
--> () [INT]
SELECT 2 / 3 UNION ALL SELECT 0.123456
--> (0.666667; 0.123456) [DECIMAL]
SELECT won / played FROM players WHERE id = 1 UNION ALL SELECT 1e0
--> (0.666666666; 1) [DOUBLE]
SELECT AVG(won) FROM players WHERE team = 1 UNION ALL SELECT 'total'
--> (1.666666666; total) [TEXT]
SELECT AVG(won) FROM players GROUP BY team UNION ALL SELECT 'total'
--> (1.666666666; 1.000000000; total) [TEXT]
SELECT AVG(won) FROM players GROUP BY team UNION ALL SELECT 0.123456
--> (1.666667; 1.000000; 0.123456) [DECIMAL]
SELECT SUM(total), IF(1, 1.5, 2.125), 1.5 * 1.25, ROUND(2 / 3, 2), SUM(total) + 1 FROM orders UNION ALL SELECT 'a', 'b', 'c', 'd', 'e'
--> (147.00|1.5|1.875|0.67|148.00; a|b|c|d|e) [TEXT, TEXT, TEXT, TEXT, TEXT]
SELECT COALESCE(total, 0), total * 2, total / 2, -total, GREATEST(total, 100), IFNULL(total, 0.125), CAST(id AS DECIMAL(5,2)), total * 0 FROM orders UNION ALL SELECT 'a', 'b', 'c', 'd', 'e', 'f', 'g', 'h'
--> (7.00|14.00|3.500000000|-7.00|100|7.00|1.00|0; 120.00|240.00|60.000000000|-120.00|120.00|120.00|2.00|0; 20.00|40.00|10.000000000|-20.00|100|20.00|3.00|0; a|b|c|d|e|f|g|h) [TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT, TEXT]
SELECT 2 / 3 UNION SELECT 0.6667
--> (0.6667) [DECIMAL]
CREATE TABLE finalists (id INT PRIMARY KEY, won INT, played INT)
--> ok 0
INSERT INTO finalists SELECT id, won, played FROM players
--> ok 4
DELETE FROM finalists WHERE won / played < ANY (SELECT won / played FROM players)
--> ok 3
SELECT id FROM finalists
--> (1) [INT]
CREATE TABLE tasks (id INT PRIMARY KEY, position TINYINT, twice INT AS (2 * position))
--> ok 0
INSERT INTO tasks (id, position) VALUES (1, 10), (2, 20), (3, 30)
--> ok 3
WITH old AS (SELECT id, position FROM tasks) UPDATE tasks SET position = CASE id WHEN 1 THEN (SELECT position FROM old WHERE id = 2) ELSE (SELECT position FROM old WHERE id = 1) END WHERE id IN (1, 2)
--> ok 2
SELECT * FROM tasks
--> (1|20|40; 2|10|20; 3|30|60) [INT, INT, INT]
WITH old AS (SELECT id, position FROM tasks) UPDATE tasks SET position = (SELECT SUM(position) FROM old WHERE old.id <= tasks.id)
--> ok 2
SELECT * FROM tasks
--> (1|20|40; 2|30|60; 3|60|120) [INT, INT, INT]
UPDATE tasks SET position = IF(id = 1, 100, (SELECT highest FROM (SELECT MAX(position) AS highest FROM tasks) AS d))
--> ok 3
SELECT * FROM tasks
--> (1|100|200; 2|100|200; 3|100|200) [INT, INT, INT]
WITH old AS (SELECT id, position FROM tasks) UPDATE tasks SET position = (SELECT SUM(position) FROM old WHERE old.id <= tasks.id)
--> error 1264
SELECT * FROM tasks
--> (1|100|200; 2|100|200; 3|100|200) [INT, INT, INT]
WITH old AS (SELECT id, position FROM tasks) UPDATE tasks SET position = (SELECT id FROM old WHERE old.id = 4 - tasks.id), id = id + position * 10 ORDER BY id DESC
--> ok 3
SELECT * FROM tasks
--> (13|1|2; 22|2|4; 31|3|6) [INT, INT, INT]
CREATE TABLE t (narrow BINARY(2), wide BINARY(4), code CHAR(2), ratio FLOAT, label VARCHAR(30), tag VARCHAR(2), body TEXT, n INT)
--> ok 0
INSERT INTO t VALUES ('a', 'a', 'a', 0.1, 'x', 'y', 'z', 1)
--> ok 1
SELECT narrow FROM t UNION SELECT wide FROM t UNION SELECT NULL
--> (a\0\0\0; NULL) [BINARY]
SELECT narrow FROM t UNION SELECT code FROM t
--> (a\0\0\0\0\0\0\0) [BINARY]
SELECT n FROM t UNION SELECT wide FROM t
--> (1\0\0\0\0\0\0\0\0\0\0; a\0\0\0\0\0\0\0\0\0\0) [BINARY]
SELECT narrow FROM t UNION SELECT wide FROM t UNION SELECT 'a'
--> (a\0; a\0\0\0; a) [BINARY]
SELECT ratio, ratio, ratio FROM t UNION ALL SELECT label, tag, body FROM t
--> (0.10000000149011612|0.1000000015|0.1; x|y|z) [TEXT, TEXT, TEXT]
SELECT 'a' FROM t WHERE narrow IN (SELECT wide FROM t UNION SELECT narrow FROM t)
--> (a) [TEXT]
CREATE TABLE numbers (id INT AUTO_INCREMENT PRIMARY KEY, f FLOAT, d DOUBLE)
--> ok 0
INSERT INTO numbers (f, d) VALUES (1.2345678901234567e-20, 1.2345678901234567e-20), (-1.2345678901234567e-20, -1.2345678901234567e-20), (1.2345678901234567e-5, 1.2345678901234567e-5), (-1.2345678901234567e-5, -1.2345678901234567e-5), (1.2345678901234567e-4, 1.2345678901234567e-4), (-1.2345678901234567e-4, -1.2345678901234567e-4), (1.2345678901234567e-3, 1.2345678901234567e-3), (-1.2345678901234567e-3, -1.2345678901234567e-3), (1.2345678901234567e-2, 1.2345678901234567e-2), (-1.2345678901234567e-2, -1.2345678901234567e-2), (1.2345678901234567e0, 1.2345678901234567e0), (-1.2345678901234567e0, -1.2345678901234567e0), (1.2345678901234567e9, 1.2345678901234567e9), (-1.2345678901234567e9, -1.2345678901234567e9), (1.2345678901234567e10, 1.2345678901234567e10), (-1.2345678901234567e10, -1.2345678901234567e10), (1.2345678901234567e11, 1.2345678901234567e11), (-1.2345678901234567e11, -1.2345678901234567e11), (1.2345678901234567e12, 1.2345678901234567e12), (-1.2345678901234567e12, -1.2345678901234567e12), (1.2345678901234567e14, 1.2345678901234567e14), (-1.2345678901234567e14, -1.2345678901234567e14), (1.2345678901234567e15, 1.2345678901234567e15), (-1.2345678901234567e15, -1.2345678901234567e15), (1.2345678901234567e20, 1.2345678901234567e20), (-1.2345678901234567e20, -1.2345678901234567e20), (0, 0), (1e20, 1e20), (0.5, 0.5)
--> ok 29
SELECT f FROM numbers UNION ALL SELECT 'a'
--> (1.234568e-20; -1.23457e-20; 1.2345679e-5; -1.234568e-5; 1.2345679e-4; -1.234568e-4; 0.0012345678; -0.001234568; 0.0123456791; -0.012345679; 1.2345678806; -1.234567881; 1234567936; -1234567936; 12345678848; -12345678848; 123456790528; -1.234568e11; 1.234568e12; -1.234568e12; 1.2345679e14; -1.234568e14; 1.2345679e15; -1.234568e15; 1.2345679e20; -1.234568e20; 0; 1e20; 0.5; a) [TEXT]
SELECT d FROM numbers UNION ALL SELECT 'a'
--> (1.2345678901234567e-20; -1.234567890123457e-20; 1.2345678901234568e-5; -1.2345678901234568e-5; 0.00012345678901234567; -1.2345678901234567e-4; 0.0012345678901234567; -0.0012345678901234567; 0.012345678901234567; -0.012345678901234567; 1.2345678901234567; -1.2345678901234567; 1234567890.1234567; -1234567890.1234567; 12345678901.234568; -12345678901.234568; 123456789012.34567; -123456789012.34567; 1234567890123.4568; -1234567890123.4568; 123456789012345.67; -123456789012345.67; 1234567890123456.8; -1234567890123456.8; 1.2345678901234567e20; -1.2345678901234567e20; 0; 1e20; 0.5; a) [TEXT]
SELECT f FROM numbers UNION ALL SELECT label FROM t
--> (1.2345678720289608e-20; -1.2345678720289608e-20; 0.000012345679351710714; -0.000012345679351710714; 0.00012345678987912834; -0.00012345678987912834; 0.0012345678405836225; -0.0012345678405836225; 0.012345679104328156; -0.012345679104328156; 1.2345678806304932; -1.2345678806304932; 1234567936; -1234567936; 12345678848; -12345678848; 123456790528; -123456790528; 1234567954432; -1234567954432; 123456788103168; -123456788103168; 1.234567948140544e15; -1.234567948140544e15; 1.2345678955701443e20; -1.2345678955701443e20; 0; 1.0000000200408773e20; 0.5; x) [TEXT]
CREATE TABLE steps (id INT PRIMARY KEY, is_done BOOL, position INT)
--> ok 0
INSERT INTO steps VALUES (1, 0, 10), (2, 1, 20), (3, 1, 30)
--> ok 3
UPDATE steps SET position = (SELECT COALESCE(SUM(position), 0) FROM (SELECT * FROM steps) AS old WHERE steps.is_done)
--> ok 3
SELECT position FROM steps
--> (0; 60; 60) [INT]
WITH old AS (SELECT * FROM steps) UPDATE steps SET position = IF(id = 1, 1000, (SELECT SUM(position) FROM old)) WHERE id + 0 IN (SELECT id FROM old) OR id = 7
--> ok 3
SELECT position FROM steps
--> (1000; 120; 120) [INT]
WITH old AS (SELECT * FROM steps) UPDATE steps SET position = IF(id = 1, 5, IF(id = 2, (SELECT SUM(position) FROM old), (SELECT SUM(position) + 1 FROM old)))
--> ok 3
SELECT position FROM steps
--> (5; 245; 246) [INT]
WITH old AS (SELECT * FROM steps) UPDATE steps SET position = 7 * id + (id * 7 - 7 IN (SELECT position FROM old WHERE old.id < steps.id))
--> ok 3
SELECT position FROM steps
--> (7; 14; 21) [INT]
SELECT 'A' UNION ALL SELECT 1 / 3
--> (A; 0.33333) [TEXT]
SELECT 'A' UNION ALL SELECT 200 / 3
--> (A; 66.666666) [TEXT]
SELECT 'long text' UNION ALL SELECT -2 / 3
--> (long text; -0.666666) [TEXT]
SELECT 'A' UNION ALL SELECT 2.5 / 7
--> (A; 0.357142) [TEXT]
CREATE TABLE s (id INT PRIMARY KEY, p INT)
--> ok 0
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 3
UPDATE s SET p = CASE id WHEN 1 THEN (SELECT p FROM (SELECT * FROM s) a WHERE id=2) ELSE (SELECT p FROM (SELECT * FROM s) b WHERE id=1) END WHERE id<3
--> ok 1
SELECT p FROM s
--> (20; 20; 30) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 4
WITH a AS (SELECT * FROM s), b AS (SELECT * FROM s) UPDATE s SET p = CASE id WHEN 1 THEN (SELECT p FROM a WHERE id=2) ELSE (SELECT p FROM b WHERE id=1) END WHERE id<3
--> ok 1
SELECT p FROM s
--> (20; 20; 30) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 4
UPDATE s SET p = IF(id=1,1000,(SELECT SUM(p) FROM (SELECT * FROM s) b)) WHERE id+0 IN (SELECT id FROM (SELECT id FROM s) a) OR id=7
--> ok 3
SELECT p FROM s
--> (1000; 1050; 1050) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
UPDATE s SET p = (SELECT SUM(p) FROM (SELECT * FROM s) a WHERE a.id<=s.id)
--> ok 2
SELECT p FROM s
--> (10; 30; 60) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 5
UPDATE s SET p = (SELECT x FROM (SELECT SUM(p) x FROM s i WHERE i.id<=s.id) a)
--> ok 2
SELECT p FROM s
--> (10; 30; 70) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 5
UPDATE s SET p = IF(id=1,(SELECT 1000 FROM (SELECT 1) z WHERE s.id),(SELECT SUM(p) FROM (SELECT * FROM s) b))
--> ok 3
SELECT p FROM s
--> (1000; 1050; 1050) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
WITH o AS (SELECT * FROM s), q AS (SELECT * FROM o) UPDATE s SET p = CASE id WHEN 1 THEN (SELECT SUM(p) FROM o) ELSE (SELECT SUM(p) FROM q) END
--> ok 3
SELECT p FROM s
--> (60; 110; 110) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
UPDATE s SET p = (SELECT COALESCE(SUM(p), 0) FROM (SELECT * FROM s) a WHERE s.id > 1) + (SELECT COALESCE(MAX(p), 0) FROM (SELECT * FROM s) b WHERE s.id > 2)
--> ok 3
SELECT p FROM s
--> (0; 60; 90) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
WITH o AS (SELECT DISTINCT id, p FROM s) UPDATE s SET p = IF(id = 1, (SELECT SUM(p) FROM (SELECT * FROM o) a), (SELECT SUM(p) FROM (SELECT * FROM o) b))
--> ok 3
SELECT p FROM s
--> (60; 60; 60) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
UPDATE s SET p = (SELECT IF(s.id = 1, 1000, (SELECT SUM(p) FROM (SELECT * FROM s) a)))
--> ok 3
SELECT p FROM s
--> (1000; 1050; 1050) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
UPDATE s SET p = (SELECT SUM(p) FROM (SELECT * FROM s WHERE id < 3 UNION ALL SELECT * FROM s) a WHERE a.id <= s.id)
--> ok 3
SELECT p FROM s
--> (20; 60; 90) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
WITH o AS (SELECT * FROM s) UPDATE s SET p = CASE id WHEN 1 THEN (SELECT SUM(p) FROM o) WHEN 2 THEN (SELECT SUM(p) FROM (SELECT * FROM s) b) ELSE (SELECT SUM(p) FROM o) END
--> ok 3
SELECT p FROM s
--> (60; 110; 60) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
WITH o AS (SELECT * FROM s) UPDATE s SET p = (SELECT SUM(p) FROM o WHERE o.id <= s.id) + (SELECT SUM(p) FROM (SELECT * FROM s i WHERE i.id <= s.id) b) WHERE id + 0 IN (SELECT id FROM o) OR id = 9
--> ok 3
SELECT p FROM s
--> (20; 70; 180) [INT]
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
UPDATE s SET p = IF(id < 3, 1 + (SELECT COALESCE(SUM(p), 0) FROM (SELECT * FROM s) a WHERE s.id > 1), (SELECT SUM(p) FROM (SELECT * FROM s) b))
--> ok 3
SELECT p FROM s
--> (1; 61; 92) [INT]
CREATE TABLE edges (id INT PRIMARY KEY, target INT)
--> ok 0
INSERT INTO edges VALUES (2, 1), (3, 1)
--> ok 2
REPLACE INTO s VALUES (1, 10), (2, 20), (3, 30)
--> ok 6
UPDATE s SET p = 100 + COALESCE((SELECT z.p FROM edges JOIN (SELECT DISTINCT id, p FROM s) z ON z.id = edges.target WHERE edges.id = s.id), 0)
--> ok 3
SELECT p FROM s
--> (100; 200; 200) [INT]
UPDATE s SET p = 7 + COALESCE((SELECT z.p FROM edges LEFT JOIN (SELECT DISTINCT id, p FROM s) z ON z.id = edges.id - 1 WHERE edges.id = s.id), 0) + IF(id > 2, (SELECT SUM(p) FROM (SELECT DISTINCT p FROM s) y), 0)
--> ok 3
SELECT p FROM s
--> (7; 14; 428) [INT]
