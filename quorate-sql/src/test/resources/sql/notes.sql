CREATE TABLE n (id INT PRIMARY KEY, amount DECIMAL(5, 1), day DATE, clock TIME, name VARCHAR(2))
--> ok 0
INSERT INTO n VALUES (1, 1.50, '2020-01-02 00:00:00', '10:00:00', 'a ')
--> ok 1
SHOW WARNINGS
--> () [TEXT, INT, TEXT]
INSERT INTO n VALUES (2, 1, NULL, NULL, NULL), (3, 1.25, '2020-01-02 03:04:05', '2020-01-02 03:04:05', 'a   ')
--> ok 2
SHOW WARNINGS
--> (Note|1265|Data truncated for column 'amount' at row 2; Note|1292|Incorrect date value: '2020-01-02 03:04:05' for column 'day' at row 2; Note|1292|Incorrect time value: '2020-01-02 03:04:05' for column 'clock' at row 2; Note|1265|Data truncated for column 'name' at row 2) [TEXT, INT, TEXT]
UPDATE n SET amount = amount / 3 WHERE id = 2
--> ok 1
SHOW WARNINGS
--> (Note|1265|Data truncated for column 'amount' at row 1) [TEXT, INT, TEXT]
