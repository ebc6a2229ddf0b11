CREATE TABLE t (id INT PRIMARY KEY, j JSON, n INT, d DATE)
--> ok 0
INSERT INTO t (id, j) VALUES (1, 'null'), (2, 'true'), (3, '-3'), (4, '2.5'), (5, '"12"'), (6, '"a\\"é\\n"'), (7, '[1, [2, {}], "x]"]'), (8, '{"a": {"b": 1, "a": {"b": []}}, "b": 2, "c, d": "e: f"}'), (9, NULL), (10, '4294967296')
--> ok 10
SELECT JSON_TYPE(j), JSON_LENGTH(j), JSON_DEPTH(j), JSON_KEYS(j), JSON_UNQUOTE(j), JSON_VALID(j) FROM t
--> (NULL|1|1|NULL|null|1; BOOLEAN|1|1|NULL|true|1; INTEGER|1|1|NULL|-3|1; DOUBLE|1|1|NULL|2.5|1; STRING|1|1|NULL|12|1; STRING|1|1|NULL|a"é\n|1; ARRAY|3|3|NULL|[1, [2, {}], "x]"]|1; OBJECT|3|4|["a", "b", "c, d"]|{"a": {"a": {"b": []}, "b": 1}, "b": 2, "c, d": "e: f"}|1; NULL|NULL|NULL|NULL|NULL|NULL; UNSIGNED INTEGER|1|1|NULL|4294967296|1) [TEXT, INT, INT, JSON, TEXT, INT]
SELECT j->'$[0]', j->'$[last]', j->>'$[2]', j->'$[*]', j->'$[1 to 9]', j->'$[last - 5]' FROM t
--> (null|null|NULL|NULL|NULL|NULL; true|true|NULL|NULL|NULL|NULL; -3|-3|NULL|NULL|NULL|NULL; 2.5|2.5|NULL|NULL|NULL|NULL; "12"|"12"|NULL|NULL|NULL|NULL; "a\"é\n"|"a\"é\n"|NULL|NULL|NULL|NULL; 1|"x]"|x]|[1, [2, {}], "x]"]|[[2, {}], "x]"]|NULL; {"a": {"a": {"b": []}, "b": 1}, "b": 2, "c, d": "e: f"}|{"a": {"a": {"b": []}, "b": 1}, "b": 2, "c, d": "e: f"}|NULL|NULL|NULL|NULL; NULL|NULL|NULL|NULL|NULL|NULL; 4294967296|4294967296|NULL|NULL|NULL|NULL) [JSON, JSON, TEXT, JSON, JSON, JSON]
SELECT j->'$.a.b', j->>' $ . "c, d" ', j->'$.*', j->'$**.b', j->'$**.a**.b', JSON_EXTRACT(j, '$.b', '$.x', '$.b'), JSON_KEYS(j, '$.a'), JSON_LENGTH(j, '$.a') FROM t WHERE j->>'$.b' = '2'
--> (1|e: f|[{"a": {"b": []}, "b": 1}, 2, "e: f"]|[2, 1, []]|[1, []]|[2, 2]|["a", "b"]|2) [JSON, TEXT, JSON, JSON, JSON, JSON, JSON, INT]
SELECT j = -3, j = TRUE, j > 2.4e0, j = '12', j < 'b', j <=> NULL, j IN (2.50, '12'), j >= CAST('[1, [2]]' AS JSON) FROM t
--> (0|0|0|0|1|0|0|0; 0|1|1|0|0|0|0|1; 1|0|0|0|1|0|0|0; 0|0|1|0|1|0|1|0; 0|0|1|1|1|0|1|0; 0|0|1|0|1|0|0|0; 0|0|1|0|0|0|0|1; 0|0|1|0|0|0|0|0; NULL|NULL|NULL|NULL|NULL|1|NULL|NULL; 0|0|1|0|1|0|0|0) [INT, INT, INT, INT, INT, INT, INT, INT]
SELECT id FROM t WHERE t.j->'$.b' = 2 OR j = JSON_EXTRACT('"12"', '$')
--> (5; 8) [INT]
SELECT j + 1, CAST(j AS SIGNED), CAST(j AS DECIMAL(12,1)) FROM t
--> (1|0|0.0; 2|1|1.0; -2|-3|-3.0; 3.5|2|2.5; 13|12|12.0; 1|0|0.0; 1|0|0.0; 1|0|0.0; NULL|NULL|NULL; 4294967297|4294967296|4294967296.0) [DOUBLE, INT, DECIMAL]
SELECT JSON_VALUE(j, '$'), JSON_VALUE(j, '$' RETURNING CHAR(2)), JSON_VALUE(j, '$' RETURNING UNSIGNED), JSON_VALUE(j, '$' RETURNING DECIMAL(3,0) NULL ON EMPTY NULL ON ERROR), JSON_VALUE(j, '$[*]') FROM t
--> (NULL|NULL|NULL|NULL|NULL; true|NULL|1|1|NULL; -3|-3|NULL|-3|NULL; 2.5|NULL|2|3|NULL; 12|12|12|12|NULL; a"é\n|NULL|NULL|NULL|NULL; [1, [2, {}], "x]"]|NULL|NULL|NULL|NULL; {"a": {"a": {"b": []}, "b": 1}, "b": 2, "c, d": "e: f"}|NULL|NULL|NULL|NULL; NULL|NULL|NULL|NULL|NULL; 4294967296|NULL|4294967296|NULL|NULL) [TEXT, TEXT, INT, DECIMAL, TEXT]
SELECT id FROM t WHERE JSON_VALUE(j, '$.b' RETURNING SIGNED) = 2
--> (8) [INT]
SELECT JSON_VALUE('"2020-01-02"', '$' RETURNING DATE), JSON_VALUE('"2020-01-02"', '$' RETURNING DATETIME), JSON_VALUE('{', '$'), CAST(JSON_EXTRACT('"2020-01-02 03:04:05"', '$') AS DATETIME)
--> (2020-01-02|NULL|NULL|2020-01-02 03:04:05) [DATE, DATETIME, TEXT, DATETIME]
SELECT JSON_CONTAINS(j, '2'), JSON_CONTAINS(j, '[[2], 1.0]'), JSON_CONTAINS(j, '{"b": 1}', '$.a'), JSON_CONTAINS_PATH(j, 'one', '$.x', '$.b'), JSON_CONTAINS_PATH(j, 'ALL', '$.x', '$.b') FROM t
--> (0|0|NULL|0|0; 0|0|NULL|0|0; 0|0|NULL|0|0; 0|0|NULL|0|0; 0|0|NULL|0|0; 0|0|NULL|0|0; 1|1|NULL|0|0; 0|0|1|1|0; NULL|NULL|NULL|NULL|NULL; 0|0|NULL|0|0) [INT, INT, INT, INT, INT]
SELECT JSON_VALID('{'), JSON_VALID('[]'), JSON_VALID(1), JSON_QUOTE('a"\n'), JSON_UNQUOTE('"\\u00e9"'), JSON_UNQUOTE('"a'), JSON_UNQUOTE('a') = 'A', JSON_EXTRACT(NULL, 'x')
--> (0|1|0|"a\"\n"|é|"a|0|NULL) [INT, INT, INT, TEXT, TEXT, TEXT, INT, JSON]
SELECT JSON_EXTRACT('{', '$')
--> error 3141
SELECT CAST('{' AS JSON)
--> error 3141
SELECT JSON_EXTRACT(1, '$')
--> error 3146
SELECT JSON_EXTRACT(x'31', '$')
--> error 3144
SELECT JSON_EXTRACT('1', '$.a-b')
--> error 3143
SELECT JSON_EXTRACT('1', '$[2 to 1]')
--> error 3143
SELECT JSON_EXTRACT('1', '$**')
--> error 3143
SELECT JSON_KEYS('{}', '$.*')
--> error 3149
SELECT JSON_CONTAINS_PATH('1', 'any', '$')
--> error 3154
SELECT JSON_UNQUOTE(1)
--> error 3064
SELECT JSON_UNQUOTE('"a"b"')
--> error 3141
SELECT j->1 FROM t
--> error 1064
UPDATE t SET n = j WHERE id BETWEEN 2 AND 5
--> ok 4
UPDATE t SET n = j WHERE id = 1
--> error 3156
UPDATE t SET d = j WHERE id = 3
--> error 3156
UPDATE t SET d = JSON_EXTRACT('"2020-01-02"', '$') WHERE id = 3
--> ok 1
SELECT n, d FROM t WHERE id < 6
--> (NULL|NULL; 1|NULL; -3|2020-01-02; 2|NULL; 12|NULL) [INT, DATE]
SELECT id FROM t ORDER BY j
--> error 1235
SELECT id FROM t WHERE j BETWEEN 1 AND 3
--> error 1235
SELECT id FROM t WHERE j->'$.b'
--> error 1235
SELECT YEAR(j) FROM t
--> error 1235
SELECT JSON_VALUE(j, '$.a' DEFAULT 1 ON EMPTY) FROM t
--> error 1235
SELECT COALESCE(j, j) + 1 FROM t
--> error 1235
SELECT JSON_KEYS('{"a": 1}', '$[0]'), JSON_CONTAINS('[[{"a": 1}]]', '{}')
--> (NULL|1) [JSON, INT]
INSERT INTO t (id, n) SELECT 100, COALESCE(j, j) FROM t WHERE id = 5
--> error 1235
INSERT INTO t (id, n) SELECT 100, ANY_VALUE(j) FROM t WHERE id = 5
--> error 1235
