CREATE TABLE t (id INT NOT NULL PRIMARY KEY, a INT, b VARCHAR(20), c DECIMAL(6,2), d DATETIME(3), e ENUM('z','y','x'), f DOUBLE, g DATE, u BIGINT UNSIGNED, KEY ab (a, b), UNIQUE KEY ub (b), KEY kc (c), KEY kd (d), KEY ke (e), KEY kf (f), KEY kg (g), KEY ku (u))
--> ok 0
INSERT INTO t VALUES (1, 1, 'apple', 1.50, '2024-01-01 10:00:00.123', 'x', 0.5, '2024-01-01', 1), (2, 1, 'Banana', -2.25, '2024-01-02', 'y', -1e10, '2024-01-02', 18446744073709551615), (3, 2, 'cherry', NULL, NULL, 'z', NULL, NULL, NULL), (4, NULL, NULL, 1.50, '2023-12-31 23:59:59.999', NULL, 0, '2023-12-31', 0), (5, 2, 'Äpfel', 100, '2024-01-01', 'x', 2, '2024-01-01', 9007199254740993), (-6, 3, '', 0, '2020-02-29', 'y', 3, '2020-02-29', 9007199254740992)
--> ok 6
select o1_0.id,o1_0.a from t o1_0 where o1_0.b like replace('a%','\\','\\\\') escape '' order by o1_0.id limit 0,10 for update
--> (1|1; 5|2) [INT, INT]
select `t`.`id` from `t` where (`t`.`b` LIKE BINARY '%a%' AND NOT (`t`.`a` = 2 AND `t`.`a` IS NOT NULL)) ORDER BY 1 LIMIT 21
--> (1; 2) [INT]
SELECT (1) AS `a` FROM `t` WHERE `t`.`id` = 1 LIMIT 1
--> (1) [INT]
SELECT a, COUNT(`t`.`id`) AS `n` FROM t WHERE a=1 GROUP BY `t`.`a` ORDER BY NULL
--> (1|2) [INT, INT]
select count(distinct(a)) from t
--> (3) [INT]
select count(distinct t.id) as aggregate from t where 0=1 or true
--> (6) [INT]
SELECT `t`.* FROM `t` WHERE `t`.`a` = TRUE AND b != "" ORDER BY `t`.`id` ASC LIMIT 1
--> (1|1|apple|1.50|2024-01-01 10:00:00.123|x|0.5|2024-01-01|1) [INT, INT, TEXT, DECIMAL, DATETIME, TEXT, DOUBLE, DATE, INT]
select id from t where(id=1)and(a=1)
--> (1) [INT]
select id from t where not a in (1) and b is not null and not b like 'c%' order by id
--> (-6; 5) [INT]
select id from t where a not between 1 and 2
--> (-6) [INT]
select id from t where b like concat('%','err','%')
--> (3) [INT]
select sum(a=1), sum(case when a>1 then c else 0 end), count(if(a=2,1,null)), round(avg(c),2), 100*sum(a=1)/count(*) from t
--> (2|100.00|2|20.15|33.3333) [DECIMAL, DECIMAL, INT, DECIMAL, DECIMAL]
select date_format(d,'%Y-%m') m, count(*) from t group by m order by m
--> (NULL|1; 2020-02|1; 2023-12|1; 2024-01|3) [TEXT, INT]
select id from t where d between '2024-01-01' and '2024-01-01 23:59:59' order by id
--> (1; 5) [INT]
select id from t where d >= '2024-01-01T00:00:00' order by id
--> (1; 2; 5) [INT]
select id from t where d > date_sub(now(), interval 100 year) and g <= curdate() order by id
--> (-6; 1; 2; 4; 5) [INT]
select cast(a as char charset utf8mb4) from t where id=1
--> (1) [TEXT]
select cast(b as char character set utf8mb4) collate utf8mb4_bin from t where id=1
--> (apple) [TEXT]
select b collate 'utf8mb4_bin' from t where id=1
--> (apple) [TEXT]
select id from t where b = 'apple' collate utf8mb4_bin
--> (1) [INT]
select id from t where b like 'A%' collate utf8mb4_bin
--> () [INT]
select (b) collate utf8mb4_bin = 'APPLE' from t where id=1
--> (0) [INT]
select count(*) from t group by b collate utf8mb4_bin order by 1
--> (1; 1; 1; 1; 1; 1) [INT]
(select id from t order by id limit 1)
--> (-6) [INT]
(select id from t) order by id limit 1
--> (-6) [INT]
select all id from t where id=1
--> (1) [INT]
select distinctrow a from t order by 1
--> (NULL; 1; 2; 3) [INT]
select /*+ INDEX(t ab) */ id from t where id=1
--> (1) [INT]
select id, t.* from t where id = 1
--> (1|1|1|apple|1.50|2024-01-01 10:00:00.123|x|0.5|2024-01-01|1) [INT, INT, INT, TEXT, DECIMAL, DATETIME, TEXT, DOUBLE, DATE, INT]
select *, id+1 from t where id = 1
--> (1|1|apple|1.50|2024-01-01 10:00:00.123|x|0.5|2024-01-01|1|2) [INT, INT, TEXT, DECIMAL, DATETIME, TEXT, DOUBLE, DATE, INT, INT]
select test.t.* from t where id = 1
--> (1|1|apple|1.50|2024-01-01 10:00:00.123|x|0.5|2024-01-01|1) [INT, INT, TEXT, DECIMAL, DATETIME, TEXT, DOUBLE, DATE, INT]
select id from t order by a is null, a desc, id
--> (-6; 3; 5; 1; 2; 4) [INT]
select id from t order by case when a=2 then 0 else 1 end, id limit 3
--> (3; 5; -6) [INT]
select id from t force key (ab) where a=1 order by id
--> (1; 2) [INT]
select id from t use index for order by (primary) order by id
--> (-6; 1; 2; 3; 4; 5) [INT]
select id from t where id=1 for update nowait
--> (1) [INT]
select id from t where id = 1 and a mod 2 = 1 and a div 1
--> (1) [INT]
select a, count(*) from t group by a having count(*) > 1 and a is not null order by 1
--> (1|2; 2|2) [INT, INT]
select max(id) m from t having m > 0
--> (5) [INT]
select max(id) from t order by id limit 1
--> (5) [INT]
select @@max_allowed_packet > 0, @@session.auto_increment_increment AS x
--> (1|1) [INT, INT]
select last_insert_id() from dual
--> (0) [INT]
select 1 from dual where 1=1 limit 1
--> (1) [INT]
select 1 where 1=1
--> (1) [INT]
select 1 for update
--> (1) [INT]
insert into t (`id`,`a`) values (20,true),(21,false),(22,-1),(23,default)
--> ok 4
insert into t (id,b) values (24,'x'), (25, _binary'y'), (26, 'a' 'b') on duplicate key update `b`=values(`b`), a=if(values(a)>a,values(a),a)
--> ok 3
insert into t (t.id) values (27)
--> ok 1
insert into test.t (id) values row(28), row(29)
--> ok 2
insert low_priority ignore into t (id) value (28)
--> ok 0
insert into t set id=30, a=1 on duplicate key update a=2
--> ok 1
insert into t set id=30, a=5 as n on duplicate key update a=n.a
--> ok 2
insert into t (id) values (30) on duplicate key update a = a between 1 and 9, f = a is null, c = a in (1,2), u = not a
--> ok 2
insert into t (id) values (30) on duplicate key update a = default, b = case when a then 'q' end
--> ok 2
update t set a = a between 1 and 9, f = a is null, c = a in (1,2), u = a = 1 and f where id=30
--> ok 1
update `test`.`t` set `t`.`a`=null where `t`.`id` in (20,21) limit 1
--> ok 1
update t set a = 1 and b = 'x' where id = 22
--> ok 1
update t set a := 3 where id = 22
--> ok 1
update t set (a, c) = (1, 2) where id = 22
--> error 1064
delete from t as x where x.id = 23
--> ok 1
delete quick from t where id = 24
--> ok 1
delete t1_0 from t t1_0 where t1_0.id = 25
--> ok 1
delete from `t` where `t`.`id` in (26)
--> ok 1
select * from t where id >= 20
--> (20|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 21|0|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 22|3|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 27|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 28|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 29|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL; 30|NULL|NULL|NULL|NULL|NULL|1|NULL|NULL) [INT, INT, TEXT, DECIMAL, DATETIME, TEXT, DOUBLE, DATE, INT]
set session transaction_isolation = 'READ-COMMITTED'
--> ok 0
set names utf8
--> ok 0
set character set utf8mb4
--> ok 0
set names utf8mb4
--> ok 0
set @@session.sql_mode = concat(concat(@@sql_mode, ',STRICT_ALL_TABLES'), ',NO_AUTO_VALUE_ON_ZERO'), @@session.sql_auto_is_null = 0, @@session.wait_timeout = 2147483
--> ok 0
set @x = (select 1)
--> ok 0
commit
--> ok 0
DELETE t WHERE a = 2
--> error 1064
SELECT FROM t
--> error 1064
SELECT 7 AS
--> error 1064
SELECT id FROM t WHERE a IN 1
--> error 1064
REPLACE INTO t SET id = id + 77
--> ok 1
