# A call in a branch that no row took was made, and never ended

- **Found by** an independent test of routines.
- **How it showed.** `CASE WHEN is_split THEN instalments(12, 0) END` ran until its timeout, though no row was split. Such calls also sent their notices.
- **Cause.** The session makes each call with constant arguments before its statement.
- **Fix.** A call that reports, or runs for a second, is [put off until a row needs it](../unneeded-calls.md).
- **Tests.** The reproduction of this name, `a-call-that-no-row-needs-sends-its-notices.py` and `calls_that_no_row_needs.sql`.
- **Cost.** A statement with such a call runs its query until a row needs the call, and then runs again. A slow call that is needed loses a second.
- **Still open.** The call is still made if the rows that reach it cannot be computed twice.
