-- A PostgreSQL database to import. import.out is what the import says of it.

-- Large enough to be copied in several pieces, between which transfers move rows.
CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, filler text);
INSERT INTO accounts SELECT n, 100, repeat(md5(n::text), 20) FROM generate_series(1, 30000) n;

CREATE TYPE mood AS ENUM ('glad', 'glum');
CREATE DOMAIN positive AS numeric(6, 2) CHECK (VALUE > 0);
CREATE TABLE kinds (
    id smallint PRIMARY KEY, b boolean, l bigint, r real, d double precision, n numeric, t text,
    v varchar(5), c char(3), y bytea, day date, clock time, local timestamp(3), instant timestamptz,
    span interval, u uuid, j json, jb jsonb, ints int[], words text[],
    m mood DEFAULT 'glad', p positive, ip inet, twice int GENERATED ALWAYS AS (id * 2) STORED,
    net cidr
);
INSERT INTO kinds VALUES
    (1, true, -9223372036854775808, 0.1, 1e-300, 12345678901234567890.00100, E'tab\t line\n \\. é 🙂',
     'five5', 'a', '\x00ff5c', '1999-12-31', '23:59:59.999999', '2020-02-29 01:02:03.456',
     '2020-06-01 12:00+05:30', '1 year -2 days 03:04:05.6', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
     '{"b": 1,  "a": [null]}', '{"b": 1.50, "a": "\n"}', '{1,NULL,3}', '{"a,b","",NULL,"\\"}',
     'glum', 1.5, '10.0.0.1/8'),
    (2, false, 0, 'NaN', '-Infinity', 0, '', '', '', '', 'infinity', '00:00', '-infinity',
     '0044-03-15 12:00+00 BC', '0', NULL, 'null', '[]', '{}', '{}', NULL, NULL, NULL);
INSERT INTO kinds (id) VALUES (3);

CREATE TABLE "Odd Name" (
    "Id" bigint GENERATED ALWAYS AS IDENTITY (START WITH 10 INCREMENT BY 5) PRIMARY KEY,
    dropped int,
    "select" text DEFAULT 'it''s'
);
INSERT INTO "Odd Name" (dropped) VALUES (1), (2);
ALTER TABLE "Odd Name" DROP COLUMN dropped;

CREATE TABLE orders (
    id serial PRIMARY KEY,
    account int NOT NULL REFERENCES accounts,
    amount int CHECK (amount > 0),
    code varchar(4) UNIQUE
);
INSERT INTO orders (account, amount, code) VALUES (1, 10, 'A'), (2, 200, 'B'), (2, 300, NULL);
CREATE INDEX orders_by_account ON orders (account, amount DESC);

CREATE TABLE events (day date, n int, PRIMARY KEY (day, n)) PARTITION BY RANGE (day);
CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (MINVALUE) TO ('2020-01-01');
CREATE TABLE new_events PARTITION OF events DEFAULT;
INSERT INTO events VALUES ('2019-01-01', 1), ('2021-01-01', 2);

CREATE TABLE keyless (note text);
INSERT INTO keyless VALUES ('twice'), ('twice'), (NULL);
CREATE TABLE empty (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), made timestamptz DEFAULT now());

CREATE VIEW a_later_view AS SELECT 0 AS id;
CREATE VIEW big_orders AS SELECT id, amount FROM orders WHERE amount > 100;
CREATE OR REPLACE VIEW a_later_view AS SELECT id FROM big_orders;
CREATE VIEW ranked AS SELECT id FROM orders ORDER BY amount FETCH FIRST 3 ROWS WITH TIES;
CREATE MATERIALIZED VIEW takings AS SELECT sum(amount) FROM orders;
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER audit BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION pass();

CREATE SCHEMA awkward;
CREATE TABLE awkward.matrices (id int PRIMARY KEY, cells int[]);
INSERT INTO awkward.matrices VALUES (1, '{1}'), (2, '{{1,2},{3,4}}');
CREATE TABLE awkward.plain AS SELECT 1 AS id;
