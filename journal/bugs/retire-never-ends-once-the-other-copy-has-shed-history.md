# `retire` never ended once a copy had shed history

**How it showed.** It said "on their way home" until the first disk was over half empty. An independent test found it.

**Cause.** The copy with more history kept the lead, even on a retiring host, and a new home can replace only the mirror.

**Fix.** Once a home is ready to join, history no longer keeps a copy that is no home in the lead. The new home has fetched that history, and leads in its turn.

**Test.** `crates/cli/tests/bugs/disks/retire-never-ends-once-the-other-copy-has-shed-history.py`. **Cost.** Old moments may give 72000 for the few seconds between the two switchovers.
