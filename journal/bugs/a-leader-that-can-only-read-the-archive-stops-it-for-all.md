# A leader that could only read the archive stopped it for all

**How it showed.** With the folder read-only on the leader's host alone, nothing was archived. A review of the archive's fixes found it.

**Cause.** The leader compared its host with a standby's by reading the marker.

**Fix.** Both hosts also write a small object, and delete it.

**Test.** The reproduction. **Cost.** Two more requests from each every five seconds while the archive is failing.
