# Small commits used up the reserve

**How it showed.** VACUUM gave 53100 on disks that small commits had taken below 32 MiB. An independent test found it.

**Cause.** Each copy put 8 MiB in its log without looking at the disk. The mover's steps did the same once they were small enough.

**Fix.** Below the floor of merges, a copy logs only a 64th of the reserve of new rows.

**Test.** `crates/cli/tests/bugs/disks/small-commits-use-up-the-reserve-so-that-delete-and-vacuum-free-nothing.py`. **Cost.** One `statvfs` for each small file. Disks under about 460 GiB refuse small commits sooner. Only the primary's disk is looked at.
