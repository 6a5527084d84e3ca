# A default that draws with its owner's rights draws one value for all rows

It is open.

- **Found by** the fix of other such defaults.
- **How it shows.** All rows of a statement get the row at one random OFFSET.
- **Cause.** A function that cannot be inlined is called once, before the statement.
- **Left to try.** Call it for each row on the coordinator.
- **Test.** The reproduction of this name.
