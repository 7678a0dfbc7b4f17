# Four small faults in front of a PostgreSQL

- **`CREATE CACHE` hung without a word while the follower could not start (w6),** as when an event trigger failed its `CREATE PUBLICATION`. Each attempt changed
  the catalog, which put off the next notice. Notices now go by the clock, and after ten that find the follower in trouble the statement ends with a warning that names it.
  Putting `public` on our own search path would have let that trigger work, but also let users' objects into it.
  The test is `create_cache_says_why_nothing_is_streamed_and_does_not_wait_for_ever`.
- **The built-in provider's locales were taken not to sort as `C` does (w7).** All of them sort by code point.
- **A secure node reset a client that began with TLS (w9),** as `sslnegotiation=direct` does. It now takes one that names the protocol `postgresql`.
- **`sslrootcert=system` was taken for a file's name (w10).** Each node now reads its own machine's authorities, which keeps some 200 KB out of the catalog.
