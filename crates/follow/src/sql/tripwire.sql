-- Whether a function or an operator may have changed, without reading any. Operands are computed from the left.
--
-- A backend remembers what it found under a name, until it hears of a change to any row of that catalog. So
-- looking for the same name again uses the index only after such news. A commit sends its news after it
-- shows, but before it lets go of its id. A backend takes in news when it gets a lock, as on a table that
-- does not exist. Releases that have not been tried may remember more.
SELECT locks, is_news_due,
    pg_stat_get_xact_numscans(2691) + pg_stat_get_xact_numscans(2689)
        + 0 * num_nulls(pg_relation_is_updatable(1, false), to_regproc('tributary_tripwire'), to_regoper('@#@#@'))
        <> pg_stat_get_xact_numscans(2691) + pg_stat_get_xact_numscans(2689)
        OR NOT current_setting('track_counts')::bool
        OR current_setting('server_version_num')::int >= 190000 AS is_tripped
FROM (
    SELECT count(*) AS locks, coalesce(bool_or(mode = 'ExclusiveLock'
        AND age(transactionid) > age(xid(pg_snapshot_xmax(pg_current_snapshot())))
        AND transactionid <> ALL (ARRAY(SELECT xid(pg_snapshot_xip(pg_current_snapshot()))))), false) AS is_news_due
    FROM pg_locks WHERE NOT $1) held
OFFSET 0
