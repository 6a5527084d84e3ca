# A host without copies never took a stand-in

**Seen.** One of three hosts died, and writes were refused though the third was up with every slot free.

**Cause.** The leader knew a host to be up only from the heartbeats of its copies.

**Fix.** It also calls the host process of each host that has no copy, and one that answers can take stand-ins.

**Test.** The reproduction.

**Cost.** Two small calls a second to each such host, with a call that exists already. Its disk is first tried when it gets a copy.
