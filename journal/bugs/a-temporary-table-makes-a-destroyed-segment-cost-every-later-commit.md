# A temporary table made a destroyed segment cost every later commit

- **Found by** an independent test.
- **How it showed.** A segment whose last commit wrote only a temporary table was not rebuilt, and stopped the archive's records for all.
- **Cause.** The rebuild and the rounds went by the segment's last commit of any kind.
- **Fix.** The log keeps each segment's last commit of a lasting storage. The rebuilt manifest stands at the last commit, but dates its files at the archive's, or the next increment would list them all again.
- **Test.** The reproduction of this name.
- **Cost.** One optional field for each segment, from cluster version 7.
- **Left.** A commit's record does not say which storage it wrote where. One that writes a lasting table anywhere counts as lasting on all of its segments.
