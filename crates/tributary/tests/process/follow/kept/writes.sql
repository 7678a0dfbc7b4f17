UPDATE users SET name = 'user#', mail = 'U#' WHERE id = #
UPDATE users SET boss = # WHERE id = #
UPDATE users SET id = # WHERE id = #
DELETE FROM users WHERE id = # AND boss > #
INSERT INTO users VALUES (#, 'user#', 'u#', #)
UPDATE posts SET n = # % 2 WHERE id = #
UPDATE posts SET n = 1 - n WHERE length(tag) > 9
UPDATE posts SET author = nullif(# % 5, 4) WHERE id = #
UPDATE posts SET tag = (ARRAY['tag#', 'LONG'])[1 + # % 2], body = (ARRAY['cats', 'a cat', 'dogs'])[1 + # % 3] WHERE id = #
UPDATE posts SET id = # WHERE id = #
DELETE FROM posts WHERE id = # AND author > #
INSERT INTO posts VALUES (#, # % 4, 'tag#', 'cats')
INSERT INTO other.votes VALUES (# % 4, #, #)
UPDATE other.votes SET n = n + 1 WHERE voter = #
UPDATE other.votes SET post = # WHERE voter = #
DELETE FROM other.votes WHERE voter = # AND post < #
INSERT INTO links VALUES (# % 3, #)
UPDATE links SET a = # % 3 WHERE b = #
DELETE FROM links WHERE b = #
UPDATE events SET post = # % 3, day = day + # WHERE id = #
UPDATE events SET id = # WHERE id = #
UPDATE notes SET owner = # % 4 WHERE id = #
UPDATE notes SET post = # % 3 WHERE id = #
INSERT INTO other.votes SELECT # % 3, generate_series(100, 2200); DELETE FROM other.votes WHERE voter > 100
INSERT INTO pairs VALUES (# % 3, #)
UPDATE pairs SET a = # % 3 WHERE b = #
DELETE FROM pairs WHERE b = #
