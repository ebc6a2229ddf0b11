CREATE TABLE files (id INT PRIMARY KEY, name VARCHAR(20) COLLATE utf8mb4_bin, raw VARBINARY(20))
--> ok 0
CREATE TABLE invoices (id INT PRIMARY KEY, file_name VARCHAR(20), padded VARCHAR(20) COLLATE utf8mb4_general_ci, n INT, KEY (padded))
--> ok 0
INSERT INTO files VALUES (1, 'scan', 'scan'), (2, 'Scan', 'scan '), (3, 'unused', 'Scan')
--> ok 3
INSERT INTO invoices VALUES (1, 'scan', 'scan', 1), (2, 'Scan', 'scan ', 1)
--> ok 2
SELECT id FROM files WHERE name IN (SELECT DISTINCT file_name FROM invoices)
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT file_name FROM invoices GROUP BY file_name)
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT file_name AS f FROM invoices GROUP BY f ORDER BY 1)
--> (1; 2) [INT]
SELECT id FROM files WHERE raw IN (SELECT DISTINCT padded FROM invoices)
--> (1; 2) [INT]
SELECT id FROM files WHERE raw IN (SELECT padded FROM invoices GROUP BY 1)
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT file_name FROM invoices GROUP BY n)
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT file_name FROM invoices GROUP BY unknown)
--> error 1054
SELECT id FROM files WHERE name IN (SELECT file_name FROM invoices GROUP BY file_name HAVING COUNT(*) > 0)
--> (1) [INT]
SELECT id FROM files WHERE name IN (SELECT MIN(file_name) FROM invoices GROUP BY id)
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT file_name FROM invoices WHERE id = 1 UNION SELECT file_name FROM invoices WHERE id = 2)
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT DISTINCT file_name FROM invoices UNION ALL SELECT 'x')
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT 'x' UNION (SELECT 'scan' UNION SELECT 'Scan'))
--> (1; 2) [INT]
SELECT id FROM files WHERE name IN (SELECT file_name FROM (SELECT DISTINCT file_name FROM invoices) AS d)
--> (1) [INT]
SELECT id FROM files WHERE name IN (SELECT DISTINCT file_name FROM invoices WHERE invoices.id <= files.id)
--> (1; 2) [INT]
SELECT id, name NOT IN (SELECT DISTINCT file_name FROM invoices) FROM files
--> (1|0; 2|0; 3|1) [INT, INT]
DELETE FROM files WHERE name NOT IN (SELECT file_name FROM invoices GROUP BY file_name)
--> ok 1
SELECT id FROM files
--> (1; 2) [INT]
