# A table with a declared order gave no room back

**How it showed.** On full disks its VACUUM gave 53100 for the quota of temporary files. An independent test found it.

**Cause.** Every rewrite of such a table was sorted, and a sort spills uncompressed.

**Fix.** On a short disk a step that gives room back takes one file, and keeps its order.

**Test.** `crates/cli/tests/bugs/disks/a-full-cluster-gets-no-room-back-from-a-table-with-a-declared-order.py`. **Cost.** More and smaller steps there.
