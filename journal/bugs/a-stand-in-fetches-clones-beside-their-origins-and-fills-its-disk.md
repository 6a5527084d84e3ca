# A stand-in fetched clones beside their origins

**How it showed.** Eight generations of clones took several times the room that the leader had promised. An independent test found it.

**Cause.** Four transfers ran at once, and a clone was linked only if its origin had arrived.

**Fix.** Transfers of files with one length and checksum take turns. The later one then finds the first.

**Test.** `crates/cli/tests/bugs/disks/a-stand-in-fetches-clones-beside-their-origins-and-fills-its-disk.py`. **Cost.** None that was seen.
