# A host that kept crashing kept its roles

**Showed.** A query of 10 s was started over at each crash, until it got 40001.

**Cause.** A restarted copy had its role back after 2 s, however often it had died.

**Fix.** From its third death in quick succession, a copy has a role only if no other can, until it has stayed up for longer than it last did. See [progress](../progress.md).

**Test.** The reproduction, `keep_crashing` in the random faults, and the simulation.

**Cost.** After such a run, `healthy` returns 10 to 45 s later than it did.
