# A runaway spill failed other queries

- **Seen:** Beside a query that spilled without end, modest ones got 53100. So they did beside idle sessions with large held cursors. And on a disk with 40 MiB free, one cursor took 29 of them, though 32 are kept for logs.
- **Cause:** The quota was one total, looked at every 64 MiB, and it failed whoever wrote then.
- **Fix:** It is looked at every 256 KiB, before the write, and leaves out the room kept for logs. When it runs out, the account that holds the most fails. If that is another one, its files are emptied at once and give 53100 at their next use,
  since it may be idle (`memory/src/spill_quota.rs`).
- **Tests:** The reproduction, `sharing/idle-cursors-take-the-room-for-temporary-files.py`, and two in that module, which replace the test of the single total.
- **Cost:** A `statvfs` for each 256 KiB. A held cursor can be lost to a smaller query. On a disk that loads have filled, nothing can spill more than 256 KiB, where a process could take what was left.
  Processes that share a disk still each decide alone.
