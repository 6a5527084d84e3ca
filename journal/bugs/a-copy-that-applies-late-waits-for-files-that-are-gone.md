# A copy that applied a commit late waited for files that were gone

- **Seen:** An independent review made manifests slow in the simulation of power cuts, and in 13 of 3,000 seeds one member kept files that the other had removed.
  A tail that lacked such a file could not get it anywhere. So it was not whole until a later commit raised the horizon. Staged on real processes, the loss of the primary's host then left the segment at 57P03.
- **Cause:** A manifest forgot removed files only when its horizon rose. A mirror that [takes commits ahead of its manifest](commits-wait-over-a-minute-for-a-large-manifest.md) applies them after the horizon has passed.
- **Fix:** It also forgets them when it has applied more of what lies below its horizon (`Manifest::reclaim`).
- **Tests:** `a_copy_that_applies_a_commit_below_its_horizon_does_not_wait_for_the_files_that_it_removed`, and `the_promises_hold_when_mirrors_long_lack_a_manifest`.
- **Cost:** None.
