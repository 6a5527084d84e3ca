# One rack's wrong clocks outvoted the other two

- **Found by** an independent test of the past.
- **How it showed.** With the first three hosts ahead together, a leader whose clock was right went by them, and later moments lacked commits. No release had this.
- **Cause.** A coordinator read the first four hosts, and neighbours share a rack.
- **Fix.** `hosts_to_read` takes them from each rack in turn.
- **Tests.** The reproduction of this name.
- **Cost.** None.
