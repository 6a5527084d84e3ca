# A leader that got no large packets kept leading

- **Seen:** With large packets dropped on their way to the leader's host, one client waited 78 s. The leader's own small messages kept the standbys from standing.
- **Cause:** It handed over only to a standby that had relayed its heartbeats, and the replies to those are large.
- **Fix:** With two or more blocked links it hands over without that check, provided that most of the far ends have fewer. See [progress](../progress.md).
- **Test:** The reproduction of this name.
- **Cost:** The handover fails open writes, as a failover does.
