# Large writes could share one entry without bound

**How it showed.** By reading: a dozen writes of 90 MB that queued for one shard would have gone as one request, of over the 1 GiB
that a link carries.

**Cause.** The outbox ended a batch by its number of ops alone.

**Fix.** A batch holds at most 4 MiB, or one write.

**Test.** `crates/shard/src/client/outbox.rs`: `a_flight_is_bounded_in_bytes_and_a_large_write_goes_alone`.
