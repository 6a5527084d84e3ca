# An archive that took no writes turned a rebuild into a rollback

- **Found by** an independent test.
- **How it showed.** Both copies of a segment were destroyed while the archive, which had that segment's last commit, could only be read. It was not rebuilt, and `rollback` offered to discard another segment's later commit.
- **Cause.** A rebuild waited for a record through the latest commit, though it had dropped no temporary table, and was given up once a round had failed.
- **Fix.** [One judge](../whole-or-not.md) says whether a segment can be made whole, and a rebuild needs no further record. That was written for other triggers, before this one was known.
- **Test.** The reproduction of this name.
- **Cost.** None.
