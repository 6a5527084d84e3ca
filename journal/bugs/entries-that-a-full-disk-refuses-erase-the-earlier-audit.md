# Entries that a full disk refused erased the earlier audit

- **Found by:** an independent test of recovery.
- **How it showed:** After 16,384 denials on a full disk, the role's earlier entries were gone.
- **Cause:** Each failed write left an empty chunk, for which room had been made.
- **Fix:** A chunk is listed, and room is made, only after the write. An empty file is removed.
- **Test:** `bugs/rights/entries-that-a-full-disk-refuses-erase-the-earlier-audit.py`.
- **Cost:** A book may exceed its room by one write, for an instant.
