# A frozen coordinator that could not die kept its clients

**Showed.** Its host killed it after 45 s, but a process's sockets stay open until its last thread has gone. With a thread stuck in the kernel, its clients waited for ever.

**Fix.** The host first borrows each of its sockets (`pidfd_getfd`) and shuts that down. This needs Linux 5.6, and the right to trace one's own child, which is the default.

**Test.** The reproduction, in which a stopped tracer holds the threads. **Cost.** None.

The reproduction once failed by its own fault. The runner's process group lost its parent, so the kernel woke the stopped tracer, and the coordinator answered. The tracer now has a session of its own.
