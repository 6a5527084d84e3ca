# A leader whose clock was behind hid the archive's lag

- **Found by** an independent test of the archive.
- **How it showed.** `lag_seconds` stayed 0 while the archive was stalled. No release had this.
- **Cause.** Commits had come to be dated by the cluster's clock, but their age was still taken from the host's.
- **Fix.** A coordinator takes from the cluster's clock every time that it compares with a stored one: the archive's lag, hold and leases, a follower's lag, a kept snapshot's date, and a password's expiry.
- **Tests.** The reproduction of this name.
- **Cost.** None.
