# Any role could hide from the console

- **Found by** an independent test of the console.
- **How it showed.** A session named `ledgerline console` was missing from the queries, the history and the audit.
- **Cause.** The console left out its own work by that name, which anyone can take.
- **Fix.** A statement is left out only if its text is one of the console's own, in which every function has its schema. Log-ins under that name are counted by role and address, and none is left out.
- **Tests.** `the_consoles_name_hides_nobody` in `crates/cli/tests/sql/console_truth.py`, in Chromium.
- **Cost.** The page of the audit reads all that is kept, and not only its end.
