# A standby was killed when every disk hung

**Showed.** Under `strace`, with all reads, writes and flushes held for 55 s, a standby was killed as frozen.

**Cause.** The staging, and no disk. Every `pread64` that was held was the allocator's, of `/proc/self/statm`. With that call let through, nothing was killed. The bench's `useless_disk` froze threads in the same way.

**Fix.** The allocator reads that file with `preadv`. So holding `pread64` now stages a hung disk and nothing else, and the bench is unchanged.

**Test.** The reproduction. **Cost.** None.
