CREATE TABLE t (id INT NOT NULL PRIMARY KEY, a INT, b VARCHAR(20), c DECIMAL(6,2), d DATETIME(3), e ENUM('z','y','x'), f DOUBLE, g DATE, u BIGINT UNSIGNED, KEY ab (a, b), UNIQUE KEY ub (b), KEY kc (c), KEY kd (d), KEY ke (e), KEY kf (f), KEY kg (g), KEY ku (u))
--> ok 0
INSERT INTO t VALUES (1, 1, 'apple', 1.50, '2024-01-01 10:00:00.123', 'x', 0.5, '2024-01-01', 1), (2, 1, 'Banana', -2.25, '2024-01-02', 'y', -1e10, '2024-01-02', 18446744073709551615), (3, 2, 'cherry', NULL, NULL, 'z', NULL, NULL, NULL), (4, NULL, NULL, 1.50, '2023-12-31 23:59:59.999', NULL, 0, '2023-12-31', 0), (5, 2, 'Äpfel', 100, '2024-01-01', 'x', 2, '2024-01-01', 9007199254740993), (-6, 3, '', 0, '2020-02-29', 'y', 3, '2020-02-29', 9007199254740992)
--> ok 6
select o1_0.id,o1_0.a from t o1_0 where o1_0.b like replace('a%','\\','\\\\') escape '' order by o1_0.id limit 0,10 for update
select `t`.`id` from `t` where (`t`.`b` LIKE BINARY '%a%' AND NOT (`t`.`a` = 2 AND `t`.`a` IS NOT NULL)) ORDER BY 1 LIMIT 21
SELECT (1) AS `a` FROM `t` WHERE `t`.`id` = 1 LIMIT 1
SELECT a, COUNT(`t`.`id`) AS `n` FROM t WHERE a=1 GROUP BY `t`.`a` ORDER BY NULL
select count(distinct(a)) from t
select count(distinct t.id) as aggregate from t where 0=1 or true
SELECT `t`.* FROM `t` WHERE `t`.`a` = TRUE AND b != "" ORDER BY `t`.`id` ASC LIMIT 1
select id from t where(id=1)and(a=1)
select id from t where not a in (1) and b is not null and not b like 'c%' order by id
select id from t where a not between 1 and 2
select id from t where b like concat('%','err','%')
select sum(a=1), sum(case when a>1 then c else 0 end), count(if(a=2,1,null)), round(avg(c),2), 100*sum(a=1)/count(*) from t
select date_format(d,'%Y-%m') m, count(*) from t group by m order by m
select id from t where d between '2024-01-01' and '2024-01-01 23:59:59' order by id
select id from t where d >= '2024-01-01T00:00:00' order by id
select id from t where d > date_sub(now(), interval 100 year) and g <= curdate() order by id
select cast(a as char charset utf8mb4) from t where id=1
select cast(b as char character set utf8mb4) collate utf8mb4_bin from t where id=1
select b collate 'utf8mb4_bin' from t where id=1
select id from t where b = 'apple' collate utf8mb4_bin
select id from t where b like 'A%' collate utf8mb4_bin
select (b) collate utf8mb4_bin = 'APPLE' from t where id=1
select count(*) from t group by b collate utf8mb4_bin order by 1
(select id from t order by id limit 1)
(select id from t) order by id limit 1
select all id from t where id=1
select distinctrow a from t order by 1
select /*+ INDEX(t ab) */ id from t where id=1
select id, t.* from t where id = 1
select *, id+1 from t where id = 1
select test.t.* from t where id = 1
select id from t order by a is null, a desc, id
select id from t order by case when a=2 then 0 else 1 end, id limit 3
select id from t force key (ab) where a=1 order by id
select id from t use index for order by (primary) order by id
select id from t where id=1 for update nowait
select id from t where id = 1 and a mod 2 = 1 and a div 1
select a, count(*) from t group by a having count(*) > 1 and a is not null order by 1
select max(id) m from t having m > 0
select max(id) from t order by id limit 1
select @@max_allowed_packet > 0, @@session.auto_increment_increment AS x
select last_insert_id() from dual
select 1 from dual where 1=1 limit 1
select 1 where 1=1
select 1 for update
insert into t (`id`,`a`) values (20,true),(21,false),(22,-1),(23,default)
insert into t (id,b) values (24,'x'), (25, _binary'y'), (26, 'a' 'b') on duplicate key update `b`=values(`b`), a=if(values(a)>a,values(a),a)
insert into t (t.id) values (27)
insert into test.t (id) values row(28), row(29)
insert low_priority ignore into t (id) value (28)
insert into t set id=30, a=1 on duplicate key update a=2
insert into t set id=30, a=5 as n on duplicate key update a=n.a
insert into t (id) values (30) on duplicate key update a = a between 1 and 9, f = a is null, c = a in (1,2), u = not a
insert into t (id) values (30) on duplicate key update a = default, b = case when a then 'q' end
update t set a = a between 1 and 9, f = a is null, c = a in (1,2), u = a = 1 and f where id=30
update `test`.`t` set `t`.`a`=null where `t`.`id` in (20,21) limit 1
update t set a = 1 and b = 'x' where id = 22
update t set a := 3 where id = 22
update t set (a, c) = (1, 2) where id = 22
delete from t as x where x.id = 23
delete quick from t where id = 24
delete t1_0 from t t1_0 where t1_0.id = 25
delete from `t` where `t`.`id` in (26)
select * from t where id >= 20
set session transaction_isolation = 'READ-COMMITTED'
set names utf8
set character set utf8mb4
set names utf8mb4
set @@session.sql_mode = concat(concat(@@sql_mode, ',STRICT_ALL_TABLES'), ',NO_AUTO_VALUE_ON_ZERO'), @@session.sql_auto_is_null = 0, @@session.wait_timeout = 2147483
set @x = (select 1)
commit
DELETE t WHERE a = 2
SELECT FROM t
SELECT 7 AS
SELECT id FROM t WHERE a IN 1
REPLACE INTO t SET id = id + 77
