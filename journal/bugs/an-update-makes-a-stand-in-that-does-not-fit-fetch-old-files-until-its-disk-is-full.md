# An UPDATE filled a stand-in that did not fit

**How it showed.** The UPDATE gave 53100 after 10 s, and loads failed for as long as the host was away. An independent test found it.

**Cause.** A patch needs its base on both copies, and the mirror fetched bases as new rows.

**Fix.** A mirror that has been told to fetch no old file takes a patch without its base, if its manifest names that base already. It counts as missing either way. Such a mirror fetches a clone's bytes only down to a stand-in's floor.

**Test.** `crates/cli/tests/bugs/disks/an-update-makes-a-stand-in-that-does-not-fit-fetch-old-files-until-its-disk-is-full.py`. **Cost.** The other columns of patched rows keep one live copy, as they had before the UPDATE. Such a CLONE may give 53100.
