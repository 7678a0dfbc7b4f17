-- What DDL makes of the catalog. `!` is NOT NULL, and `<…>` a hidden column.
CREATE TABLE votes (post bigint, voter bigint, day date, PRIMARY KEY (day, post, voter), UNIQUE (voter, post, day)) WITH (shard_key = 'voter')
--> table votes (post bigint!, voter bigint!, day date!) key [1, 2, 0] revision 0
-->   declared votes_voter_post_day_key [1, 0, 2]
CREATE TABLE bad (a int PRIMARY KEY, b int) WITH (shard_key = 'b')
--> 42P16: shard_key "b" must be a column of the primary key
CREATE TABLE log (line text)
--> table log (line text, <row id uuid! = Ambient(RandomUuid)()>) key [1] revision 0
CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, boss int REFERENCES users, age int CHECK (age > 0))
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, boss integer, age integer) key [0] revision 0
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
-->   declared users_boss_fkey [2]
--> claims users_email_key (email text!, id integer!) key [0] revision 0
INSERT INTO users (age) VALUES (5), (5)
--> Insert None
--> Values Ambient(NextVal)(4)::integer, Null, Null, 5, Ambient(NextVal)(4)::integer, Null, Null, 5

-- Equal indexes share a source, which goes with the last of them.
CREATE INDEX ON users (boss, age DESC)
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, boss integer, age integer) key [0] revision 0
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
-->   index users_boss_age_idx by #2, in order of #3 desc, #0
-->   declared users_boss_fkey [2]
--> 4 tables, 1 sources, 1 sequences, 0 unvalidated
CREATE INDEX same ON users (boss, age DESC)
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, boss integer, age integer) key [0] revision 0
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
-->   index users_boss_age_idx by #2, in order of #3 desc, #0
-->   index same by #2, in order of #3 desc, #0
-->   declared users_boss_fkey [2]
DROP INDEX users_boss_age_idx
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, boss integer, age integer) key [0] revision 0
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
-->   index same by #2, in order of #3 desc, #0
-->   declared users_boss_fkey [2]
ALTER TABLE users DROP boss
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, <boss integer>, age integer) key [0] revision 1
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
--> 4 tables, 0 sources, 1 sequences, 0 unvalidated

-- A constraint that existing rows break is undone, with all else that its statement added.
ALTER TABLE users ADD nick text DEFAULT 'x', ADD CHECK (age < 9), ADD UNIQUE (age)
--> undone after 23505: duplicate key
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, <boss integer>, age integer, <nick text>) key [0] revision 8
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
ALTER TABLE users ADD token uuid NOT NULL DEFAULT gen_random_uuid()
--> undone after 0A000: adding a column whose default is not constant to a table with rows is not supported
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, <boss integer>, age integer, <nick text>, <token uuid>) key [0] revision 11
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
ALTER TABLE users ADD joined timestamptz NOT NULL DEFAULT now()
--> table users (id integer! = Ambient(NextVal)(4)::integer, email text, <boss integer>, age integer, <nick text>, <token uuid>, joined timestamp with time zone! = Ambient(Now)()) key [0] revision 13
-->   check users_age_check: #3 > 0
-->   unique users_email_key [1]
ALTER TABLE log ADD n serial, ADD PRIMARY KEY (n)
--> tasks: 4
--> table log (line text, <row id uuid! = Ambient(RandomUuid)()>, n integer! = Ambient(NextVal)(8)::integer) key [1] revision 5
-->   unique log_pkey [2]
--> claims log_pkey (n integer!, row id uuid!) key [0] revision 0
--> 5 tables, 0 sources, 2 sequences, 0 unvalidated
ALTER TABLE users DROP email, ALTER age SET NOT NULL
--> 0A000: an ALTER TABLE that both drops or retypes and checks existing rows is not supported
DROP TABLE users, log
--> 1 tables, 0 sources, 0 sequences, 0 unvalidated
