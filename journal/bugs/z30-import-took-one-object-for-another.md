# The import took one object for another of its name

**How it showed.** With `--schema app`, a foreign key to `public.users` came to refer to the imported `app.users`, and its
`ON DELETE CASCADE` deleted rows that the source would have kept. A view of `public.users` showed the other table's rows, and a
column of an enum in `public` sorted as the schema's own enum of that name. A view or a default that called a user's
`length(varchar)` called the built-in one. The import exited 0, and listed none of these definitions.

**Cause.** Definitions are offered as PostgreSQL prints them. To the cluster, `public` is the imported schema, and every function
is a built-in one.

**Fix.** The import asks what each definition depends on. One that uses a user's function or operator, or something in `public`
whose name the imported schema also has, is left out and listed. Such a column becomes `text`.

**Test.** `crates/tributary/tests/process/transfer.rs`: `an_import_does_not_take_one_object_for_another_of_its_name`.

**Cost.** A definition is also left out if the user's function did just what the built-in one does.
