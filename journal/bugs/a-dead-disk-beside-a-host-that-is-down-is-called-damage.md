# A dead disk beside a host that was down was called damage

**Showed.** A query got XX001, though no data was lost.

**Cause.** Every block that neither copy supplied was taken for damaged.

**Fix.** If this disk cannot read the block and another copy does not answer, it is 57P03, naming the segment. A block that fails its checksum is still XX001.

**Test.** The reproduction.

**Cost.** None.
