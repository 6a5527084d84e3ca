# A VACUUM behind another was outside the search for deadlocks

- **How it showed.** With an advisory lock in the cycle, three sessions waited for ever.
- **Cause.** The turns of compactions had a lock manager of their own.
- **Fix.** A turn is an ordinary lock. The transaction that has CLUSTER's turn is known to wait for its present step. In a cycle, whoever waits for a turn gives way first: VACUUM skips the table, and CLUSTER gets 40P01.
- **Tests.** The reproduction; `a_cycle_may_pass_from_the_holder_of_a_turn_to_its_step_and_then_fails_whoever_awaits_the_turn`.
- **Cost.** None. The new kind of lock is declared as a format, but is never sent.
