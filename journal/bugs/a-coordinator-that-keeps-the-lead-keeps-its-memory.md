# A coordinator that kept the lead kept its memory

**Found** by the fault checks of a release: `a_former_leader_gives_back_its_memory` once saw 11 MiB kept, where 8 are allowed.

**Cause.** Threads gave back their cached blocks only if the coordinator saw another lead. One that is paused and then leads again never did. That run's logs are gone, so this is inferred: the same work without the pause keeps 10.9 MiB in that build.
A deposed leader was close to the limit too, since the threads' stacks were never trimmed, and only the sessions' threads were asked.

| MiB kept after the test's queries | Before | After |
| --- | --- | --- |
| It goes on leading | 10.9 (release build) | 1.5 |
| It is deposed | 5.9 to 7.7 | 1.2 |

The other figures are of development builds, on a loaded machine of 32 cores.

**Fix.** A coordinator also shrinks whenever it has had no query for five seconds. Each thread of each runtime trims its stack and flushes its cache when it next goes to sleep, so a busy one is not missed. Spare threads end after two idle seconds instead of ten.

**Test.** That scenario, unchanged. **Cost.** The first queries after a rest fault a few megabytes in again.
