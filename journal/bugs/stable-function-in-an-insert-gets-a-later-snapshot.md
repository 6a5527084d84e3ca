# A stable function in an INSERT got a later snapshot

- **How it showed.** Two calls in one row stored different values.
- **Cause.** The view that a write takes after a call that writes was handed to later calls.
- **Fix.** Calls and their arguments keep the statement's first view.
- **Tests.** `bugs/transactions/stable-function-in-an-insert-gets-a-later-snapshot.py`; `sql/scripts/what_a_write_sees.sql`.
- **Cost.** None.
