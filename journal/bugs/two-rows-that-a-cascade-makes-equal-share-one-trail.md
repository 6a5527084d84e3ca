# Two rows that a cascade makes equal share one entry in the trail

- **Found by** an independent test of [the trail](three-foreign-keys-to-a-pair-renumber-a-shared-column-twice.md), which caused it.
- **How it showed.** A cascade gave two rows the same key with a NULL, and changed the shared column of only one. The other missed the second foreign key's cascade, and silently referred to another parent.
- **Cause.** An entry is found by a row's values in its foreign keys. Of equal ones, that of the renumbered row won.
- **Fix.** Among the entries of one action, that of the row which nobody has renumbered wins. So both rows end as they did before there was a trail.
- **What is left.** The renumbered row is then renumbered twice, as every row with such a key used to be. By the code, a row may also take a later action's entry for an equal row, and miss a third foreign key's cascade; that has not been reproduced.
- **Rejected.** Undoing the trail for keys with a NULL would make the single row wrong again, which is the commoner case. Recording whole rows would cost their width, and still confuse duplicates.
- **Left to try.** Have an UPDATE output the addresses of the rows that it stores, and find entries by those.
- **Tests.** The reproduction of this name, and `keys/one-of-two-rows-that-a-cascade-makes-equal-is-renumbered-twice.py`, an expected failure.
- **Cost.** None.
- **Since.** [A refusal](../cascades-that-meet.md) has replaced this, with tests of its own.
