-- Ends the sessions that are called $1 once any of them is in another's way, be it by holding a lock, by
-- being ahead in the queue for one, or by pinning a page that a VACUUM needs. It commits at each look,
-- so that it keeps no snapshot itself.
DO $guard$
DECLARE
    ours int[];
BEGIN
    LOOP
        -- The newest first, since it may rely on a lock that an older one holds.
        ours := ARRAY(SELECT pid FROM pg_stat_activity
            WHERE application_name = $1 AND usename = session_user ORDER BY backend_start DESC);
        EXIT WHEN ours = '{}';
        PERFORM pg_terminate_backend(pid) FROM unnest(ours) AS pid
        WHERE EXISTS (
            WITH locks AS (
                SELECT l.pid, l.pid = ANY (ours) AS is_ours,
                    concat_ws(' ', locktype, relation, virtualxid, transactionid, objid) AS object
                FROM pg_locks l WHERE NOT granted OR l.pid = ANY (ours))
            -- Each call stalls all locking, so it is not made for a queue on one of the app's own rows.
            SELECT FROM locks waiter WHERE CASE
                WHEN NOT is_ours AND object IN (SELECT object FROM locks WHERE is_ours)
                THEN pg_blocking_pids(waiter.pid) && ours END)
        -- Nothing says whose pin is awaited, so it counts as ours if both have the same table locked.
        OR EXISTS (
            SELECT FROM pg_stat_activity waiter WHERE CASE WHEN wait_event_type = 'BufferPin' THEN EXISTS (
                SELECT FROM pg_locks l WHERE locktype = 'relation' GROUP BY database, relation
                HAVING bool_or(l.pid = waiter.pid) AND bool_or(l.pid = ANY (ours))) END);
        PERFORM pg_sleep(0.02);
        COMMIT;
    END LOOP;
END
$guard$
