# A prepared statement changed its enum's value (pg14)

- **Found by:** an outside test of clients.
- **How it showed:** a label was renamed, and its name used again. A statement that was prepared earlier then got other rows from a cache than from PostgreSQL.
- **Cause:** PostgreSQL keeps the value that a literal had at the `Parse`. The node read it anew.
- **Fix:** once any enum's labels have changed, an earlier statement is relayed if it has a string and meets an enum. The probe's fingerprint now ends with a stamp of the labels.
- **Test:** `a_prepared_statement_keeps_the_value_that_its_label_had`.
- **Cost:** such a statement gets no hits until it is prepared again, even after a harmless `ADD VALUE`.
