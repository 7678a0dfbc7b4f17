CREATE TABLE t (id int PRIMARY KEY, first text, last varchar(9), data jsonb, plain json)
INSERT INTO t VALUES (1, 'a', 'bc', '{"mail": "A", "at": {"n": 1}}'), (2, 'ab', 'c', '{"mail": "a"}'), (3, NULL, 'c', '[1]'), (4, NULL, 'c', '"text"')
fails: CREATE UNIQUE INDEX ON t ((first || last))
fails: CREATE UNIQUE INDEX ON t (lower(data ->> 'mail'))
CREATE UNIQUE INDEX names ON t ((first || ' ' || last))
CREATE UNIQUE INDEX mails ON t ((data ->> 'mail'))
CREATE UNIQUE INDEX places ON t ((data -> 'at' ->> 'n')) WHERE data #>> '{at,off}' IS NULL
fails: INSERT INTO t VALUES (5, 'a', 'bc')
fails: INSERT INTO t VALUES (5, 'e', 'e', '{"mail": "\u0061"}')
fails: INSERT INTO t VALUES (5, 'e', 'e', '{"at": {"n": "1"}}')
INSERT INTO t VALUES (5, 'e', 'e', '{"at": {"n": 1, "off": true}, "mail": null}'), (6, 'e', NULL, '{"at": {"n": 1.0}, "mail": null}')
fails: UPDATE t SET data = data || '{"at": {"n": 1}}' WHERE id = 5
INSERT INTO t VALUES (7, 'x', 'y', '{"mail": "a"}') ON CONFLICT ((data ->> 'mail')) DO UPDATE SET first = excluded.first
INSERT INTO t VALUES (7, 'ab', 'c', '{}') ON CONFLICT ((first || ' ' || last)) DO NOTHING
UPDATE t SET data = data - 'mail' WHERE data ->> 'mail' = 'A'
INSERT INTO t VALUES (8, 'q', 'q', '{"mail": "A"}')
SELECT id FROM t WHERE data ->> 'mail' = 'A'
SELECT id FROM t WHERE first || ' ' || last = 'x c'
SELECT id, first, last, data FROM t ORDER BY id
refused: CREATE UNIQUE INDEX ON t ((plain ->> 'mail'))
refused: CREATE UNIQUE INDEX ON t (((data ->> 'n')::int))
refused: CREATE UNIQUE INDEX ON t ((data -> 'mail'))
refused: CREATE UNIQUE INDEX ON t ((first || first || first || first || first))
