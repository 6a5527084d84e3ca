# A segment whose commits were all archived was not rebuilt if a base was due

- **Found by** an independent test.
- **How it showed.** After a gap or a raise of the version, a destroyed segment gave 57P03 for good, and only a rollback was offered.
- **Cause.** The rebuild waited for one more record, with the drop of the temporary tables. A base needs every segment, so that never came.
- **Fix.** The rebuild writes nothing to the archive, and waits for nothing. Its manifest refuses the snapshots from before the drop. The leader, and no longer the copy, checks that a round's commits were not reclaimed.
- **Test.** The reproduction of this name, with a gap in place of the raise from version 5, which this build does not serve.
- **Cost.** None.
