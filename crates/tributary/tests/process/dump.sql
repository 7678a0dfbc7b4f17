-- What `pg_dump` has to carry to PostgreSQL.
CREATE TABLE kinds (
    id int PRIMARY KEY, flag boolean, small smallint, big bigint, single real, double double precision,
    exact numeric, money numeric(8, 2), words text, short varchar(5), padded char(4), bytes bytea,
    day date, hour time, moment timestamp, instant timestamptz, span interval, token uuid, doc json,
    tree jsonb, numbers int[], tags text[]);
INSERT INTO kinds VALUES
    (1, true, -3, 9007199254740993, 1.5, 'NaN', 1e40 + 0.50, 12.3, repeat('long ', 60), 'é', 'ab', '\x00ff',
     '2001-02-03', '04:05:06.7', '1999-12-31 23:59:59', '2024-06-01 12:00+02', '1 mon 2 days 3 s',
     'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"b": 1,  "a": [2]}', '{"b": 1, "a": [2]}', '{1,NULL,3}', '{x,"y z"}'),
    (2, false, 0, -1, '-Infinity', -0.0, 0, 0, E'tab\tline\nslash\\', '', '', '', 'infinity', '00:00', '-infinity',
     '2000-01-01 00:00Z', '-1 year', '00000000-0000-0000-0000-000000000000', 'null', '[]', '{}', '{NULL}');
INSERT INTO kinds (id) VALUES (3);
CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL);
INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 5000) n;
CREATE CACHE total AS SELECT sum(balance) FROM accounts;
CREATE TABLE "Odd Name" ("select" text PRIMARY KEY DEFAULT 'it''s');
INSERT INTO "Odd Name" DEFAULT VALUES;
CREATE TABLE people (id serial PRIMARY KEY, gone int, email text UNIQUE, age int CHECK (age < 200));
INSERT INTO people (email, age) VALUES ('a@x', 30), ('b@x', -1), (NULL, 30);
ALTER TABLE people DROP COLUMN gone;
ALTER TABLE people ADD COLUMN town text NOT NULL DEFAULT 'Ely';
ALTER TABLE people ADD CONSTRAINT born CHECK (age >= 0) NOT VALID;
CREATE INDEX by_age ON people (age DESC, town);
CREATE INDEX by_lower ON people (lower(email));
CREATE SEQUENCE ticket START -10 INCREMENT -5 MINVALUE -1000 MAXVALUE 7 CACHE 3;
CREATE SEQUENCE unused START 7;
CREATE TABLE posts (
    id bigint GENERATED ALWAYS AS IDENTITY, author int REFERENCES people ON DELETE CASCADE,
    title text DEFAULT 'post ' || nextval('ticket'), at timestamptz DEFAULT now(), PRIMARY KEY (author, id));
CREATE UNIQUE INDEX one_title ON posts (title);
INSERT INTO posts (author) VALUES (1), (1), (2);
CREATE TABLE keyless (note text);
INSERT INTO keyless VALUES ('twice'), ('twice');
ALTER TABLE keyless ADD COLUMN later int;
CREATE TYPE "Mood" AS ENUM ('sad', 'glad');
ALTER TYPE "Mood" ADD VALUE 'it''s ok' BEFORE 'glad';
CREATE TABLE days (mood "Mood" PRIMARY KEY DEFAULT 'sad', past "Mood"[], ip inet);
INSERT INTO days VALUES ('glad', '{sad}', '10.0.0.1/8'), ('it''s ok', NULL, '::1');
CREATE TABLE drafts (id int PRIMARY KEY, a text, b text);
INSERT INTO drafts VALUES (1, 'a', 'b');
CREATE VIEW as_it_was AS SELECT * FROM public.drafts WHERE EXISTS (SELECT FROM drafts d WHERE d.a = drafts.a);
ALTER TABLE drafts ADD COLUMN c int;
ALTER TABLE drafts RENAME a TO swapping;
ALTER TABLE drafts RENAME b TO a;
ALTER TABLE drafts RENAME swapping TO b;
ALTER TABLE drafts RENAME TO notes;
ALTER TABLE notes DROP COLUMN c;
CREATE VIEW grown (address, years) AS SELECT email, age FROM people WHERE age > 17;
CREATE VIEW a_later_view AS SELECT address FROM grown WHERE years = 30;
CREATE VIEW totals AS SELECT p.email, count(*) FROM people p JOIN posts ON author = p.id GROUP BY p.id
