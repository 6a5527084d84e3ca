# A copy of the hosts' folders ran on the original's data disks

**How it showed.** A rehearsal on the copy deleted the original's rows, and the original then refused every statement. An independent test found it.

**Cause.** A disk was marked only with its host's name and cluster, which a copy shares.

**Fix.** A disk names the folder that uses it, and is not taken from one that is still there and lists it. If that folder is out of sight, or the disk is from release 0.5, a folder whose mark is younger than the disk's must name the disk with `--disk`.

**Test.** `crates/cli/tests/bugs/disks/a-copy-of-the-hosts-folders-runs-on-the-originals-data-disks.py`. **Cost.** A folder that was restored to another path needs `--disk` once. A copy that takes the original's very path cannot be told from it.
