# A cast in RETURNING loses its modifier

**How it showed.** A table made from `RETURNING x::numeric(9, 1)` had a plain `numeric`, so later values were not rounded.

**Cause.** RETURNING dropped the modifiers of its list.

**Fix.** Such an output gets a column of its own, which has the modifier.

**Tests.** The script `type_modifiers.sql`.

**Cost.** None.
