# An empty copy was shown as a working primary

**Seen.** With the only whole copy down, `status` and `gp_segment_configuration` showed an empty one as a primary that was up.

**Cause.** The roster called the preferred home the primary of a segment that had none.

**Fix.** It does so only while that copy does not answer. `status` says that the segment has no primary, and names the hosts whose copies are silent, in `waiting` too with `--json`.

**Test.** The reproduction.

**Cost.** None.
