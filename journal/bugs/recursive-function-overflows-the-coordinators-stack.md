# Recursive function overflows the coordinators stack

A recursive function whose call stood deep in an expression overflowed a thread's stack, and the coordinator aborted.
Calls were counted, not the stack that they took, and each was sure of only 1 MiB.

`interpreter/stack.rs` now measures the bytes that nested blocks and calls take. Beyond 4 MiB they are reserved, and lie on a segment that
is unmapped afterwards. Beyond 128 MiB the statement fails with 54001. Each level has 56 MiB left for its own expression or statement.
A first attempt left 24 MiB, which an unoptimised build overran in parsing a deep EXECUTE.

Tests: the reproduction, and `memory_cap::endless_recursion_fails_however_deep_each_call_stands`.
Cost: a routine that waits while more than 4 MiB deep faults its stack in again each time. Endless recursion through EXECUTE in 60 nested
blocks took 16 s to fail, where it took 3, in unequal builds.
An independent review measured about 80 kB for each call that runs a query, at opt-level 1, so this begins some 50 calls deep. In an
unoptimised build, where it begins at 10, such a recursion took 0.9 s for 20 calls, 4.7 s for 50 and 14 s for 90: it grows with the square.
