# An advisory lock can stay held after its call has failed (fk1)

**Found by** a test of [the one deadline](hi5-setval-ignored-its-timeout.md).

**How it showed.** Of 22 calls of `pg_advisory_lock` that got `57014` or `40001`, 5 kept their lock.

**Cause.** The statement and its implicit commit can be interrupted after the grant. A timeout always could do that, and now a cancellation can too.

**Not fixed,** and nothing was tried. The failure should give back the locks whose grant the client has not been told of.
