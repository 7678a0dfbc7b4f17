-- Statements that the gateway runs itself.
CREATE TABLE t (a int PRIMARY KEY, b varchar(3), c int DEFAULT 7)
--> table t (a integer!, b character varying(3), c integer = 7) key [0] revision 0
BEGIN; START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; END; ABORT
--> Transaction(Begin(Modes { read_only: None, isolation: None }))
--> Transaction(Begin(Modes { read_only: Some(true), isolation: Some("repeatable read") }))
--> Transaction(Commit)
--> Transaction(Rollback)
SAVEPOINT a; ROLLBACK TO a; RELEASE SAVEPOINT a
--> Transaction(Savepoint("a"))
--> Transaction(RollbackTo("a"))
--> Transaction(Release("a"))
SET TRANSACTION READ WRITE; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE
--> Transaction(Set(Modes { read_only: Some(false), isolation: None }))
--> Transaction(SetDefault(Modes { read_only: None, isolation: Some("serializable") }))
SET tributary.token = 'a;b'; SET LOCAL statement_timeout TO 100; SET search_path = a, "B"; SET TIME ZONE 'UTC'; SET "DateStyle" TO DEFAULT
--> Set { name: "tributary.token", value: Some("a;b"), local: false, tag: "SET" }
--> Set { name: "statement_timeout", value: Some("100"), local: true, tag: "SET" }
--> Set { name: "search_path", value: Some("a, \"B\""), local: false, tag: "SET" }
--> Set { name: "timezone", value: Some("UTC"), local: false, tag: "SET" }
--> Set { name: "datestyle", value: None, local: false, tag: "SET" }
RESET tributary.token; RESET ALL; SHOW tributary.token; SHOW TRANSACTION ISOLATION LEVEL; SHOW ALL
--> Set { name: "tributary.token", value: None, local: false, tag: "RESET" }
--> ResetAll
--> Show { name: "tributary.token" }
--> Show { name: "transaction_isolation" }
--> Show { name: "all" }
DISCARD ALL; DEALLOCATE ALL; DEALLOCATE p; UNLISTEN *; CLOSE ALL; ANALYZE
--> DiscardAll
--> Deallocate(None)
--> Deallocate(Some("p"))
--> Nothing { tag: "UNLISTEN" }
--> Close(None)
--> Nothing { tag: "ANALYZE" }
PREPARE p (bigint) AS SELECT a AS x FROM t WHERE a = $1 -- a comment
--> Prepare p [Some(Int8)] SELECT a AS x FROM t WHERE a = $1
PREPARE p AS SELECT missing FROM t
--> 42703: column "missing" does not exist (at 21)
EXECUTE p ('4')
--> Execute p 4
EXECUTE p (1, 2)
--> 42601: wrong number of parameters for prepared statement: expected 1 but got 2
EXPLAIN (COSTS OFF) SELECT a FROM t WHERE a = $1
--> Explain [Int4]
COPY t (b, a) FROM STDIN
--> #1, #0::character varying(3), 7
--> CopyOptions { format: Text, delimiter: 9, null: "\\N", header: false, quote: 34, escape: 34 }
COPY t FROM STDIN WITH (FORMAT csv, HEADER, QUOTE '''', FREEZE on)
--> #0, #1::character varying(3), #2
--> CopyOptions { format: Csv, delimiter: 44, null: "", header: true, quote: 39, escape: 39 }
COPY t FROM STDIN BINARY
--> #0, #1::character varying(3), #2
--> CopyOptions { format: Binary, delimiter: 9, null: "\\N", header: false, quote: 34, escape: 34 }
COPY t TO STDOUT DELIMITER '|' NULL 'nil'
--> () -> (a integer, b character varying, c integer)
--> CopyOptions { format: Text, delimiter: 124, null: "nil", header: false, quote: 34, escape: 34 }
COPY (SELECT count(*) FROM t) TO STDOUT CSV
--> () -> (count bigint)
--> CopyOptions { format: Csv, delimiter: 44, null: "", header: false, quote: 34, escape: 34 }
COPY t FROM STDIN (FORMAT xml)
--> 22023: COPY format "xml" not recognized
COPY t FROM STDIN (DELIMITER 'ab')
--> 0A000: COPY delimiter must be a single one-byte character
/* nothing */ ;

-- A position counts characters from the start of the whole text.
COMMIT /* é */; SELECT a, nope FROM t
--> 42703: column "nope" does not exist (at 27)
COMMIT; SELECT a a a FROM t
--> 42601: syntax error at or near "a" (at 20)
INSERT INTO t VALUES (1, 'x'), ('y', 'z')
--> 22P02: invalid input syntax for type integer: "y" (at 33)
SELECT a FROM t WHERE a + 1 = 'x'
--> 22P02: invalid input syntax for type integer: "x" (at 31)
