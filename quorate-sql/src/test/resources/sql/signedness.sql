CREATE TABLE t (id INT PRIMARY KEY, d DATETIME, c DECIMAL(8,2) UNSIGNED)
--> ok 0
INSERT INTO t VALUES (1, '2020-02-03 04:05:06', 5.5)
--> ok 1
SELECT YEAR(d) - 9999 FROM t
--> error 1690
SELECT YEAR(d) * -1 FROM t
--> error 1690
SELECT c - YEAR(d) FROM t
--> error 1690
SELECT MAX(YEAR(d)) - 9999 FROM t
--> error 1690
SELECT YEAR(d) - 2000, -YEAR(d), YEAR(d) - 9999.0, CAST(YEAR(d) AS SIGNED) - 9999, EXTRACT(YEAR FROM d) - 9999 FROM t
--> (20|-2020|-7979.0|-7979|-7979) [INT, INT, DECIMAL, INT, INT]
SELECT COALESCE(YEAR(d), 0) - 9999, GREATEST(YEAR(d), -1), COALESCE(YEAR(d) + 1, 0), NULLIF(YEAR(d), 1) - 9999 = -7979 FROM t
--> (-7979|2020|2021|1) [INT, INT, DECIMAL, INT]
SELECT -YEAR(NOW()) * 0, -(YEAR(NOW()) + 1) * 0, -@@auto_increment_increment FROM t
--> (0|0|-1) [INT, INT, INT]
SELECT QUARTER(d) - 9, MONTH(d) - 9, DAY(d) - 9, HOUR(d) - 9, WEEK(d) - 9, YEARWEEK(d) - 999999, TO_DAYS(d) - 999999 FROM t
--> (-8|-7|-6|-5|-4|-797994|-262176) [INT, INT, INT, INT, INT, INT, INT]
SELECT GET_LOCK('a', 0) - 2, IS_FREE_LOCK('a') - 2
--> (-1|-2) [INT, INT]
SELECT 0 - IS_USED_LOCK('a')
--> error 1690
SELECT RELEASE_ALL_LOCKS() - 2
--> error 1690
SELECT @@auto_increment_increment - 2
--> error 1690
SELECT @@last_insert_id - 1
--> error 1690
SELECT @@autocommit - 2
--> (-1) [INT]
SET @timeout = @@wait_timeout
--> ok 0
SET wait_timeout = @timeout
--> ok 0
SELECT @@wait_timeout
--> (28800) [INT]
CREATE TABLE g (d DATE, n INT AS (YEAR(d) - 2000) STORED)
--> ok 0
INSERT INTO g (d) VALUES ('2020-01-01')
--> ok 1
SELECT n FROM g
--> (20) [INT]
