# A host's loss rolls back a transaction whose table was sorted meanwhile

- **Found by** an independent test.
- **How it showed.** The COMMIT of an UPDATE got 40001 after a sort of its table and the loss of any host.
- **Cause.** Only the primary that sorted knew where it had put each row, so the promoted mirror could not follow the deletes.
- **Fix.** From cluster version 7 the primary sends that order to the mirror, page by page, before it votes on the sort's commit. Putting it in the write set would have put four bytes a row in the log. Holding sorts back for open writers would starve them, and would not help a snapshot that writes later.
- **Left.** A mirror that was appointed or restarted after the sort, or had no room for the order, lacks it. A second fault then still gives 40001.
- **Test.** The reproduction of this name.
- **Cost.** A sort's commit sends up to five bytes a row, and the mirror keeps four in a temporary file for as long as the primary does.
