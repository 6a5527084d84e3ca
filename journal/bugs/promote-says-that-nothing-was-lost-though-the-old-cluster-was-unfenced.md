# `promote` said that nothing was lost, though commits were

**How it showed.** After an interrupted promotion and an `unfence`, a second run said that the old cluster had stopped. An independent test of backup and restore found it.

**Cause.** A final record, or a fence's time, was trusted at any age.

**Fix.** Each run renews the fence, and the old cluster answers with a new record. Only that counts, and the minute is measured from now. A mark by `unfence` would not do, since it may not reach the archive.

**Test.** The reproduction. **Cost.** A repeated promotion needs `--accept-loss` if the old cluster has been silent for a minute, even if it had stopped.
