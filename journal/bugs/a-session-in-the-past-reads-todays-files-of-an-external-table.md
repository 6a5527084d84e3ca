# A session in the past reads today's files of an external table

**Found by** an independent test.

**How it showed.** Under `ledgerline.as_of`, a total changed when a file arrived.

**Cause.** Only `FOR SYSTEM_TIME` refused an external table.

**Fix.** Reading one gives 42809 wherever a past is in force, since no right answer can be had.

**Test.** `crates/cli/tests/bugs/past/a-session-in-the-past-reads-todays-files-of-an-external-table.py`

**Cost.** A report that joins files with old rows must use `FOR SYSTEM_TIME` for its tables.
