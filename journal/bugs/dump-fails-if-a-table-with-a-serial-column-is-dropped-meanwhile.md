# A dump failed if a table with a serial column was dropped meanwhile

**Showed.** An independent check under load saw 19 of 34 dumps beside DDL fail with 42P01.

**Cause.** A dump reads a sequence's count from the leader, which forgets it with the DROP. After a restart of the sequence, the dump had the old rows and the new count.

**Fix.** A counter that has been dropped or replaced since the snapshot is read as the snapshot has it, at the end of its reserve (`dispatch/src/sequences.rs`).

**Test.** `definitions/dump-fails-if-a-table-with-a-serial-column-is-dropped-meanwhile.py`.

**Cost.** Reading a sequence as a table takes one more call to the leader.
