# A restored policy read other columns of a rebuilt table

**Found by.** An independent test.

**Seen.** After UNDROP, CLONE or `restore --table`, a policy had two columns swapped, and showed the wrong rows.

**Cause.** A namesake's columns were matched by number and type.

**Fix.** They are matched by name.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** None. Compare `pg_policies` with what was meant, for tables that came back after one that they read was rebuilt.
