# Compaction of a cloned table used up the reserve

**How it showed.** Every disk went down to 32 MiB and stayed there, and no VACUUM worked again. An independent test found it.

**Cause.** Every compaction had the claim of one that gives room back.

**Fix.** A step gets that claim only if the files that it alone holds are larger than what it writes. On a short disk, a file that a named snapshot or a clone keeps is passed over, unless rewriting all its clones would free room.

**Test.** `crates/cli/tests/bugs/disks/a-delete-from-a-cloned-table-lets-compaction-use-up-the-reserve-for-good.py`. **Cost.** A step that drops rows looks once at every file's entry. An open snapshot can still use up the reserve, until it ends.
