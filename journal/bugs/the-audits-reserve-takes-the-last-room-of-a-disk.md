# The audit's reserve took the last room of a disk

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** Half a MiB that was freed on a full disk was gone within a second.
- **Cause:** The reserve was filled until the disk refused.
- **Fix:** It leaves 2 MiB free.
- **Test:** `bugs/rights/the-audits-reserve-takes-the-last-room-of-a-disk.py`.
- **Cost:** On a disk that never has that much, it is not filled again.
