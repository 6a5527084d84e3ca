# An UPDATE filled a stand-in that did not fit

**How it showed.** The UPDATE gave 53100 after 10 s, and loads failed for as long as the host was away. An independent test found it.

**Cause.** A patch needs its base on both copies, and the mirror fetched bases as new rows.

**Fix.** The heartbeat tells a primary that its mirror cannot be filled, and it then moves rows instead. Such a mirror fetches a clone's bytes only down to a stand-in's floor.

**Test.** `crates/cli/tests/bugs/disks/an-update-makes-a-stand-in-that-does-not-fit-fetch-old-files-until-its-disk-is-full.py`. **Cost.** Such an UPDATE writes whole rows, and such a CLONE may give 53100. An UPDATE that patches before the leader has seen the stand-in's disk still fetches bases.
