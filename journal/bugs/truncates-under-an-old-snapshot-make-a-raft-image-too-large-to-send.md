# Truncates made an image too large to send

**Seen.** 175 TRUNCATEs of 32,000 partitions under one snapshot took the state past 64 MiB.

**Cause.** The list of dropped storages had no bound.

**Fix.** Live and dropped storages together may number 2^20. Only a commit that makes new ones is refused, so never a DROP, and small commits get a further 32,768. The log is also copied in pieces.

**Test.** The reproduction.

**Cost.** While one snapshot stays open, a table of 3,650 partitions can be truncated whole about 280 times. The next gets 54000, with a hint to end the oldest transaction.
