# Commits wait over a minute for a large manifest

**Still open.** A new mirror takes no write set until it has the whole manifest, and 31 MB takes over a minute on a full link of 6 Mbit/s.

A long log is no longer fetched twice, and a mirror is no longer replaced while it reads or writes one. That does not help a slow link. Compressing the log would pass the reproduction, whose zones repeat, but would leave the cause, so it was not done.
The cure is a mirror that logs write sets before it has a manifest, or that fetches zones and bitmaps behind the commits, as it does files. Either changes argument 7 of `docs/protocol.md`, and neither was tried.
