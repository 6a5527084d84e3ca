# `archive verify` never succeeded over a slow link

- **Found by** an independent test of the operator's tools.
- **How it showed.** Over a link of about 60 KB/s, `archive verify` failed each time with "no answer within 180 s".
- **Cause.** A transfer that times out raises the limit only for its own process, and nothing repeats a read.
- **Fix.** A read from a bucket is timed from its latest bytes, up to three hours in all. A request that waits for a turn is timed from the latest bytes of any read. Restores and followers read in the same way.
- **Test.** The reproduction of this name.
- **Cost.** A request may wait out its limit twice: for a turn, and then for its answer. A folder's reads show no progress, and keep the old limits.
