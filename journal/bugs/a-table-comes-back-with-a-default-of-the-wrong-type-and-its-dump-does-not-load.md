# A table came back with a default of the wrong type

**Found by.** An independent test.

**Seen.** INSERT failed with 42804, and the table's dump did not load.

**Cause.** A function was matched without its result type, and only policies were bound again.

**Fix.** Each default, check and policy that uses anything of another type is bound again, by `check_still_binds`, for UNDROP, CLONE and a restore.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** A restore binds without the system's functions, so it refuses such an expression if it also calls one, such as `pg_has_role`.
