# ad7, op4: `import` ignored libpq's variables

**Found by** outside reviews of the admitted limits and of the operator's tools.

**How it showed.** Under `PGSSLMODE=verify-full` a tap saw the password and the rows. With `PGPORT` or `PGDATABASE` set, the import copied another database than psql reached, and exited 0.

**Cause.** `import` and `follow` each picked a few keys out of the string, and left the rest to `tokio-postgres`, which reads no variables.

**Fix.** Both use `security/src/destination.rs`. A demand that it cannot meet (`require_auth`, `sslcrl`, `service`, GSS, TLS 1.3 only) is refused, from a variable too. `follow` also ignored `hostaddr`.
The syntax is our own code (`conninfo.rs`), since the library gives a URL with no port the port 5432, and so cannot say whether `PGPORT` applies. `~/.pgpass` is still not read.

**Test.** `process/destinations.rs`. Both tests fail on the build before. The test of an empty password now sets that itself, since libpq takes an empty one in a URL for none.

**Cost.** An import now uses TLS where the source offers it, which was not measured. It does not fall back to plain text if that login is refused.
