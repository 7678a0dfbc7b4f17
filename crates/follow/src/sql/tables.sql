-- Changes when a followed table is rewritten, granted, renamed or dropped, or one of its enums is altered.
(SELECT concat(count(*), '.', sum(xmin::text::int8)) FROM pg_class WHERE oid = ANY(TABLES)),
(SELECT concat(count(*), '.', sum(xmin::text::int8)) FROM pg_enum WHERE enumtypid = ANY(ENUMS))
