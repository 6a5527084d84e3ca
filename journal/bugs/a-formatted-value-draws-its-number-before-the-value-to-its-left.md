# A formatted value drew its number before the value to its left

- **Found by** a review of the fix for a changed time zone, before it was released.
- **How it showed.** Two numbers of a sequence were stored swapped.
- **Cause.** That fix computed such expressions beforehand, one at a time.
- **Fix.** It was [undone](a-changed-time-zone-reaches-the-expressions-to-its-left.md).
- **Tests.** The reproduction of this name.
- **Cost.** The older bug is open again.
