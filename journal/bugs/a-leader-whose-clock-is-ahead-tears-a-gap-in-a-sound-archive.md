# A leader whose clock was ahead tore a gap in a sound archive

- **Found by** an independent test of the archive.
- **How it showed.** With the leader's clock over 30 s ahead, dropping a large table gave up the archive's hold at once. No release had this.
- **Cause.** Commits had come to be dated by the cluster's clock, but their age was still taken from the host's.
- **Fix.** A coordinator takes from the cluster's clock every time that it compares with a stored one: the archive's lag, hold and leases, a follower's lag, a kept snapshot's date, and a password's expiry.
- **Tests.** The reproduction of this name.
- **Cost.** None.
