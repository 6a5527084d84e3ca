# A long statement keeps its turn to parse

- **Seen:** While one very long statement ran, an INSERT of a thousand rows waited 60 s to be parsed. So did each long EXECUTE of a long DO block.
- **Cause:** A turn lasts until its statement ends, and one statement can take the whole queue.
- **Fix:** Statements of up to about 70,000 spaces and marks also have a queue of their own, which longer ones cannot enter. A routine does not wait if its client's statement has a turn. The turn is still kept to the end, since so is the tree: to give it up sooner would turn waits into 53200. So a very long statement still waits for another, for at most 60 s.
- **Test:** The reproduction of this name.
- **Cost:** Trees of a further sixteenth of the coordinator's cap may be admitted at once. They are counted as before.
