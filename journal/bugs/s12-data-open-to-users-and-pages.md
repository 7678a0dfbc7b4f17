# Data was open to local users and to web pages

**How it showed.** Any user of the machine could read the tables and the roles' verifiers. A web page whose name was rebound to 127.0.0.1 could read
the dashboard.

**Cause.** Directories were made with the default mode, and the HTTP port ignored `Host`.

**Fix.** A new data directory is 0700, and `store` and `raft` are made so at each start. With neither `--certs-dir` nor `--insecure`, any `Host` but a
loopback one or the node's own name gets 403, except at the two probes.

**Test.** `crates/tributary/tests/process/directories.rs`: `other_users_cannot_read_the_data` and
`a_web_page_cannot_read_the_dashboard_by_a_name_of_its_own`.

**Cost.** A proxy in front of such a node must send a loopback `Host`.
