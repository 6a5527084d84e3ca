# A primary's failing disk rolled back an open transaction

**How it showed.** A COMMIT got 40001 when a primary could not flush, though the mirror had all of the transaction. The random faults found it in their first run after they [stopped excusing every 40001](loosened-checks.md).

**Cause.** Such a primary exits, but it answered the prepare with its error first, and the leader takes any refusal as final. Only a full disk made it wait for its successor.

**Fix.** A prepare that meets an error of I/O waits for the next epoch too. The leader then asks the new primary, as it does when a reply is lost.

**Test.** The reproduction, and `faults --only 'plain failing'`. **Cost.** If the copy keeps its role, that COMMIT fails 10 s later than it did.
