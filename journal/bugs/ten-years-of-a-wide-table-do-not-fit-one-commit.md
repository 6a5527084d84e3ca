# Ten years of a wide table did not fit one commit

- **Seen:** A transaction that wrote 10,950 files of 200 columns on a segment failed at COMMIT with 54000. Some hundred million scattered deletes did the same.
- **Cause:** A write set was one message and one record, which are decoded whole, so it was held to 32 MiB.
- **Fix:** One of over 4 MiB goes to the mirror and into the log in parts of about 512 KiB (`storage/src/write_set_parts.rs`), each of which is paged out as it arrives. It is prepared only when its last part is there.
  Appended records are flushed in steps, as a checkpoint is, and a mirror reports those steps, so that neither a stuck disk nor a stall is suspected.
- **Tests:** The reproduction, and `storage/tests/store/parts.rs`, which also cuts a log between two parts.
- **Cost:** A new record and a new call, from cluster version 3; below that the limit stays. Each write set is measured twice more. The limit on the files that a segment tracks still holds.
  A single statement of over 32 MiB is still not mirrored before its commit, so it gets 40001 if its primary is lost in between.
