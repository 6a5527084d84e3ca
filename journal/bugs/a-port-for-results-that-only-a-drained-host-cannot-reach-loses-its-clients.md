# A port for results that only a drained host could not reach lost its clients

**Showed.** An independent review found it by reading [the trial of that port](a-leader-whose-port-for-results-is-blocked-keeps-leading.md), before any release had that.
If a drained host's firewall stopped its own dials, the other standby, which could serve, would refuse every client.

**Cause.** A coordinator's dials stand for those of the segments on its host. But no query needs a drained host's segments.

**Fix.** A coordinator makes no trials while its host is drained, and forgets what it had found.

**Test.** The reproduction.

**Cost.** None.
