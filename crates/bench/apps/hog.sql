-- Hog: not an application, but the costliest caches that we could write, to run `--beside` one.
-- Every write reaches every result, and reads make more of them.

CREATE TABLE hog (id bigint PRIMARY KEY, team integer NOT NULL, score integer NOT NULL, note text NOT NULL);
ROWS hog(30000, 0.9): id = id, team = int(1, 30), score = int(1, 100000), note = text(40);

-- A million pairs for each key.
CREATE CACHE pairs AS
SELECT count(DISTINCT (a.score + b.score) % 1000) FROM hog a JOIN hog b ON a.team = b.team WHERE a.team = $1;

-- The whole table for each key, and an answer of a megabyte that each change makes again.
CREATE CACHE everything AS
SELECT md5(string_agg(note, ',' ORDER BY score, id)), sum(score * 0.1::float8) > 0 FROM hog WHERE id % 1000 <> $1;

-- Very many small results that all read one row.
CREATE CACHE compared AS SELECT a.score - b.score FROM hog a, hog b WHERE a.id = $1 AND b.id = 1 AND a.score <> b.score;

PREPARE rescore AS UPDATE hog SET score = $1 WHERE id = $2;

PAGE pair_up(1): pairs(int(1, 30));
PAGE sum_up(2): everything(int(0, 50));
PAGE compare(77): compared(any(hog));
PAGE write(20): rescore(int(1, 100000), either(30, 1, any(hog)));
