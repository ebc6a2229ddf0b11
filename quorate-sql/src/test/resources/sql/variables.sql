SELECT @@autocommit, @@SESSION.transaction_isolation, @@global.sql_mode, @@transaction_read_only, @@sql_select_limit, @unset
--> (1|REPEATABLE-READ|ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION|0|18446744073709551615|NULL) [INT, TEXT, TEXT, INT, INT, BINARY]
SET @a = 1, @B := 'x', @`c d` = 1.50, @e = DATE '2020-01-01', @f = 1e0, @g = 0x41, @h = @a
--> ok 0
SELECT @a, @b, @'c d', @e, @f, @g, @h IS NULL, @a + 1
--> (1|x|1.50|2020-01-01|1|A|1|2) [INT, TEXT, DECIMAL, TEXT, DOUBLE, BINARY, INT, INT]
SELECT @a := @a + 1, @a
--> (2|2) [INT, INT]
SET NAMES utf8mb4 COLLATE utf8mb4_bin
--> ok 0
SELECT 'a' = 'A', @@collation_connection
--> (0|utf8mb4_bin) [INT, TEXT]
SET NAMES 'utf8mb4', character_set_results = NULL
--> ok 0
SELECT 'a' = 'A', @@character_set_results IS NULL
--> (1|1) [INT, INT]
SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY
--> ok 0
SELECT @@transaction_isolation, @@transaction_read_only
--> (READ-COMMITTED|1) [TEXT, INT]
SET SESSION TRANSACTION READ WRITE
--> ok 0
SET sql_mode = CONCAT(@@sql_mode, ',ANSI_QUOTES,NO_BACKSLASH_ESCAPES')
--> ok 0
SELECT LENGTH('a\n'), 1 AS "x", @@sql_mode
--> (3|1|ANSI_QUOTES,ONLY_FULL_GROUP_BY,NO_BACKSLASH_ESCAPES,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION) [INT, INT, TEXT]
SELECT "x"
--> error 1054
CREATE TABLE "q" ("a`b" INT PRIMARY KEY, c VARCHAR(9) DEFAULT 'x\n')
--> ok 0
INSERT INTO "q" ("a`b") VALUES (1)
--> ok 1
SELECT "a`b", LENGTH(c) FROM q
--> (1|3) [INT, INT]
SET sql_mode = TRADITIONAL
--> ok 0
SELECT @@sql_mode
--> (STRICT_TRANS_TABLES,STRICT_ALL_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,TRADITIONAL,NO_ENGINE_SUBSTITUTION) [TEXT]
SET sql_mode = DEFAULT, sql_select_limit = 1
--> ok 0
SELECT 1 UNION SELECT 2
--> (1) [INT]
SET SQL_SELECT_LIMIT = DEFAULT
--> ok 0
SET autocommit = 2
--> error 1231
SET missing = 1
--> error 1193
SET wait_timeout = 'x'
--> error 1232
SET version = 'x'
--> error 1238
SET time_zone = 'Nowhere'
--> error 1298
SELECT @@missing
--> error 1193
SELECT 1 / 0
--> (NULL) [DECIMAL]
SHOW WARNINGS
--> (Warning|1365|Division by 0) [TEXT, INT, TEXT]
SELECT DATABASE(), SCHEMA(), CONNECTION_ID() > 0, CURRENT_USER = CURRENT_USER(), LOCATE('@', USER()) > 0
--> (test|test|1|1|1) [TEXT, TEXT, INT, INT, INT]
SELECT GET_LOCK('a', 0), GET_LOCK('A', 1), IS_FREE_LOCK('a'), IS_USED_LOCK('a') = CONNECTION_ID()
--> (1|1|0|1) [INT, INT, INT, INT]
SELECT RELEASE_LOCK('a'), RELEASE_LOCK('b'), RELEASE_ALL_LOCKS(), SLEEP(0.01)
--> (1|NULL|1|0) [INT, INT, INT, INT]
DO 1, 2
--> ok 0
/* only a comment */
--> ok 0
USE missing
--> error 1049
KILL QUERY 999999
--> error 1094
SHOW VARIABLES WHERE Variable_name = 'autocommit'
--> (autocommit|ON) [TEXT, TEXT]
SET GLOBAL autocommit = 0
--> error 1235
SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE
--> error 1235
SET sql_mode = 'PIPES_AS_CONCAT'
--> error 1235
SELECT @@innodb_buffer_pool_size
--> error 1235
SET TIMESTAMP = 1000
--> error 1235
