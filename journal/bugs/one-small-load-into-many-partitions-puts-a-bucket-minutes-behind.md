# One small load put a bucket minutes behind

**How it showed.** 30 MB in 3,650 partitions took over a minute at 30 ms a request. An independent test of backup and restore found it.

**Cause.** Files went two at a time, with two requests each.

**Fix.** Up to sixteen go at once, within the same memory, and a small one takes one request.

**Test.** The reproduction, which counts the round trips that follow one another. **Cost.** A round that is repeated sends its files of up to 32 KiB again.
