# A statement that was planned again drew twice

- **How it showed.** Now and then the fuzzer's seed 2 found a sequence moved by 10 for an INSERT of 5 rows. Alone, the statement did so in 16 runs of 450, and each had been planned again.
- **Cause.** A running query may be stopped for a better plan unless it has an effect, and `nextval` did not count as one. What the first attempt had drawn was skipped.
- **Fix.** At first, an attempt could either draw or be stopped for a better plan, whichever came first. The statement then drew twice in none of 450 runs, but one that had drawn kept its plan, however wrong.
  Now the next attempt is [given the same values](statement-that-is-run-again-draws-twice.md).
- **Tests.** The unit tests of `Draws`, in `dispatch/src/sequences.rs`, and `queries/statement-that-is-run-again-draws-twice.py`. That seed meets the case only by chance. `sql/replanning.rs` checks that a statement that draws is still planned again, and skips no value.
- **Tried first.** Never planning such a statement again. One query went from 0.1 s to 6.6 s.
