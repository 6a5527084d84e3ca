# Draining the leader ended the holders of advisory locks

**Seen.** A standby's session lost its advisory lock to a rival, and was ended.

**Cause.** The handover waited only for open transactions.

**Fix.** A standby reports a session with advisory locks as a transaction that no pause could outlast, and `drain` says that it waits for those.

**Test.** The reproduction.

**Cost.** The leader's host is not drained until those locks are released. Sessions of the drained coordinator itself still end.
