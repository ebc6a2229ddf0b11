CREATE TABLE g (id INT DEFAULT 1 PRIMARY KEY, a INT, hits INT DEFAULT 7, twice INT AS (a * 2))
--> ok 0
INSERT INTO g (id, a) VALUES (1, 1)
--> ok 1
INSERT INTO g (id, a) VALUES (1, 5) AS n ON DUPLICATE KEY UPDATE hits = n.twice
--> error 1054
INSERT INTO g (id, a) VALUES (1, 5) AS n ON DUPLICATE KEY UPDATE a = n.hits
--> error 1054
INSERT INTO g (id, a) VALUES (1, 5) AS n ON DUPLICATE KEY UPDATE a = a + 1
--> error 1052
INSERT INTO g (id, a) VALUES (1, 5) AS n ON DUPLICATE KEY UPDATE hits = hits + twice
--> ok 2
INSERT INTO g SET id = 1, a = 5 AS n ON DUPLICATE KEY UPDATE hits = hits + n.a
--> ok 2
INSERT INTO g (id, a) VALUES (1, 5) ON DUPLICATE KEY UPDATE a = ``.a
--> ok 0
SELECT * FROM g
--> (1|1|14|2) [INT, INT, INT, INT]
INSERT INTO g (id, a, twice) VALUES (1, 5, DEFAULT) AS n ON DUPLICATE KEY UPDATE hits = n.twice + VALUES(hits)
--> ok 2
SELECT * FROM g
--> (1|1|17|2) [INT, INT, INT, INT]
INSERT INTO g VALUES () AS n ON DUPLICATE KEY UPDATE hits = n.hits
--> ok 2
SELECT * FROM g
--> (1|1|7|2) [INT, INT, INT, INT]
