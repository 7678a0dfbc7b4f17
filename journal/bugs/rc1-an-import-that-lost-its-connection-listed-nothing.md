# rc1: an import that lost its connection late kept its tables, and listed no omission

**Who found it.** An outside test of the operator's tools.

**How it showed.** The node of `--into` died while indexes were being built, and the command said only `connection closed`. The tables stayed, a second run was refused, and nothing had named the trigger and the index that they lacked.

**Cause.** `COMMIT` takes effect long before it is answered, and any error dropped the report. [qc5](qc5-an-interrupted-import-kept-its-tables-in-silence.md) had covered only a signal.

**Fix.** A failure at a time when the tables may have appeared prints the report, and says that they may have. The command still fails. Where the schema appears in parts, each definition that was still to come is listed as `may be missing`.

**Test.** `an_import_that_loses_its_connection_as_its_tables_appear_still_lists_its_omissions`, in the process tests.

**Cost.** None.
