# A standby whose disk hung kept its clients

**Showed.** A session that spilled there waited for as long as the disk hung.

**Cause.** A standby noticed only a log that lacked commits, and only while something committed.

**Fix.** Coordinators watch and try their disks as copies do. After 10 s the leader finds it unfit, and it ends its sessions. After 20 s it shuts its sockets and exits, which also ends those whose threads are stuck.

**Test.** The reproduction. It first held up every `pread64` too, and failed 5 runs of 32. The allocator reads `/proc/self/statm` with that call, so threads froze in the allocator, as no disk would make them,
and the cursor never reached its spill. In the four failures that were examined, and in none of the 16 passes beside them, one was a thread of the control runtime. The coordinator was then frozen, with threads that could not die.
Now only writes and flushes hang. A trace found no `pread64` of any other file, so no call on the disk is spared. The session sticks in its spill, and is cut off after 22 to 24 s in 32 runs of 32. The bug still shows without the fix.
At first it shut the runtime's own sockets too, which `a_connection_is_ended_and_a_socket_of_the_runtime_is_not` shows.

**Cost.** It is out of the majority until its disk works and it has rejoined.
