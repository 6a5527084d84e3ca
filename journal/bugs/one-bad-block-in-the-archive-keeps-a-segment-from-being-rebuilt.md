# One bad block in the archive kept a segment from being rebuilt

- **Found by** an independent test.
- **How it showed.** All of a destroyed segment's tables gave 57P03, and a rollback was offered, which would have brought back the same block.
- **Cause.** A copy that is being filled salvages nothing, and a damaged object counted as a missing one.
- **Fix.** Once nothing else is missing, the copy takes such a file as the archive has it. It stays marked as damaged, so it is repaired if a sound form turns up.
- **Test.** The reproduction of this name.
- **Cost.** Needs cluster version 7.
