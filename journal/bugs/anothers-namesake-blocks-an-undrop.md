# Another role's namesake blocked an UNDROP

**Found by.** A reading of the code.

**Seen.** An owner got 42501, once someone else had made and dropped a table of that name.

**Cause.** UNDROP looked only at the last drop.

**Fix.** It prefers the last of the caller's own.

**Test.** `cluster/undo/gate.rs`.

**Cost.** None.
