# A zeroed part of a spill file read as empty

- **Found by** a reading of the code, during a test of the close under faults.
- **How it showed.** Only in unit tests. A zeroed page of `SpillPages` read as empty, so a set of rows already seen would forget some. `SpillQueue` took each eight zeros for an empty piece.
- **Cause.** The checksum covered only a block's body, and the CRC-32 of nothing is zero. `SpillPages` relied on that for pages that it had not written.
- **Fix.** The checksum covers the length too, and empty pages are written out. Every reader already knew from memory where its file ends, so one that was cut short was an error before. Page files and a column writer's staged blocks keep their checksums in memory, and were sound.
- **Tests.** Those of `memory/src/spill.rs`.
- **Cost.** A file of pages is written once more, when it is made.
