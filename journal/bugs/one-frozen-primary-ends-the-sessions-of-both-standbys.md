# One frozen primary ended the sessions of both standbys

**Showed.** In `faults --only hang_logs`, which keeps a primary frozen for 30 s. Ten seconds in, both standbys ended every session with 57P01, since they could not reach its host. The logs had no part in it.

**Cause.** A standby probes one primary of each host, and leaves an unanswered call to go on. That call went on counting against the host after the copy had lost its role, as long as the host had another primary. `pause_process` ends sooner.

**Fix.** A probe is dropped when another copy is the one to ask.

**Test.** The reproduction, and that fault.

**Cost.** None.

**What failed.** Dropping the probe's count too, which [let a flapping primary hide a cut](a-primary-that-flaps-hides-a-standbys-cut.md).
