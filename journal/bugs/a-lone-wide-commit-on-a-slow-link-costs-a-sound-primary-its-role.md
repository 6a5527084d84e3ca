# A lone wide commit on a slow link cost a sound primary its role

- **Found by** CI, where [its neighbour's reproduction](a-wide-commit-on-a-slow-link-drives-away-every-new-mirror.md) once got 40001.
- **How it showed.** On links of 8 Mbit/s, a mirror was paused as a long COMMIT began. A minute later the primary was replaced, and the COMMIT got `40001`. Nothing that was committed was lost.
- **Cause.** When two mirrors in a row stall with no commit between, the leader blames the primary. It counted a mirror that only lagged, though that was receiving all the while. So as soon as a new copy had the manifest,
  it was promoted, without the transaction's work. The older reproduction has a second writer, whose first commit hides this. On a loaded machine that commit can come too late. Without the second writer, both of two runs on an optimized build failed.
- **Fix.** The second mirror counts against the primary only once it would be replaced itself: after 10 s in which it has received nothing.
- **Test.** The reproduction of this name. The older one has the same workload and verdicts as before, and shares its staging.
- **Cost.** A primary that answers but can send nothing to any mirror keeps its role for up to 7.5 s longer.
