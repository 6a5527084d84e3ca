# The live views left out a coordinator that had just come back

- **How it showed.** Once, just after a failover, `gp_stat_queries` lacked the queries of another coordinator, and a test failed.
- **Cause.** Only coordinators that the leader's news called linked were asked, and that news is up to 100 ms old.
- **Fix.** All are asked. One that does not answer is given up after 400 ms if it is still not linked, and otherwise after 3 s as before.
- **Tests.** `a_coordinators_queries_are_listed_from_the_moment_that_it_is_back`, in `cli/tests/cluster/sessions.rs`.
- **Cost.** While a coordinator is paused or cut off, each such view takes 400 ms more.
