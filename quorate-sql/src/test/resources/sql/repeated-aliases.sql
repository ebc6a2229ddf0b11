CREATE TABLE g (id INT PRIMARY KEY, n INT)
--> ok 0
INSERT INTO g VALUES (1, 5), (2, 4)
--> ok 2
SELECT id, -id id FROM g ORDER BY id
--> (2|-2; 1|-1) [INT, INT]
SELECT id, -id id, n id FROM g ORDER BY id DESC
--> (1|-1|5; 2|-2|4) [INT, INT, INT]
SELECT id, n id, -id id FROM g ORDER BY id
--> error 1052
SELECT id a, -id a FROM g HAVING a = -1
--> (1|-1) [INT, INT]
SELECT id, -id id FROM g HAVING id = -1
--> (1|-1) [INT, INT]
SELECT id, -id id FROM g ORDER BY id + 0
--> (1|-1; 2|-2) [INT, INT]
SELECT id, -id id FROM g GROUP BY id ORDER BY 1
--> (1|-1; 2|-2) [INT, INT]
SELECT n, SUM(id) n FROM g GROUP BY n ORDER BY n
--> (5|1; 4|2) [INT, DECIMAL]
