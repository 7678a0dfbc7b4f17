-- Whether the large catalogs may have changed, without reading any. Operands are computed from the left.
--
-- A backend remembers what it has looked up, and forgets each of these at any news of its kind: that no function or
-- operator has some name, that no relation has some file, and a configuration of text search. So looking again uses
-- an index only after such news. Releases that have not been tried may remember more.
SELECT SCANS + 0 * num_nulls(to_regproc('tributary_tripwire'), to_regoper('@#@#@'), pg_filenode_relation(0, 1),
            to_tsvector((3748 + 0 * pg_backend_pid())::regconfig, '')) <> SCANS
        OR NOT current_setting('track_counts')::bool
        OR current_setting('server_version_num')::int >= 190000,
    -- This is when the statement was last parsed, as it is again at any news of a schema.
    'now'::timestamptz
