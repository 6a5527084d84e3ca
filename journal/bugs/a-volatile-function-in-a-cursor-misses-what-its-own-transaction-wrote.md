# A volatile function in a cursor missed what its own transaction wrote

- **Found by** an independent test of routines.
- **How it showed.** A loop that fetched each order with the credit left spent 180 of 100.
- **Cause.** The function was part of the cursor's plan, which runs ahead on one view.
- **Fix.** Once the transaction has written what the function reads, [each fetch computes those outputs again](../volatile-calls-in-cursors.md).
- **Tests.** The reproduction of this name, and `volatile_calls_at_each_fetch.sql`.
- **Cost.** One small query for each such fetch, or for each 1,024 of its rows.
- **Still open.** See the same entry.
- **Since.** [A refusal](../volatile-calls-in-cursors.md) has replaced this, with tests of its own.
