# A statement that was run again saw its own earlier draws

- **Seen:** By an independent review. A statement that read `currval`, `lastval` or a sequence's `last_value`, and then drew, got the last value of its first attempt in place of the one from before it began.
- **Cause:** [A later attempt is given the same values](statement-that-is-run-again-draws-twice.md), but the session still remembered them as drawn. Any retry showed it, and a better plan or a recall now restarts a statement that has drawn.
- **Fix:** Each attempt starts by taking back what its query did to `currval` and `lastval`, unless another statement has drawn since. Until it draws from a sequence, it reads the position that the query read before its first draw (`Traces`, in `dispatch/src/sequences.rs`).
- **Test:** The reproduction of this name, and a unit test in that file.
- **Cost:** A few words for each sequence that a query uses. An attempt that is the first to read `last_value` sees the counter as it stands, beyond the values that it has yet to be given, as if another session had drawn them.
