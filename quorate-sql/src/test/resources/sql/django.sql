CREATE TABLE documents (id INT PRIMARY KEY AUTO_INCREMENT, body JSON)
--> ok 0
INSERT INTO documents (body) VALUES ('1'), ('1.0'), ('"1"'), ('"1.0"'), ('"a"'), ('"A"'), ('"a "'), ('[10]'), ('[1e1]'), ('{"a": 1, "b": [2.50]}'), ('{"b": [2.5], "a": 1.0}'), ('{"1": true}'), ('{"1.0": true}'), ('null'), (NULL), (NULL), ('false'), ('0'), ('-0.0'), ('-1'), ('9007199254740993'), ('9007199254740992'), ('9007199254740992.0'), ('[[1], 2]'), ('[[1, 2]]'), ('"\\"1.0"'), ('"\\"1"')
--> ok 27
SELECT DISTINCT body FROM documents
--> (1; "1"; "1.0"; "a"; "A"; "a "; [10]; {"a": 1, "b": [2.5]}; {"1": true}; {"1.0": true}; null; NULL; false; 0; -1; 9007199254740993; 9007199254740992; [[1], 2]; [[1, 2]]; "\"1.0"; "\"1") [JSON]
SELECT DISTINCT a.id, a.body FROM documents a JOIN documents b ON b.id < 3 WHERE a.id BETWEEN 9 AND 11 ORDER BY a.id DESC
--> (11|{"a": 1.0, "b": [2.5]}; 10|{"a": 1, "b": [2.5]}; 9|[10.0]) [INT, JSON]
SELECT DISTINCT body->'$.a' FROM documents
--> (NULL; 1) [JSON]
SELECT COUNT(*) FROM (SELECT body FROM documents UNION SELECT body FROM documents) merged
--> (21) [INT]
SELECT body FROM documents ORDER BY body
--> error 1235
SELECT DISTINCT body FROM documents ORDER BY body
--> error 1235
SELECT REGEXP_LIKE('Abc', '^a', 'c'), REGEXP_LIKE('Abc', '^A', 'c'), REGEXP_LIKE('Ébc' COLLATE utf8mb4_bin, '^é', 'i'), REGEXP_LIKE('Abc', '^a', 'ci'), REGEXP_LIKE('Abc', '^a', 'ic'), REGEXP_LIKE('Abc', '^a', ''), REGEXP_LIKE(NULL, '^a', 'c'), REGEXP_LIKE(_binary'Abc', _binary'^a', 'i')
--> (0|1|1|1|0|1|NULL|1) [INT, INT, INT, INT, INT, INT, INT, INT]
SELECT REGEXP_LIKE('a', 'a', 'm')
--> error 1235
SELECT REGEXP_LIKE('a', 'a', CONCAT('c'))
--> error 1235
CREATE TABLE names (name VARCHAR(10), CHECK (REGEXP_LIKE(name, '^a', 'c')))
--> error 1235
SELECT MAKEDATE(2024, 60), MAKEDATE(69, 1), MAKEDATE(70, 1), MAKEDATE(0, 1), MAKEDATE(100, 1), MAKEDATE(9999, 365), MAKEDATE(2023, 1000), MAKEDATE(2024.5, 2.5)
--> (2024-02-29|2069-01-01|1970-01-01|2000-01-01|0100-01-01|9999-12-31|2025-09-26|2025-01-03) [DATE, DATE, DATE, DATE, DATE, DATE, DATE, DATE]
SELECT MAKEDATE(2024, 0), MAKEDATE(2024, -1), MAKEDATE(9999, 366), MAKEDATE(10000, 1), MAKEDATE(-1, 1), MAKEDATE(NULL, 1), MAKEDATE(2024, 9223372036854775807), MAKEDATE(2024, 18446744073709551615)
--> (NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL) [DATE, DATE, DATE, DATE, DATE, DATE, DATE, DATE]
SELECT MAKEDATE(YEAR('2024-08-15 10:00:00'), 1) + INTERVAL QUARTER('2024-08-15 10:00:00') QUARTER - INTERVAL 1 QUARTER
--> (2024-07-01) [DATE]
SELECT id FROM documents WHERE id BETWEEN 5 AND 7 AND REGEXP_LIKE(body->>'$', '^A', 'c')
--> (6) [INT]
SELECT id FROM documents WHERE id BETWEEN 5 AND 7 AND REGEXP_LIKE(body->>'$', '^A', 'i')
--> (5; 6; 7) [INT]
SELECT id FROM documents WHERE MAKEDATE(2024, id) = '2024-01-03'
--> (3) [INT]
