# The counters of rolled-back sequences leaked

- **How it showed.** Found by reading: they stayed until the next term, whose first commit then removed them all, and could be too large to commit.
- **Cause.** The leader did not know when their transactions had ended.
- **Fix.** It notes the transaction of each counter whose definition has not committed, and a later commit removes those that were rolled back. No
  commit removes more than 2,000.
- **Tests.** None yet, since no view shows the counters.
- **Cost.** None.
