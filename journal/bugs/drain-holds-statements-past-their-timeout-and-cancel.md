# A drain held statements past their timeout

**Seen.** While the leader's host was drained, `SELECT 1` waited 20 s despite a timeout and a cancel.

**Cause.** The pause came before the statement had begun, and grew without bound.

**Fix.** `statement_timeout` and a cancel end the wait with 57014, and no pause lasts over 30 s.

**Test.** The reproduction.

**Cost.** That limit stalled drains, and [now yields to longer transactions](the-leaders-host-never-drains-while-long-transactions-overlap.md). A statement that is let through starts its timeout afresh.
