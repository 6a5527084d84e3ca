# A host's only primary that flaps hides a standby's cut (open)

- **Found by** the work on [a primary that flaps beside another](a-primary-that-flaps-hides-a-standbys-cut.md), which left this case.
- **How it shows.** A standby is cut off from a host whose only primary keeps pausing for 2.5 s. It keeps its sessions, whose queries wait. The test watches for 30 s, and a run of 60 s ended no session either.
- **Cause.** `keep_checking` probes only hosts that have a primary that answers the leader. Each pause drops the host's probe, and its count of missed checks.
- **Tried.** Keeping the count when another copy becomes the one to ask, which needs a second primary there.
- **Left to try.** Keep it for as long as the host has a primary at all, and only stop counting while that is silent.
- **Test.** `failover/a-hosts-only-primary-that-flaps-hides-a-standbys-cut.py`, an expected failure.
