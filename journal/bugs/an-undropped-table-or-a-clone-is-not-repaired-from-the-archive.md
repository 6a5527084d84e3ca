# An undropped table or a clone was not repaired from the archive

- **Found by** an independent test.
- **How it showed.** With a block bad on both copies, it gave XX001 for good, though the archive had the file sound.
- **Cause.** Its file is a link under a new id, and only that id was asked for.
- **Fix.** Every read and repair also asks for the file's `origin`, in the archive and on the other copies. A clone of a clone is whole once its source has been repaired, which the next round brings about.
- **Test.** The reproduction of this name.
- **Cost.** A few more requests for a file that nobody has.
