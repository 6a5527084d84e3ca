# Old requests ran at the next failover

**Seen.** A host that had been drained and undrained was drained again by a failover.

**Cause.** The command asks all three coordinators, and a standby kept the request until it led.

**Fix.** A coordinator that does not lead refuses at once (`leader_for_operator`), and the command asks again for as long as it runs. The calls are also cancellable, so a leader drops one whose command has gone.

**Test.** The reproduction.

**Cost.** During an election, a command finds the new leader a little later.
