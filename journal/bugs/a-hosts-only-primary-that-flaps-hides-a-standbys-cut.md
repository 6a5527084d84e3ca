# A host's only primary that flaps hides a standby's cut

- **Found by** the work on [a primary that flaps beside another](a-primary-that-flaps-hides-a-standbys-cut.md), which left this case.
- **How it shows.** A standby is cut off from a host whose only primary keeps pausing for 2.5 s. It keeps its sessions, whose queries wait. The test watches for 30 s, and a run of 60 s ended no session either.
- **Cause.** `keep_checking` probes only hosts that have a primary that answers the leader. Each pause drops the host's probe, and its count of missed checks.
- **Tried.** Keeping the count when another copy becomes the one to ask, which needs a second primary there.
- **Fix.** The count is set aside while the host has a primary but none that answers. It counts again only when the next call also misses a check, so a host that comes back well costs nothing.
- **Test.** The reproduction of this name.
- **Cost.** None.
