# One session's savepoints kept others from preparing a statement

- **Seen:** `memory::statements_and_sessions_that_cannot_fit_harm_no_other` failed once: beside the `savepoints` hog, the neighbour got 53200. It did so in 17 of 200 more trials.
- **Cause:** The process held about 137 MiB that no account covered. That counted against a session only if others held much. So a lone hog kept 535 MiB, and the 137 were then held against the neighbour's prepared statement.
- **Fix:** It counts against whatever a session keeps, once clients hold half of the pool, that session included. None of 250 trials failed after that, and the test is unchanged.
- **Test:** `a_lone_client_whose_estimates_are_low_leaves_room_for_another_to_keep_a_little`, in `memory/src/ledger.rs`. A lone hog on a new cluster did not show it.
- **Cost:** A session that keeps over 380 MiB of a coordinator's 1 GiB is refused sooner, by as much as no account covers.
