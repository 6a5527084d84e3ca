# One host that lost the archive stopped a follower and its promotion

- **Found by** an independent test.
- **How it showed.** One of a follower's hosts lost its mount. The follower took no further commit, and `promote --accept-loss` dropped commits that were all in the archive.
- **Cause.** Only primaries and the leader read the archive, and nothing moved them. A first site gets round that through its mirrors, but a catch-up is a write.
- **Fix.** While catch-ups fail or are slow, the leader has each host open the archive. One that fails both before and after another succeeds has its primaries switch over, and its leader hand over. The primaries return once it reads again.

  | Option that lost | Why |
  | --- | --- |
  | Count the host as degraded | Its mirrors work, and stand-ins would copy all of its data. |
  | The primary reads through its mirror | A second path for every read of the archive, and the leader would still have to move. |
  | Switch over at the first failure | An archive that is down for all would pass the roles round. |
- **Test.** The reproduction of this name, for a standby's host and for the leader's.
- **Cost.** A small read for each host every 2 s, only while the follower is held up or a host is cut off. A new leader finds such a host afresh. Reads that hang are known only after two timeouts of 30 s. In one run each on a busy machine, the follower then stood still for 72 s, or for 140 s if it was the leader's host. No test covers that.
  The first copy, before the cluster follows, still needs every host to read the archive.
