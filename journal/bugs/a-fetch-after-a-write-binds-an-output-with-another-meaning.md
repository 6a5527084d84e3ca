# A fetch after a write bound an output with another meaning

- **Found by** a review of the fix of [volatile calls in cursors](../volatile-calls-in-cursors.md). No release had it.
- **How it showed.** A column lost its collation, a literal was read in a new zone, and a sort key with another spelling was computed again. ORDER BY took a hidden output's number, and a renamed function gave 42883.
- **Cause.** The output was bound anew, from its text and from inputs that had only a type.
- **Fix.** Inputs keep their collations, and literals the cursor's context. Keys of ORDER BY, GROUP BY and windows are compared without qualifiers or casts. A number beyond the written outputs, a collation in doubt, or a name that has changed its meaning leaves the values as they were first computed.
- **Tests.** The regression script of this name, and `volatile_calls_computed_again.sql`.
- **Cost.** In those last cases the function misses later writes, as it did before.
- **Since.** [A refusal](../volatile-calls-in-cursors.md) has replaced this, with tests of its own.
