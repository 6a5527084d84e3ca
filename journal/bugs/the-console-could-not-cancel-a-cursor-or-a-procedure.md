# The console could not cancel a cursor or a procedure

- **Found by** an independent test of the console.
- **How it showed.** Cancel said that the query had ended, for a FETCH and for a procedure that loops over short queries. A busy DO block and a write that waited for a lock were not listed.
- **Cause.** The page knew only queries, and cancelled one only while it was its session's latest. A statement can have none, or many, and a cursor's query outlasts its statement.
- **Fix.** Every active session is listed. Cancel names the statement, by its session and its start, or else the open query.
- **Tests.** `whatever_runs_can_be_cancelled` and `so_can_a_cursor` in `crates/cli/tests/sql/console_truth.py`, in Chromium.
- **Cost.** None.
