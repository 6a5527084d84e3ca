# A mirror took the room kept for the coordinators

- **Seen:** A DELETE that fitted on its primary's disk left 9 MiB on its mirror's, which had 18. The last 16 are kept for the coordinator's log.
- **Cause:** Only the primary asked for room before it logged a write set.
- **Fix:** A mirror asks too, before it pages out a statement or logs a write set, and any copy asks before it takes another's manifest.
- **Test:** The reproduction.
- **Cost:** Such a commit waits up to 10 s for another mirror, and then fails with 53100. A mirror measures each write set once more.
