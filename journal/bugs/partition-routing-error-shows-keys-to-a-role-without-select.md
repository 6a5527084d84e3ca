# Partition routing error shows keys to a role without select

- **Seen:** The error for a row that fits no partition quoted stored values to a role without SELECT.
- **Cause:** The segments make it, and know nothing of rights.
- **Fix:** The session leaves the detail out unless the role may read the table.
- **Test:** The reproduction of this name.
- **Cost:** None.
