# One unanswered upload stopped the archive for minutes

**How it showed.** A bucket left one request unanswered, and nothing was archived for 180 s. A review of the archive's fixes found it.

**Cause.** The fix for slow links gave every transfer three minutes, and a lost request looks like a slow one.

**Fix.** After 30 s, and whenever its age has doubled, a read or write of a bucket is made again beside the first, for up to 30 s. The first answer counts. The parts of a large file are sent by number, so that they can be repeated too. Going back to a first limit of 30 s was not built: on a slow link each primary, and then each mirror, would throw 30 s of progress away.

**Test.** The reproduction, and `one-unanswered-part-of-a-large-file-stops-the-archive.py`. **Cost.** On a link so slow that a part takes over 30 s, the second attempts take up to half of it while they last. A write to a folder is not repeated.
