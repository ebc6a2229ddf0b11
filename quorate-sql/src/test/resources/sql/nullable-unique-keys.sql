CREATE TABLE users (id INT PRIMARY KEY, name VARCHAR(9))
--> ok 0
CREATE TABLE profiles (id INT PRIMARY KEY, user_id INT UNIQUE, bio VARCHAR(9), a INT, b INT, UNIQUE (a, b))
--> ok 0
INSERT INTO users VALUES (1, 'a'), (2, 'b')
--> ok 2
INSERT INTO profiles VALUES (1, 1, 'x', 1, 1), (2, NULL, 'y', 1, NULL), (3, NULL, 'z', 1, NULL)
--> ok 3
SELECT users.id, bio, COUNT(*) FROM users LEFT JOIN profiles ON profiles.user_id = users.id GROUP BY users.id ORDER BY 1
--> (1|x|1; 2|NULL|1) [INT, TEXT, INT]
SELECT users.id, bio, COUNT(*) FROM users JOIN profiles ON profiles.user_id = users.id GROUP BY users.id
--> (1|x|1) [INT, TEXT, INT]
SELECT bio, COUNT(*) FROM profiles WHERE user_id = 1
--> (x|1) [TEXT, INT]
SELECT bio FROM profiles GROUP BY user_id
--> error 1055
SELECT bio FROM profiles WHERE user_id IS NOT NULL GROUP BY user_id
--> (x) [TEXT]
SELECT bio FROM profiles WHERE user_id > 0 GROUP BY user_id
--> (x) [TEXT]
SELECT bio FROM profiles WHERE user_id <> 0 GROUP BY user_id
--> (x) [TEXT]
SELECT bio FROM profiles WHERE user_id IN (1, 2) GROUP BY user_id
--> (x) [TEXT]
SELECT bio FROM profiles WHERE user_id BETWEEN 1 AND 2 GROUP BY user_id
--> (x) [TEXT]
SELECT bio FROM profiles WHERE user_id LIKE '1' GROUP BY user_id
--> (x) [TEXT]
SELECT bio FROM profiles WHERE user_id <=> NULL GROUP BY user_id
--> error 1055
SELECT bio FROM profiles WHERE user_id = 1 OR id > 0 GROUP BY user_id
--> error 1055
SELECT bio FROM profiles WHERE a = 1 GROUP BY b
--> error 1055
SELECT bio FROM profiles WHERE a = 1 AND b > 0 GROUP BY b
--> (x) [TEXT]
SELECT bio FROM profiles LEFT JOIN users ON profiles.user_id = users.id GROUP BY user_id
--> error 1055
SELECT bio FROM users LEFT JOIN profiles ON profiles.user_id = users.id GROUP BY user_id ORDER BY 1
--> (NULL; x) [TEXT]
