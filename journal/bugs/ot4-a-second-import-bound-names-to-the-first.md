# ot4: a second schema's definitions were bound to the first's tables

**Found by** an outside test of the operator's tools.

**How it showed.** A view added up another schema's rows, and a foreign key cascaded from the wrong table.

**Cause.** Definitions are offered as text, and only clashes between `public` and the one schema were looked for.

**Fix.** A definition is also left out if it uses something of `public` whose name any schema shares, or a view whose name the cluster had already. An enum whose name the cluster has with other labels becomes text.
A name that only `public` has is still taken to be the cluster's table, so that importing `public` and then another schema keeps the keys between them.

**Test.** `a_second_schema_is_never_bound_to_the_first`, which fails on the build before.

**Cost.** A foreign key to `public.users` is left out if another schema has a `users`, even if that was not imported.
