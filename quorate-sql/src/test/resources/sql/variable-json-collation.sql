SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci
--> ok 0
CREATE TABLE u (id INT PRIMARY KEY, j JSON, s VARCHAR(9), l VARCHAR(9) CHARSET latin1, KEY (s))
--> ok 0
INSERT INTO u VALUES (1, '{"k": "abc"}', 'abc', 'abc'), (2, '{"k": "ABC"}', 'ABC', 'ABC')
--> ok 2
SET @document = '{"k": "abc"}', @fallback = 'none'
--> ok 0
SET @key = JSON_UNQUOTE(JSON_EXTRACT(@document, '$.k')), @json = JSON_EXTRACT(@document, '$.k')
--> ok 0
SET @copy = @key, @value = CONCAT(JSON_VALUE(@document, '$.k'), '')
--> ok 0
SELECT j->>'$.k' IN (@key, @fallback), j->>'$.k' = COALESCE(@key, @fallback) FROM u WHERE id = 2
--> (0|0) [INT, INT]
SELECT s = @key, l = @key, s = @copy, s = @value, s LIKE @key, @json = '"ABC"', @json = '"abc"' FROM u WHERE id = 2
--> (0|0|0|0|0|0|1) [INT, INT, INT, INT, INT, INT, INT]
DELETE FROM u WHERE s = @key
--> ok 1
SET NAMES utf8mb4 COLLATE utf8mb4_bin
--> ok 0
SET @key = JSON_UNQUOTE(JSON_EXTRACT(@document, '$.k'))
--> ok 0
SELECT s = @key FROM u
--> (0) [INT]
