# `clock_timestamp()` was behind on a segment that got its job late

- **Found by** a review of the fix.
- **How it showed.** After a pause of 1.8 s, with all clocks right, rows were stamped before the segment ran. No release had this.
- **Cause.** All the time since a job was sent was taken for an error of the segment's clock.
- **Fix.** A clock is taken to be ahead only by over a minute, which no job's delay reaches.
- **Tests.** The reproduction of this name.
- **Cost.** A segment's clock that is under a minute ahead is not corrected.
