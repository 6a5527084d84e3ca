# Forged entries stopped a coordinator

- **How it showed.** Once, in the round of `attack.py` in which a member forges orders, a coordinator ended on one of openraft's assertions, `log_id <= committed`.
- **Cause.** openraft trusts the entries that it is sent. The forgery named an entry of a later term than the one committed at its index. That was read from the assertion; the message itself was not kept.
- **Fix.** `check_entries` in `raft/transport.rs` refuses entries that contradict what is committed, have a gap, or whose terms fall or pass the sender's.
- **Tests.** `entries_that_no_leader_could_have_are_refused`, beside it. The attack meets the case only by chance.
- **Cost.** None. The assertion is only in builds for tests; a release would have acknowledged the entries.
