# A dropped role still committed, and could take over a new role of its name

**How it showed.** A client held a simple query open by not reading the rows of a `COPY`. Its role was dropped, and made
again as an administrator. The query then committed, and set the new role's password.

**Cause.** The login was checked only when a message or a statement began, and a change of a role was applied again at
the commit by its name.

**Fix.** The login is checked, by the role's id, after a commit's last wait, before each change of the catalog, and
while a long statement runs. A migration's change of a role is applied again only to the role as it found it, and
otherwise gets `40001`.

**Test.** `crates/node/tests/migrations/meanwhile.rs`: `a_role_that_is_dropped_commits_nothing_that_it_had_begun` and
`a_change_of_a_role_is_not_applied_to_another_of_its_name`.

**Cost.** `CREATE ROLE` in a transaction changes the catalog once more, to reserve its id.
