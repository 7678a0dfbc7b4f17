# qc5: an import that was interrupted late kept its tables, and listed no omission

**Who found it.** An outside test of the operator's tools.

**How it showed.** After Ctrl-C while indexes were being built, it said that it dropped what it had made. The tables stayed, a second run was refused, and nothing had named the trigger and the index that they lacked.

**Cause.** The interruption dropped the work and its report, although `COMMIT` had been sent.

**Fix.** From then on, an interruption only says that the import goes on. A second one still ends it at once, and the message says that this costs the list.

**Test.** `an_import_that_is_interrupted_once_it_has_sent_its_commit_still_lists_its_omissions`, in the process tests.

**Cost.** None.
