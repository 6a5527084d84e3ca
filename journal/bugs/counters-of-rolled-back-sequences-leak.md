# The counters of rolled-back sequences leaked

- **How it showed.** Found by reading: they stayed until the next term, whose first commit then removed them all, and could be too large to commit.
- **Cause.** The leader did not know when their transactions had ended.
- **Fix.** It notes the transaction of each counter whose definition has not committed, and a later commit removes those that were rolled back. No
  commit removes more than 2,000.
- **Tests.** `the_counters_of_sequences_that_were_rolled_back_are_not_left_for_the_next_term` reads the log, since no view shows the counters.
  `many_counters_without_a_sequence_are_removed_by_several_commits` checks the limit for those of earlier terms,
  and `many_counters_that_are_abandoned_together_are_removed_by_several_commits` for those of this one.
- **Cost.** None.
