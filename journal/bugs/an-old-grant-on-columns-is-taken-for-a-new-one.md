# An old grant on columns was taken for a new one

**Found by.** An independent test.

**Seen.** It gave 40001 under REPEATABLE READ, and 42501 in the past, once the table had changed.

**Cause.** Only grants on the whole table were compared.

**Fix.** Each column's grant is compared too.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** None.
