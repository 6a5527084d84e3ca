# A statement that was planned again drew twice

- **How it showed.** Now and then the fuzzer's seed 2 found a sequence moved by 10 for an INSERT of 5 rows. Alone, the statement did so in 16 runs of 450, and each had been planned again.
- **Cause.** A running query may be stopped for a better plan unless it has an effect, and `nextval` did not count as one. What the first attempt had drawn was skipped.
- **Fix.** Every draw passes the coordinator, which now lets an attempt either draw or be stopped for a better plan, whichever comes first (`Draws`, in `dispatch/src/sequences.rs`). The statement then drew twice in none of 450 runs.
- **Tests.** `an_attempt_draws_or_is_stopped_but_never_both`, beside it, and that seed, which meets the case only by chance. `sql/replanning.rs` checks that a statement that has yet to draw is still planned again.
- **Tried first.** Never planning such a statement again. One query went from 0.1 s to 6.6 s.
- **Cost.** A statement that has drawn keeps its plan, however wrong its estimates.
