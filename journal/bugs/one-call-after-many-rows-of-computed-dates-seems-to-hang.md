# One call after many rows of computed dates seemed to hang

- **Found by** a review of the fix for a changed time zone, before it was released.
- **How it showed.** An INSERT of 4,000 rows took over 10 s, and not 0.2.
- **Cause.** That fix computed such expressions beforehand, one at a time.
- **Fix.** It was [undone](a-changed-time-zone-reaches-the-expressions-to-its-left.md).
- **Tests.** The reproduction of this name.
- **Cost.** The older bug is open again.
