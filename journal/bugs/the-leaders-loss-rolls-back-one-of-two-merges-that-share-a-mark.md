# The leader's loss rolls back one of two MERGEs that share a mark

- **Found by** an independent test.
- **How it showed.** One got 40001, though both commit without the fault.
- **Cause.** A mark can be granted beside an excused holder of the other mode. A new leader asked for each claim afresh, and rolled back whoever came second.
- **Fix.** `grant_again` [installs claims without judging them](../grants-as-given.md).
- **Test.** The reproduction of this name, and a unit test of the lock table.
- **Cost.** None.
