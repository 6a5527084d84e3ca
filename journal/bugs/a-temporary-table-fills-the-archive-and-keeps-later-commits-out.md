# A temporary table filled the archive

**How it showed.** A user without grants filled one, and no later commit could be archived. An independent test of backup and restore found it.

**Cause.** A segment listed the files of every storage. The partitions of temporary tables were not even marked as temporary.

**Fix.** Those are marked, and no increment, base or early send takes a temporary file.

**Test.** The reproduction, and `temporary-partitions-and-open-transactions-reach-the-archive.py`. **Cost.** None.
