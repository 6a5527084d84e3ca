# A fetch rounded a volatile call to the digits of its first result

- **Found by** a review of the fix of [volatile calls in cursors](../volatile-calls-in-cursors.md). No release had it.
- **How it showed.** After a write, 11.75 came as 12, and 110.00 after 90.00 failed with 22003.
- **Cause.** The output had the narrowest type that held its first value, and later values were cast to that.
- **Fix.** An output that may be computed again is an unconstrained `numeric`, or an array of those, unless its digits were declared.
- **Tests.** The regression script of this name, and `volatile_calls_computed_again.sql`.
- **Cost.** None measured.
- **Since.** [A refusal](../volatile-calls-in-cursors.md) has replaced this, with tests of its own.
