# A call that no row needs is made above a LIMIT, and never ends (open)

- **Found by** the work on [unneeded calls](../unneeded-calls.md), which left this case.
- **How it shows.** `CASE WHEN parts > 1 THEN instalments(12, 0) ELSE 1 END` runs until it is cancelled, though no row takes that branch. It does so beside `random()`, and above a LIMIT, a recursion or a system view.
- **Cause.** The session makes a call with constant arguments before its statement. A trial run tells whether a row needs it, but only where two runs must compute the same rows.
- **Tried.** The trial run, which mended the other cases.
- **Left to try.** Keep the trial's input rows for the real run, or let the plan ask the session for the value when a row first needs it.
- **Test.** `routines/a-call-that-no-row-needs-is-made-above-a-limit-and-never-ends.py`, an expected failure.
