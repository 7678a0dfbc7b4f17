CREATE TABLE p (a int, b int, c int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2), PRIMARY KEY (a, b), UNIQUE (c))
CREATE TABLE k (id serial PRIMARY KEY, a int, b int, c int REFERENCES p (c) MATCH FULL, span interval, FOREIGN KEY (b, a) REFERENCES p (b, a) ON DELETE CASCADE, CONSTRAINT positive CHECK (a > 0))
CREATE SEQUENCE s AS smallint INCREMENT -3
SELECT * FROM information_schema.sequences ORDER BY 3
SELECT * FROM information_schema.referential_constraints ORDER BY 3
SELECT * FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 3, 8
SELECT constraint_name, translate(check_clause, '()', '') FROM information_schema.check_constraints WHERE constraint_name = 'positive'
SELECT column_name, identity_start, identity_increment, identity_minimum, identity_maximum, identity_cycle, domain_name, character_set_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, 1
SELECT routine_name FROM information_schema.routines WHERE routine_schema = 'public' UNION ALL SELECT trigger_name FROM information_schema.triggers
SELECT conname, conindid::regclass::text FROM pg_constraint WHERE contype = 'f' ORDER BY 1
SELECT usename, usesuper, passwd FROM pg_user WHERE usename = current_user
SELECT * FROM pg_get_keywords() WHERE word IN ('abort', 'between', 'left', 'select', 'year', 'isnull', 'null', 'from', 'and', 'ident') ORDER BY 1
SELECT count(*) > 450 FROM pg_get_keywords() k
SELECT typname FROM pg_type t WHERE t.typinput = 'array_in(cstring,oid,integer)'::regprocedure AND typname LIKE '%int4' ORDER BY 1
SELECT has_schema_privilege(nspname, 'USAGE'), has_schema_privilege(oid, 'create') FROM pg_namespace WHERE nspname = 'public'
SELECT has_table_privilege('k', 'insert, select'), has_table_privilege('k'::regclass, 'delete'), has_database_privilege(current_database(), 'connect'), has_sequence_privilege('s', 'usage')
SELECT has_table_privilege(7::oid, 'select')
SELECT has_table_privilege('missing', 'select')
SELECT has_table_privilege('k', 'usage')
SELECT has_schema_privilege('nobody', 'public', 'usage')
SET IntervalStyle = fancy
SET IntervalStyle = iso_8601
SHOW IntervalStyle
INSERT INTO k (span) VALUES ('0'), ('1 year 2 mons 3 days 04:05:06.5'), ('-14 mons 3 days -01:00:00.000001'), ('100 hours'), ('-0.25 s'), ('1 day'), ('59.999999 s'), (NULL) RETURNING span
SELECT span, ARRAY[span, NULL], extract(epoch FROM span)::bigint FROM k ORDER BY id
COPY (SELECT span FROM k ORDER BY id) TO STDOUT
SELECT 'P-1Y-2M3DT-1H-0.5S'::interval
SET TIME ZONE 'Europe/Berlin'
SELECT interval '90 min', timestamptz '2020-01-01 00:00Z'
RESET ALL
SELECT span, span::text FROM k ORDER BY id
CREATE ROLE guest
SET ROLE nobody
SET ROLE guest
SELECT current_user, session_user, current_setting('role'), current_setting('is_superuser'), has_table_privilege('k', 'insert'), has_table_privilege('tributary', 'k', 'insert')
DELETE FROM k
SELECT nextval('s')
CREATE TABLE refused (a int)
RESET ALL
SELECT current_user
RESET ROLE
BEGIN
SET LOCAL ROLE guest
SELECT current_user
COMMIT
SELECT current_user
BEGIN
SET ROLE guest
ROLLBACK
SELECT current_user
SELECT set_config('role', 'guest', false)
DELETE FROM k
RESET SESSION AUTHORIZATION
SELECT current_user
SET ROLE guest
DISCARD ALL
SELECT current_user
DELETE FROM k
