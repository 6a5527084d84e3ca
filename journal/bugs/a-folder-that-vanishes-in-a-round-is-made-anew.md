# A folder that vanished in a round was made anew

**How it showed.** The first run of `faults --archive` with a failing archive could not put the folder back, since files and manifests had been written in its place. On a real mount point they would be hidden when it is mounted again, and a record could name them, or be among them.

**Cause.** A writer looked for the marker once, at the start of its work, and the store makes whatever folders a write needs.

**Fix.** Every write opens the folder, finds the marker through that descriptor, and writes through it. A look before and after each write was rejected, since the folder can leave and return between the two.

**Test.** The reproduction. **Cost.** One `open` and one `stat` for each object. `archive verify` names what an earlier build lost in this way.

**Left.** Until its first record, an archive is claimed again in each round, and that does make its folder.
