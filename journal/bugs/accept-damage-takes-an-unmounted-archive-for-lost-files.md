# `--accept-damage` took an unmounted archive for lost files

**How it showed.** The archive's folder was away for a moment during a rollback, and 30 sound tables came back as zeros. A review of the archive's fixes found it.

**Cause.** Any object that was not found counted as lost.

**Fix.** What is left of a file is measured by `Archive::length_unless_lost`. It calls an object lost only if the archive's marker is there just before and just after a second look. Otherwise the step fails, and can be run again.

**Test.** The reproduction. **Cost.** Three more requests for each look at a missing object.
