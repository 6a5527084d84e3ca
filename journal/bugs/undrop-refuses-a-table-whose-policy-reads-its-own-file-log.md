# UNDROP refuses a table whose policy reads its own file log

**Found by** an independent test.

**How it showed.** UNDROP gave 42704.

**Cause.** The table was made with its policies before its logs were.

**Fix.** The logs that its policies read come back first, under their old ids. `restore --table` gives new ids, and still looks for such a log by name.

**Test.** `crates/cli/tests/bugs/past/undrop-refuses-a-table-whose-policy-reads-its-own-file-log.py`

**Cost.** None.
