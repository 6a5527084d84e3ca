# One host that could not reach the archive stopped it for all

**How it showed.** The lag grew for as long as that lasted. An independent test of backup and restore found it.

**Cause.** A round needed the leader and every primary.

**Fix.** A segment's mirror is asked if its primary fails. A leader hands over if, twice in a row, it fails where a standby's host succeeds.

**Test.** The reproduction, and `a-leader-that-cannot-reach-the-archive-stops-it-for-all.py`. **Cost.** A handover ends open transactions.
