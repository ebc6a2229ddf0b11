CREATE TABLE t (id INT PRIMARY KEY, a INT CHECK (a > 0), b INT CONSTRAINT zz CHECK (b > 0) NOT ENFORCED NOT NULL, s VARCHAR(9), CONSTRAINT aa CHECK (t.a < b), CHECK (s <> 'it''s \\') ENFORCED, CONSTRAINT Bb CHECK (a < 100), CONSTRAINT CHECK (a <> 7), CONSTRAINT _x CHECK (a <> 8))
--> ok 0
SHOW CREATE TABLE t
--> (t|CREATE TABLE `t` (\n  `id` int NOT NULL,\n  `a` int DEFAULT NULL,\n  `b` int NOT NULL,\n  `s` varchar(9) DEFAULT NULL,\n  PRIMARY KEY (`id`),\n  CONSTRAINT `_x` CHECK ((`a` <> 8)),\n  CONSTRAINT `aa` CHECK ((`a` < `b`)),\n  CONSTRAINT `Bb` CHECK ((`a` < 100)),\n  CONSTRAINT `t_chk_1` CHECK ((`a` > 0)),\n  CONSTRAINT `t_chk_2` CHECK ((`s` <> _utf8mb4'it\'s \\')),\n  CONSTRAINT `t_chk_3` CHECK ((`a` <> 7)),\n  CONSTRAINT `zz` CHECK ((`b` > 0)) /*!80016 NOT ENFORCED */\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
SELECT constraint_name, check_clause FROM information_schema.check_constraints WHERE constraint_schema = 'test' ORDER BY BINARY constraint_name
--> (Bb|(`a` < 100); _x|(`a` <> 8); aa|(`a` < `b`); t_chk_1|(`a` > 0); t_chk_2|(`s` <> _utf8mb4\'it\\\'s \\\\\'); t_chk_3|(`a` <> 7); zz|(`b` > 0)) [TEXT, TEXT]
SELECT constraint_name, constraint_type, enforced FROM information_schema.table_constraints WHERE table_schema = 'test' ORDER BY BINARY constraint_name
--> (Bb|CHECK|YES; PRIMARY|PRIMARY KEY|YES; _x|CHECK|YES; aa|CHECK|YES; t_chk_1|CHECK|YES; t_chk_2|CHECK|YES; t_chk_3|CHECK|YES; zz|CHECK|NO) [TEXT, TEXT, TEXT]
INSERT INTO t VALUES (1, NULL, -5, NULL)
--> ok 1
INSERT INTO t VALUES (2, 1, 2, ''), (3, 5, 5, '')
--> error 3819
INSERT INTO t VALUES (2, 1, 2, 'IT''S \\')
--> error 3819
INSERT IGNORE INTO t VALUES (2, 1, 2, ''), (3, 7, 9, ''), (4, 2, 9, '')
--> ok 2
SHOW WARNINGS
--> (Warning|3819|Check constraint 't_chk_3' is violated.) [TEXT, INT, TEXT]
UPDATE t SET a = a + 1
--> error 3819
UPDATE IGNORE t SET a = a + 1
--> ok 1
SHOW WARNINGS
--> (Warning|3819|Check constraint 'aa' is violated.) [TEXT, INT, TEXT]
INSERT INTO t VALUES (2, -1, 2, '') ON DUPLICATE KEY UPDATE s = 'x'
--> error 3819
INSERT INTO t VALUES (2, 1, 2, '') ON DUPLICATE KEY UPDATE a = -1
--> error 3819
INSERT IGNORE INTO t VALUES (2, 1, 2, '') ON DUPLICATE KEY UPDATE a = -1
--> ok 0
REPLACE INTO t VALUES (2, -1, 2, '')
--> error 3819
INSERT INTO t SELECT id + 10, a + 4, b + 4, s FROM t
--> error 3819
INSERT IGNORE INTO t SELECT id + 10, a + 4, b + 4, s FROM t
--> ok 2
SELECT * FROM t
--> (1|NULL|-5|NULL; 2|1|2|; 4|3|9|; 11|NULL|-1|NULL; 12|5|6|) [INT, INT, INT, TEXT]
CREATE TABLE u LIKE t
--> ok 0
SHOW CREATE TABLE u
--> (u|CREATE TABLE `u` (\n  `id` int NOT NULL,\n  `a` int DEFAULT NULL,\n  `b` int NOT NULL,\n  `s` varchar(9) DEFAULT NULL,\n  PRIMARY KEY (`id`),\n  CONSTRAINT `u_chk_1` CHECK ((`a` <> 8)),\n  CONSTRAINT `u_chk_2` CHECK ((`a` < `b`)),\n  CONSTRAINT `u_chk_3` CHECK ((`a` < 100)),\n  CONSTRAINT `u_chk_4` CHECK ((`a` > 0)),\n  CONSTRAINT `u_chk_5` CHECK ((`s` <> _utf8mb4'it\'s \\')),\n  CONSTRAINT `u_chk_6` CHECK ((`a` <> 7)),\n  CONSTRAINT `u_chk_7` CHECK ((`b` > 0)) /*!80016 NOT ENFORCED */\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
RENAME TABLE t TO v, u TO t
--> ok 0
SHOW CREATE TABLE v
--> (v|CREATE TABLE `v` (\n  `id` int NOT NULL,\n  `a` int DEFAULT NULL,\n  `b` int NOT NULL,\n  `s` varchar(9) DEFAULT NULL,\n  PRIMARY KEY (`id`),\n  CONSTRAINT `_x` CHECK ((`a` <> 8)),\n  CONSTRAINT `aa` CHECK ((`a` < `b`)),\n  CONSTRAINT `Bb` CHECK ((`a` < 100)),\n  CONSTRAINT `v_chk_1` CHECK ((`a` > 0)),\n  CONSTRAINT `v_chk_2` CHECK ((`s` <> _utf8mb4'it\'s \\')),\n  CONSTRAINT `v_chk_3` CHECK ((`a` <> 7)),\n  CONSTRAINT `zz` CHECK ((`b` > 0)) /*!80016 NOT ENFORCED */\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
TRUNCATE TABLE v
--> ok 0
INSERT INTO v VALUES (1, 0, 1, '')
--> error 3819
CREATE TABLE x (id INT PRIMARY KEY, CONSTRAINT bb CHECK (id > 0))
--> error 3822
CREATE TABLE x (id INT PRIMARY KEY, CONSTRAINT x_chk_1 CHECK (id > 0), CHECK (id > 1))
--> error 3822
CREATE TABLE x (id INT PRIMARY KEY AUTO_INCREMENT, CHECK (id > 0))
--> error 3818
CREATE TABLE x (id INT PRIMARY KEY, a INT CHECK (id > 0))
--> error 3813
CREATE TABLE x (id INT PRIMARY KEY, CHECK (missing > 0))
--> error 3820
CREATE TABLE x (id INT PRIMARY KEY, CHECK (id + 1))
--> error 3812
CREATE TABLE x (id INT PRIMARY KEY, CHECK (id < NOW()))
--> error 3814
CREATE TABLE x (id INT PRIMARY KEY, CHECK (id < @limit))
--> error 3816
CREATE TABLE x (id INT PRIMARY KEY, CHECK (id IN (SELECT 1)))
--> error 3815
CREATE TABLE x (id INT PRIMARY KEY, CHECK (SUM(id) > 0))
--> error 1111
CREATE TABLE x (id INT PRIMARY KEY, CHECK (DATEDIFF(id) > 0))
--> error 1582
CREATE TABLE x (id INT PRIMARY KEY, CONSTRAINT w_chk_1 CHECK (id > 0))
--> ok 0
RENAME TABLE v TO w
--> error 3822
RENAME TABLE v TO a123456789b123456789c123456789d123456789e123456789f123456789
--> error 1059
CREATE TABLE y (id INT PRIMARY KEY AUTO_INCREMENT, a INT CHECK (10 / a > 0), s VARCHAR(5) CHECK (s > 0), changed DATETIME DEFAULT '2000-01-01' ON UPDATE CURRENT_TIMESTAMP, CHECK (changed < '2001-01-01'))
--> ok 0
INSERT INTO y (a) VALUES (0)
--> error 3819
INSERT IGNORE INTO y (a) VALUES (0)
--> ok 1
INSERT INTO y (s) VALUES ('1x')
--> error 3819
INSERT IGNORE INTO y (a) VALUES (-1), (1), (-1)
--> ok 1
INSERT INTO y (a) VALUES (1)
--> ok 1
UPDATE y SET a = 2
--> error 3819
UPDATE y SET a = a
--> ok 0
SELECT * FROM y
--> (1|0|NULL|2000-01-01 00:00:00; 2|1|NULL|2000-01-01 00:00:00; 5|1|NULL|2000-01-01 00:00:00) [INT, INT, TEXT, DATETIME]
CREATE TABLE z (id INT PRIMARY KEY, a INT, b INT, s VARCHAR(40), created TIMESTAMP NULL, shipped TIMESTAMP NULL, opens TIME, CHECK (NOT (a = 1 AND (b < 2 OR NOT a) AND (a <= 5 AND b IS NOT NULL))), CHECK (NOT (a XOR b > 9) OR a IS NOT TRUE OR NOT a <=> b OR TRUE), CHECK (a NOT BETWEEN -9 AND -1.50 AND b NOT IN (7, 8) AND b NOT IN (6)), CHECK (s NOT LIKE 'a!%' ESCAPE '!' AND s REGEXP '^[a-z]+([.][a-z]+)*$' AND s <> x'41'), CHECK (shipped IS NULL OR shipped >= created), CHECK (opens < '12:00:00'), CHECK ((a, b) <> (3, 3)))
--> ok 0
SHOW CREATE TABLE z
--> (z|CREATE TABLE `z` (\n  `id` int NOT NULL,\n  `a` int DEFAULT NULL,\n  `b` int DEFAULT NULL,\n  `s` varchar(40) DEFAULT NULL,\n  `created` timestamp NULL DEFAULT NULL,\n  `shipped` timestamp NULL DEFAULT NULL,\n  `opens` time DEFAULT NULL,\n  PRIMARY KEY (`id`),\n  CONSTRAINT `z_chk_1` CHECK (((`a` <> 1) or ((`b` >= 2) and (0 <> `a`)) or (`a` > 5) or (`b` is null))),\n  CONSTRAINT `z_chk_2` CHECK ((((0 = `a`) xor (`b` > 9)) or ((0 <> `a`) is not true) or (not((`a` <=> `b`))) or true)),\n  CONSTRAINT `z_chk_3` CHECK (((`a` not between -(9) and -(1.50)) and (`b` not in (7,8)) and (`b` <> 6))),\n  CONSTRAINT `z_chk_4` CHECK (((not((`s` like _utf8mb4'a!%' escape _utf8mb4'!'))) and regexp_like(`s`,_utf8mb4'^[a-z]+([.][a-z]+)*$') and (`s` <> 0x41))),\n  CONSTRAINT `z_chk_5` CHECK (((`shipped` is null) or (`shipped` >= `created`))),\n  CONSTRAINT `z_chk_6` CHECK ((`opens` < _utf8mb4'12:00:00')),\n  CONSTRAINT `z_chk_7` CHECK (((`a` <> 3) or (`b` <> 3)))\n) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci) [TEXT, TEXT]
INSERT INTO z VALUES (1, 2, 2, 'a.b', '2020-01-01', '2020-01-02', '09:00')
--> ok 1
UPDATE z SET s = 'a..b'
--> error 3819
UPDATE z SET shipped = '2019-01-01'
--> error 3819
UPDATE z SET opens = '13:00'
--> error 3819
UPDATE z SET a = 3, b = 3
--> error 3819
CREATE TABLE r (id INT PRIMARY KEY, created TIMESTAMP CHECK (created > '2020-01-01'))
--> error 1235
CREATE TABLE r (id INT PRIMARY KEY, opens TIME, created DATETIME, CHECK (opens < created))
--> error 1235
CREATE TABLE r (id INT PRIMARY KEY, s TEXT CHECK (s REGEXP '^(a|b)*$'))
--> error 1235
CREATE TABLE r (id INT PRIMARY KEY, s CHAR(9) CHECK ('a' REGEXP s))
--> error 1235
CREATE TABLE r (id INT PRIMARY KEY CHECK (EXP(id) > 2))
--> error 1235
CREATE TABLE r (placed DATE PRIMARY KEY CHECK (placed <> '0000-00-00'))
--> error 1292
