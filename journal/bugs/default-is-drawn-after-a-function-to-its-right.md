# A default was drawn after a function to its right

**How it showed:** A PL/pgSQL call in VALUES saw the `currval` of the row before.

**Cause:** Defaults were bound after the row's values, and were not among the effects that are made before an interpreted call.

**Fix:** A single row that has calls is bound in the order of the table's columns, and a default that moves a sequence is such an effect.

**Test:** The reproduction, and `calls_kept_and_spared.sql`.

**Cost:** One more small query and binding for each such default.
