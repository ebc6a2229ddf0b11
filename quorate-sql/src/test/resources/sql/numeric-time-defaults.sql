CREATE TABLE stamps (id INT, i BIGINT DEFAULT (NOW()), d DECIMAL(20,3) DEFAULT (NOW(3)), f DOUBLE DEFAULT (UTC_TIMESTAMP()), r BIGINT DEFAULT (NOW(6)))
--> ok 0
INSERT INTO stamps (id) VALUES (1)
--> ok 1
SELECT i BETWEEN 20200101000000 AND NOW() + 0, FLOOR(d) = i, f = i, r >= i FROM stamps
--> (1|1|1|1) [INT, INT, INT, INT]
CREATE TABLE small_stamps (id INT, i INT DEFAULT (NOW()))
--> ok 0
INSERT INTO small_stamps (id) VALUES (1)
--> error 1264
