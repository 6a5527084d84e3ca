# A volatile call in a portal misses the writes between fetches (open)

- **Found by** the work on [volatile calls in cursors](../volatile-calls-in-cursors.md), which left this case.
- **How it shows.** A client spends 40 after each row. A declared cursor gives the credit left as 100, 60 and 20, and a portal of the same query gives 100 three times.
- **Cause.** Only declared cursors and loops compute volatile outputs again at a fetch.
- **Tried.** Nothing for portals.
- **Left to try.** Open a portal that is executed with a row limit as a cursor is, with the calls' inputs as hidden columns.
- **Test.** `routines/a-volatile-call-in-a-portal-misses-the-writes-between-fetches.py`, an expected failure.
