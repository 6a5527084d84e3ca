# A rollback just after the archive returned discarded a segment that could be made whole

- **Found by** an independent test.
- **How it showed.** For 15 s after an archive was mounted again, `rollback --accept-loss` discarded the commits of a segment that would have come back by itself.
- **Cause.** A copy answered "the archive lacks it" for any failure, and remembered a failure for 15 s. An archive that was opened before it was unmounted also reported each file as missing.
- **Fix.** [One judge](../whole-or-not.md) answers yes, no or not known, and only no allows a rollback. A file is absent only if the archive's marker is there before and after the look-up. An inspection forgets earlier failures.
- **Test.** The reproduction of this name.
- **Cost.** Three more requests for each file that the archive lacks. A rollback is refused while none of the segment's hosts reaches the archive, where it could not have ended anyway.
