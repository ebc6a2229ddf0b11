CREATE TABLE t (id INT PRIMARY KEY, a INT, v INT AS (a * 2), s VARCHAR(5) COLLATE utf8mb4_bin GENERATED ALWAYS AS (CONCAT(v, 'x')) STORED NOT NULL UNIQUE COMMENT 'c', n INT, KEY (v))
--> ok 0
SHOW CREATE TABLE t
--> (t|CREATE TABLE `t` (\n  `id` int NOT NULL,\n  `a` int DEFAULT NULL,\n  `v` int GENERATED ALWAYS AS ((`a` * 2)) VIRTUAL,\n  `s` varchar(5) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin GENERATED ALWAYS AS (concat(`v`,_utf8mb4'x')) STORED NOT NULL COMMENT 'c',\n  `n` int DEFAULT NULL,\n  PRIMARY KEY (`id`),\n  UNIQUE KEY `s` (`s`),\n  KEY `v` (`v`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
SELECT column_name, column_default, extra, generation_expression FROM information_schema.columns WHERE table_schema = 'test' ORDER BY ordinal_position
--> (id|NULL||; a|NULL||; v|NULL|VIRTUAL GENERATED|(`a` * 2); s|NULL|STORED GENERATED|concat(`v`,_utf8mb4\'x\'); n|NULL||) [TEXT, TEXT, TEXT, TEXT]
INSERT INTO t VALUES (1, 1, 2, DEFAULT, 0)
--> error 3105
INSERT IGNORE INTO t VALUES (1, 1, NULL, DEFAULT, 0)
--> error 3105
INSERT INTO t VALUES (1, 1, DEFAULT, DEFAULT, 0), (2, 2, 4, '4x', 0)
--> error 3105
INSERT INTO t VALUES (1, 1, DEFAULT, DEFAULT, 0)
--> ok 1
INSERT INTO t (id, a) VALUES (2, 1)
--> error 1062
INSERT INTO t (id, a) VALUES (2, NULL)
--> error 1048
INSERT INTO t (id, a) VALUES (2, 100000)
--> error 1406
INSERT INTO t (id, a) VALUES (2, 2), (3, 3)
--> ok 2
INSERT INTO t (id, a) SELECT id + 3, v + 9 FROM t
--> ok 3
INSERT INTO t (id, v) SELECT 9, 1 FROM DUAL WHERE 0
--> error 3105
INSERT INTO t (a, id) VALUES (7, v)
--> error 1048
UPDATE t SET v = DEFAULT
--> ok 0
UPDATE t SET v = 1 WHERE 0
--> error 3105
UPDATE t SET a = 5, id = v + 100 WHERE id = 1
--> ok 1
UPDATE t SET a = 3 WHERE id = 2
--> error 1062
UPDATE t SET n = DEFAULT(v)
--> error 1364
INSERT INTO t (id, a) VALUES (102, 8) ON DUPLICATE KEY UPDATE a = VALUES(v)
--> ok 2
INSERT INTO t (id, a) VALUES (102, 8) ON DUPLICATE KEY UPDATE v = VALUES(v)
--> error 3105
REPLACE INTO t (id, a) VALUES (7, 3)
--> ok 2
SELECT * FROM t ORDER BY id
--> (2|2|4|4x|NULL; 4|11|22|22x|NULL; 5|13|26|26x|NULL; 6|15|30|30x|NULL; 7|3|6|6x|NULL; 102|16|32|32x|0) [INT, INT, INT, TEXT, INT]
SELECT id FROM t FORCE INDEX (v) WHERE v BETWEEN 5 AND 26 ORDER BY v
--> (7; 4; 5) [INT]
SELECT a, s, COUNT(*) FROM t GROUP BY a ORDER BY a
--> (2|4x|1; 3|6x|1; 11|22x|1; 13|26x|1; 15|30x|1; 16|32x|1) [INT, TEXT, INT]
DELETE FROM t WHERE s = '32x'
--> ok 1
INSERT IGNORE INTO t (id, a) VALUES (8, NULL), (9, 2000000000)
--> ok 2
SELECT * FROM t WHERE id > 7
--> (8|NULL|NULL||NULL; 9|2000000000|2147483647|21474|NULL) [INT, INT, INT, TEXT, INT]
CREATE TABLE u LIKE t
--> ok 0
INSERT INTO u (id, a) VALUES (1, 21)
--> ok 1
SELECT * FROM u
--> (1|21|42|42x|NULL) [INT, INT, INT, TEXT, INT]
CREATE TABLE k (total DECIMAL(8,2) AS (price * quantity / 3) STORED PRIMARY KEY, price DECIMAL(6,2), quantity INT DEFAULT 2, changed DATETIME DEFAULT '2000-01-01' ON UPDATE CURRENT_TIMESTAMP, changed_day DATE AS (DATE(changed)), deleted TIMESTAMP NULL, active BOOL AS (IF(deleted IS NULL, TRUE, NULL)))
--> ok 0
INSERT INTO k (price) VALUES (10)
--> ok 1
UPDATE k SET quantity = 4
--> ok 1
SELECT total, changed_day = DATE(changed), changed_day > '2001-01-01', active FROM k
--> (13.33|1|1|1) [DECIMAL, INT, INT, INT]
CREATE TABLE f (id INT PRIMARY KEY, a INT, s VARCHAR(20), d DATE, j JSON, c1 TEXT AS (CONCAT_WS('-', a + 1 - a * 2 DIV 3 MOD 4, -a, ~a & 1 | 2 ^ 3 << 1 >> 2, CEIL(a), ROUND(a), .5)), c2 TEXT AS (CONCAT(CASE WHEN a THEN 1 END, CASE a WHEN 7 THEN 2 ELSE NULL END, CAST(a AS UNSIGNED), CAST(a AS DECIMAL), CAST(a AS CHAR(5)), CAST(d AS DATETIME(3)))), c3 TEXT AS (CONCAT(UCASE(s), MID(s, 2, 2), TRIM(s), TRIM(LEADING ' ' FROM s), SHA1(s), OCTET_LENGTH(s), s COLLATE utf8mb4_bin, '\n\'')), c4 TEXT AS (CONCAT_WS(' ', DAY(d), WEEK(d), WEEKOFYEAR(d), DATEDIFF(d, DATE '2020-01-01'), d + INTERVAL a DAY, EXTRACT(MONTH FROM d), TIMESTAMPDIFF(DAY, d, TIMESTAMP '2021-01-01 00:00:00.5'))), c5 INT AS (INSTR(s, 'b')), c6 VARBINARY(9) AS (BINARY s), c7 VARCHAR(9) AS (j->>'$.name'), c8 INT AS (j->'$.count'), c9 DECIMAL(5,2) AS (JSON_VALUE(j, '$.price' RETURNING DECIMAL(5,1))), c10 TEXT AS (JSON_VALUE(j, '$.name')), c11 INT AS (JSON_LENGTH(j, '$.tags')), c12 JSON AS (j->'$.tags'), c13 DATE AS (j->'$.day'))
--> ok 0
SHOW CREATE TABLE f
--> (f|CREATE TABLE `f` (\n  `id` int NOT NULL,\n  `a` int DEFAULT NULL,\n  `s` varchar(20) DEFAULT NULL,\n  `d` date DEFAULT NULL,\n  `j` json DEFAULT NULL,\n  `c1` text GENERATED ALWAYS AS (concat_ws(_utf8mb4'-',((`a` + 1) - (((`a` * 2) DIV 3) % 4)),-(`a`),((~(`a`) & 1) | (((2 ^ 3) << 1) >> 2)),ceiling(`a`),round(`a`,0),0.5)) VIRTUAL,\n  `c2` text GENERATED ALWAYS AS (concat((case when `a` then 1 end),(case `a` when 7 then 2 else NULL end),cast(`a` as unsigned),cast(`a` as decimal(10,0)),cast(`a` as char(5) charset utf8mb4),cast(`d` as datetime(3)))) VIRTUAL,\n  `c3` text GENERATED ALWAYS AS (concat(upper(`s`),substr(`s`,2,2),trim(`s`),trim(leading _utf8mb4' ' from `s`),sha(`s`),length(`s`),(`s` collate utf8mb4_bin),_utf8mb4'\n\'')) VIRTUAL,\n  `c4` text GENERATED ALWAYS AS (concat_ws(_utf8mb4' ',dayofmonth(`d`),week(`d`,0),week(`d`,3),(to_days(`d`) - to_days(DATE'2020-01-01')),(`d` + interval `a` day),extract(month from `d`),timestampdiff(DAY,`d`,TIMESTAMP'2021-01-01 00:00:00.5'))) VIRTUAL,\n  `c5` int GENERATED ALWAYS AS (locate(_utf8mb4'b',`s`)) VIRTUAL,\n  `c6` varbinary(9) GENERATED ALWAYS AS (cast(`s` as char charset binary)) VIRTUAL,\n  `c7` varchar(9) GENERATED ALWAYS AS (json_unquote(json_extract(`j`,_utf8mb4'$.name'))) VIRTUAL,\n  `c8` int GENERATED ALWAYS AS (json_extract(`j`,_utf8mb4'$.count')) VIRTUAL,\n  `c9` decimal(5,2) GENERATED ALWAYS AS (json_value(`j`, _utf8mb4'$.price' returning decimal(5, 1))) VIRTUAL,\n  `c10` text GENERATED ALWAYS AS (json_value(`j`, _utf8mb4'$.name' returning char(512))) VIRTUAL,\n  `c11` int GENERATED ALWAYS AS (json_length(json_extract(`j`,_utf8mb4'$.tags'))) VIRTUAL,\n  `c12` json GENERATED ALWAYS AS (json_extract(`j`,_utf8mb4'$.tags')) VIRTUAL,\n  `c13` date GENERATED ALWAYS AS (json_extract(`j`,_utf8mb4'$.day')) VIRTUAL,\n  PRIMARY KEY (`id`)\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
INSERT INTO f (id, a, s, d, j) VALUES (1, 7, ' abc ', '2020-03-04', '{"name": "Oak", "count": "12", "price": 9.96, "tags": [1, 2], "day": "2020-05-06"}'), (2, NULL, NULL, NULL, '{"name": null}')
--> ok 2
SELECT * FROM f
--> (1|7| abc |2020-03-04|{"day": "2020-05-06", "name": "Oak", "tags": [1, 2], "count": "12", "price": 9.96}|8--7-0-7-7-0.5|127772020-03-04 00:00:00.000| ABC ababcabc 394d62b149f8a0aef1ca9a65d09f8df5e9d9d0c75 abc \n'|4 9 10 63 2020-03-11 3 303|3| abc |Oak|12|9.96|Oak|2|[1, 2]|2020-05-06; 2|NULL|NULL|NULL|{"name": null}|0.5|NULL|NULL||NULL|NULL|null|NULL|NULL|NULL|NULL|NULL|NULL) [INT, INT, TEXT, DATE, JSON, TEXT, TEXT, TEXT, TEXT, INT, BINARY, TEXT, INT, DECIMAL, TEXT, INT, JSON, DATE]
UPDATE f SET j = '{"count": null}'
--> error 3156
CREATE TABLE x (id INT AS (1) PRIMARY KEY)
--> error 3106
CREATE TABLE x (id INT PRIMARY KEY AUTO_INCREMENT, a INT AS (id))
--> error 3109
CREATE TABLE x (id INT PRIMARY KEY, a INT AS (id) DEFAULT 1)
--> error 1221
CREATE TABLE x (id INT PRIMARY KEY, a INT AS (id) AUTO_INCREMENT)
--> error 1221
CREATE TABLE x (id INT PRIMARY KEY, a INT NOT NULL AS (id))
--> error 1064
CREATE TABLE x (id INT PRIMARY KEY, a INT AS (b), b INT AS (id))
--> error 3107
CREATE TABLE x (id INT PRIMARY KEY, a INT AS (a))
--> error 3107
CREATE TABLE x (id INT PRIMARY KEY, a INT AS (missing))
--> error 1054
CREATE TABLE x (id INT PRIMARY KEY, a INT AS (RAND()))
--> error 3763
CREATE TABLE x (id INT PRIMARY KEY, a INT AS (@@sql_mode))
--> error 3772
CREATE TABLE x (id INT PRIMARY KEY, a INT AS ((SELECT 1)))
--> error 3102
CREATE TABLE x (id INT PRIMARY KEY, created TIMESTAMP, a DATE AS (DATE(created)))
--> error 1235
CREATE TABLE x (id INT PRIMARY KEY, created DATETIME, a TIMESTAMP AS (created))
--> error 1235
CREATE TABLE x (id INT PRIMARY KEY, opens TIME, a DATETIME AS (opens))
--> error 1235
CREATE TABLE x (id INT PRIMARY KEY, a DATETIME AS (FROM_UNIXTIME(id)))
--> error 1235
CREATE TABLE zoned (a TEXT, b BLOB, c TEXT, d TEXT, e TEXT, assigned DATETIME AS (a), day INT AS (DAY(b)) STORED, CHECK (DAY(c) = 1), clock TIME AS (d), unconverted DATETIME AS (LEFT(e, 19)))
--> ok 0
INSERT INTO zoned (a) VALUES ('2020-01-01 23:00:00+02:00')
--> error 1235
INSERT INTO zoned (b) VALUES ('2020-01-01 23:00:00+02:00')
--> error 1235
INSERT INTO zoned (c) VALUES ('2020-01-01 23:00:00+02:00')
--> error 1235
INSERT INTO zoned (d) VALUES ('2020-01-01 23:00:00+02:00')
--> error 1235
INSERT INTO zoned (e) VALUES ('2020-01-01 23:00:00+02:00')
--> ok 1
SELECT unconverted FROM zoned
--> (2020-01-01 23:00:00) [DATETIME]
SELECT TIMEDIFF(e, '2020-01-01 00:00:00') FROM zoned
--> error 1235
