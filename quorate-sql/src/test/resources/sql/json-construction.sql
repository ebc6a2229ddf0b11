CREATE TABLE c (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL, tier ENUM('z','y','x'))
--> ok 0
CREATE TABLE o (id INT PRIMARY KEY, c INT, total DECIMAL(6,2), placed DATE, KEY (c))
--> ok 0
INSERT INTO c VALUES (1, 'ann', 'x'), (2, 'Bob', 'z'), (3, 'cy', NULL)
--> ok 3
INSERT INTO o VALUES (10, 1, 2.00, '2024-01-01'), (11, 1, 7.50, '2024-01-03'), (12, 2, 2.00, NULL), (13, NULL, 4.00, '2024-01-02'), (14, 1, NULL, NULL)
--> ok 5
SELECT JSON_ARRAY(), JSON_OBJECT(), JSON_ARRAY(1, -2, 1.50, 1e0, 1e30, 'a"\n', '[1]', NULL, TRUE, 1 < 0, NOT 1, 18446744073709551615, CAST('{"a":1}' AS JSON))
--> ([]|{}|[1, -2, 1.50, 1.0, 1e30, "a\"\n", "[1]", null, true, false, false, 18446744073709551615, {"a": 1}]) [JSON, JSON, JSON]
SELECT JSON_OBJECT('bb', 1, 'c', 2, 'a', 3, 'c', 4, 5, 6, 'é', JSON_ARRAY(JSON_OBJECT()))
--> ({"5": 6, "a": 3, "c": 4, "bb": 1, "é": [{}]}) [JSON]
SELECT JSON_OBJECT('total', total, 'placed', placed, 'third', total / 3) FROM o ORDER BY id
--> ({"third": 0.666666666, "total": 2.00, "placed": "2024-01-01"}; {"third": 2.500000000, "total": 7.50, "placed": "2024-01-03"}; {"third": 0.666666666, "total": 2.00, "placed": null}; {"third": 1.333333333, "total": 4.00, "placed": "2024-01-02"}; {"third": null, "total": null, "placed": null}) [JSON]
SELECT JSON_ARRAY(TIME '01:02:03', TIMESTAMP '2024-01-02 03:04:05.6', CAST(1.1 AS FLOAT), 0.00, -1.5 * 0)
--> (["01:02:03.000000", "2024-01-02 03:04:05.600000", 1.100000023841858, 0.00, 0]) [JSON]
SELECT JSON_ARRAY(tier, name, EXISTS (SELECT 1), id IN (SELECT 1), IF(id = 1, TRUE, FALSE), COALESCE(id > 1, 0), id IS NULL, id > ALL (SELECT 1)) FROM c ORDER BY id
--> (["x", "ann", true, true, 1, 0, false, false]; ["z", "Bob", true, false, 0, 1, false, true]; [null, "cy", true, false, 0, 1, false, true]) [JSON]
SELECT JSON_OBJECT('a')
--> error 1582
SELECT JSON_OBJECT(NULL, 1)
--> error 3158
SELECT JSON_TYPE(JSON_EXTRACT(JSON_ARRAY(1, 'a'), '$[1]')), JSON_ARRAY(1) = JSON_ARRAY(1e0), JSON_LENGTH(JSON_OBJECT('a', 1))
--> (STRING|1|1) [TEXT, INT, INT]
SELECT JSON_TYPE(JSON_EXTRACT(JSON_ARRAY(1.5), '$[0]'))
--> error 1235
SELECT JSON_ARRAY(x'61')
--> error 1235
SELECT c, JSON_ARRAYAGG(total), JSON_OBJECTAGG(id, placed) FROM o GROUP BY c ORDER BY c
--> (NULL|[4.00]|{"13": "2024-01-02"}; 1|[2.00, 7.50, null]|{"10": "2024-01-01", "11": "2024-01-03", "14": null}; 2|[2.00]|{"12": null}) [INT, JSON, JSON]
SELECT JSON_ARRAYAGG(id), JSON_OBJECTAGG(id, id), COALESCE(JSON_ARRAYAGG(id), JSON_ARRAY()) FROM o WHERE id = 0
--> (NULL|NULL|[]) [JSON, JSON, JSON]
SELECT JSON_OBJECTAGG('k', id) FROM c
--> ({"k": 3}) [JSON]
SELECT JSON_OBJECTAGG(c, id) FROM o
--> error 3158
SELECT JSON_ARRAYAGG(DISTINCT id) FROM o
--> error 1064
SELECT name, l.orders FROM c LEFT JOIN LATERAL (SELECT COALESCE(JSON_ARRAYAGG(JSON_ARRAY(id, total)), JSON_ARRAY()) orders FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY id) FROM o WHERE o.c = c.id) x) l ON TRUE ORDER BY c.id
--> (ann|[[10, 2.00], [11, 7.50], [14, null]]; Bob|[[12, 2.00]]; cy|[]) [TEXT, JSON]
SELECT JSON_OBJECT('id', id, 'orders', (SELECT JSON_ARRAYAGG(o.id) FROM o WHERE o.c = c.id)) FROM c ORDER BY id
--> ({"id": 1, "orders": [10, 11, 14]}; {"id": 2, "orders": [12]}; {"id": 3, "orders": null}) [JSON]
SELECT JSON_SET('{"a": 1, "b": [2]}', '$.a', 'x', '$.c', NULL, '$.b[5]', 3, '$.d.e', 4, '$.a[1]', TRUE)
--> ({"a": ["x", true], "b": [2, 3], "c": null}) [JSON]
SELECT JSON_INSERT('{"a": 1}', '$.a', 2, '$."b c"', 3, '$', 4), JSON_REPLACE('{"a": 1}', '$.a', 2, '$.b', 3), JSON_SET('1', '$', 2), JSON_SET('1', '$[0]', 2)
--> ({"a": 1, "b c": 3}|{"a": 2}|2|2) [JSON, JSON, JSON, JSON]
SELECT JSON_REMOVE('{"a": [1, 2, 3], "b": 1}', '$.a[0]', '$.a[last]', '$.b', '$.c', '$[0]')
--> ({"a": [2]}) [JSON]
SELECT JSON_SET(NULL, '$.a', 1), JSON_SET('{}', NULL, 1), JSON_REMOVE('{}', NULL)
--> (NULL|NULL|NULL) [JSON, JSON, JSON]
SELECT JSON_SET('{}', '$.a')
--> error 1582
SELECT JSON_SET('{}', '$.a', 1, '$.b')
--> error 1582
SELECT JSON_SET('{', '$.a', 1)
--> error 3141
SELECT JSON_SET(1, '$.a', 1)
--> error 3146
SELECT JSON_SET('{}', '$.*', 1)
--> error 3149
SELECT JSON_SET('{}', 'a', 1)
--> error 3143
SELECT JSON_REMOVE('{}', '$')
--> error 3153
SELECT JSON_DEPTH(JSON_ARRAY(CAST(CONCAT(REPEAT('[', 99), REPEAT(']', 99)) AS JSON)))
--> (100) [INT]
CREATE TABLE j (id INT PRIMARY KEY, doc JSON, text VARCHAR(50))
--> ok 0
INSERT INTO j VALUES (1, JSON_OBJECT('n', 1, 'tags', JSON_ARRAY('a')), JSON_ARRAY(1, 'b')), (2, NULL, NULL)
--> ok 2
UPDATE j SET doc = JSON_SET(doc, '$.n', doc->'$.n' + 1, '$.ok', TRUE, '$.price', CAST(1.50 AS DOUBLE))
--> ok 1
UPDATE j SET doc = JSON_SET(doc, '$.ok', TRUE)
--> ok 0
SELECT * FROM j ORDER BY id
--> (1|{"n": 2.0, "ok": true, "tags": ["a"], "price": 1.5}|[1, "b"]; 2|NULL|NULL) [INT, JSON, TEXT]
UPDATE j SET doc = JSON_ARRAY(CAST(CONCAT(REPEAT('[', 100), REPEAT(']', 100)) AS JSON))
--> error 3157
UPDATE j SET doc = JSON_SET(doc, '$.price', 1.50)
--> error 1235
CREATE TABLE g (a INT, b JSON AS (JSON_ARRAY(a)))
--> error 1235
SELECT JSON_REMOVE('{"a": 1, "b": [2, 3]}', '$.a[0]', '$.b[0][last]', '$[0][0]')
--> ({"b": [3]}) [JSON]
SELECT JSON_ARRAYAGG(id > 1) FROM c
--> error 1235
SELECT CAST(JSON_EXTRACT(JSON_ARRAY(2.50), '$[0]') AS SIGNED)
--> error 1235
SELECT JSON_VALUE(JSON_ARRAY(2.50), '$[0]' RETURNING SIGNED)
--> error 1235
SELECT JSON_ARRAY(TIME '100:00:01')
--> error 1235
SELECT CAST(JSON_ARRAY(2.50) AS CHAR), CAST(JSON_ARRAY(2.50) AS JSON), JSON_ARRAY(TIME '-23:59:59')
--> ([2.50]|[2.50]|["-23:59:59.000000"]) [TEXT, JSON, JSON]
SELECT JSON_ARRAY(placed) FROM o WHERE id = 10 UNION SELECT JSON_ARRAY('2024-01-01')
--> error 1235
SELECT DISTINCT IF(id = 10, JSON_ARRAY(placed), JSON_ARRAY('2024-01-01')) FROM o
--> error 1235
SELECT JSON_EXTRACT(JSON_ARRAY(placed), '$[0]') + 0 FROM o
--> error 1235
SELECT JSON_ARRAY(id > 1, ROW_NUMBER() OVER (ORDER BY id)) FROM c
--> error 1235
SELECT JSON_OBJECT('a', c > 1, 'n', COUNT(*)) FROM o GROUP BY c
--> error 1235
SELECT JSON_ARRAY(TRUE, COUNT(*) > 1, JSON_ARRAY(MAX(id) > 20)) FROM o
--> ([true, true, [false]]) [JSON]
