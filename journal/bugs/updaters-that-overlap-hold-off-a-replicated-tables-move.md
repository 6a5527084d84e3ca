# Updaters that overlap hold off a replicated table's move (open)

- **Found by** a review of [the shorter wait](an-open-update-of-a-replicated-table-stops-other-updates-while-a-host-retires.md).
- **How it shows.** Two clients update a replicated table in overlapping transactions of 12 s. It gets no copy on an added host until they stop. Nothing fails.
- **Cause.** UPDATE and DELETE find their rows in each whole copy, so they must be locked out while a new one is filled. The mover waits 2 s for the open ones.
- **Tried.** A wait of 60 s let one idle transaction stop every other update, and broke the documented 2 s. It was undone.
  A wait that grows while transactions are seen to end was not built: a client that commits only when its other connection has updated would run out every such wait, as it does [a drain's](transactions-that-hand-over-to-each-other-hold-off-a-drain.md).
- **Left to try.** Have UPDATE and DELETE reach partial copies too, so that no lock is needed.
- **Test.** The reproduction of this name, an expected failure.
