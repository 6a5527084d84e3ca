# Writers without room for row locks lost track of their keys

- **Found by** a review of every reader of `Grant::TooMany`.
- **How it showed.** While others held 40,000 row locks, a DELETE of 199 unused parents failed the open writer of another parent's child (40001), and DO NOTHING dropped a freed key.
- **Cause.** A remover that had no room for its marks counted as having removed every key.
- **Fix and cost.** [Marks always have room](a-load-of-ten-thousand-children-fails-if-an-unrelated-parent-is-deleted.md).
- **Test.** The reproduction of this name.
