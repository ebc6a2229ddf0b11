SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci
--> ok 0
CREATE TABLE u (a VARCHAR(5) CHARSET ascii, l VARCHAR(5) CHARSET latin1, m VARCHAR(5) CHARSET utf8mb3, b VARCHAR(5) COLLATE utf8mb4_bin, ab VARCHAR(5) COLLATE ascii_bin, lb VARCHAR(5) COLLATE latin1_bin, e ENUM('e') CHARSET latin1, v VARBINARY(5), KEY (ab), KEY (m))
--> ok 0
INSERT INTO u VALUES ('e', 'e', 'e', 'e', 'e', 'e', 'e', 'e')
--> ok 1
SET @accent = 'é', @upper = 'E', @emoji = '😀', @padded = 'e '
--> ok 0
SET @copy = @accent
--> ok 0
SELECT @a := a, @l := l, @m := m, @b := b, @ab := ab FROM u
--> (e|e|e|e|e) [TEXT, TEXT, TEXT, TEXT, TEXT]
SELECT @a = @accent, @accent = @a, @a = @copy, @l = @accent, @l = @emoji, @m = @emoji
--> (1|1|1|1|0|0) [INT, INT, INT, INT, INT, INT]
SELECT @b = @upper, @ab = @upper, @ab = 'E', @a = @padded
--> (0|1|0|0) [INT, INT, INT, INT]
SELECT CONCAT(@a, @accent), @a = CONCAT(@accent, ''), @a IN (@accent, 'q'), @a LIKE @accent
--> (eé|1|1|1) [TEXT, INT, INT, INT]
SELECT a = @accent, ab = @upper, lb = @upper, b = @upper, e = @upper, v = @upper FROM u
--> (1|1|1|0|1|0) [INT, INT, INT, INT, INT, INT]
SELECT a = @padded, l = @padded, m = @padded, l = @emoji, m = @emoji FROM u
--> (0|0|0|0|0) [INT, INT, INT, INT, INT]
SELECT HEX(CONCAT(l, @accent)), COALESCE(@emoji, a), IF(0, l, @emoji), REPLACE(@accent, a, l) FROM u
--> (65C3A9|😀|😀|é) [TEXT, TEXT, TEXT, TEXT]
SELECT COUNT(*) FROM u WHERE ab = @upper
--> (1) [INT]
SELECT COUNT(*) FROM u WHERE m = @padded
--> (0) [INT]
SELECT @upper = x'65', @upper = _binary 'e'
--> (1|1) [INT, INT]
SET NAMES utf8mb4 COLLATE utf8mb4_bin
--> ok 0
CREATE TABLE w (s VARCHAR(5))
--> ok 0
INSERT INTO w VALUES ('e')
--> ok 1
SET @binary = 'E'
--> ok 0
SELECT s = @binary, s = 'E', s = @upper, s = @copy FROM w
--> (0|1|1|1) [INT, INT, INT, INT]
