# A host that dropped a copy on a hung disk started no other

**How it showed.** When another host died, writes stopped for as long as the disk hung. An independent test found it.

**Cause.** The host waited without limit for the killed process, which also kept its slot's ports.

**Fix.** The host shuts the child's sockets down before it kills it, and waits 3 s at most. That alone did not do: the segment came back as a stand-in, and found its lock still held. So a dropped copy that is stuck on a disk which takes no write loses its link and its lock, and begins anew on another disk. The host reads an unassigned copy's log only on a disk that answers.

**Test.** `crates/cli/tests/bugs/disks/a-host-that-drops-a-copy-on-a-hung-disk-never-starts-another.py`. **Cost.** The host is held up for 8 s. The old folder stays on the hung disk until a later survey finds it.
