# Commits waited over a minute for a large manifest

- **Seen:** A new mirror took no write set until it had the whole manifest, and 31 MB takes over a minute on a full link of 6 Mbit/s.
- **Cause:** Argument 7 of `docs/protocol.md` had a mirror able to apply a commit before it flushed it. Nothing needs that: the log keeps each link until both members have applied it.
- **Fix:** Once a manifest has been on its way for a second, the mirror flushes write sets and their files without it, and applies them when it has come. One that cannot get a manifest at all still stalls, and is replaced.
  If the primary is lost meanwhile, only that mirror has those commits. So a copy with write sets that it cannot apply now also takes a manifest from before its epoch, such as the old mirror's, and goes on from there.
- **Tests:** The reproduction, which now commits after 7 s. `recovery/primary-is-lost-before-its-new-mirror-has-a-manifest.py` stages the second failure. In both simulations a mirror never waits for its manifest.
- **Cost:** Such a mirror holds up to 32 MiB of write sets in memory, and beyond that commits wait as before. Heartbeats to it carry every link since it began. A mirror on a slow link is no longer replaced for its manifest alone.
  It needs cluster version 3, since an earlier build would not take the older manifest.
- **Not done:** Compressing the log would have passed the reproduction, whose zones repeat, and left the cause.
