-- Whether the table `c` may be published. PostgreSQL would refuse its updates and deletes if it had no key,
-- or from version 18 if a column of that were generated. An earlier stream would lack such a column.
EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    AND (c.relreplident = 'f' OR attnum IN (
        SELECT unnest((indkey::int2[])[0:indnkeyatts - 1]) FROM pg_index
        WHERE indrelid = c.oid AND indisvalid AND indimmediate
            AND CASE c.relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END))
    HAVING bool_and(attgenerated = ''))
