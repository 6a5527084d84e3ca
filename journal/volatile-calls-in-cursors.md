# Volatile calls in cursors

**Problem.** A volatile function in a cursor reads its tables on the cursor's view, so it misses what the transaction writes between fetches. A loop that fetched each order with the credit left spent 180 of 100. This is still open.

**Tried.** The result carried the tables that its volatile functions read, and a fetch failed with 0A000 once the transaction had written one. Calls that PostgreSQL makes before the first row were exempt. That turned the wrong answer into a refusal.

**Why it was withdrawn.** The check was by table, and functions are volatile by default. So it refused a loop that reads `balance(id)` for each account and posts interest to that account alone, which is right without it.

**Left to try.** Make the call at the fetch, on that moment's view. Running the whole query again will not do, since rows without an order cannot be resumed.
