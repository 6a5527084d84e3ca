"""A transaction has written 160 files of 1,000 columns to a segment that has no other writer, on links of 8 Mbit/s, and the mirror fails.

Promise: an open transaction outlasts the loss of one host. Instead the primary is replaced by a new copy that lacks the transaction's work, and the COMMIT gets 40001.
Cause: `has_stalled_another_mirror` in crates/protocol/src/failure_detector/roles.rs blames the primary when two mirrors in a row lag, though the second is receiving all the while.
"""

import rig
from _wide_commit import commit_as_the_mirror_fails

answer = commit_as_the_mirror_fails(old_files=80, new_files=160, has_other_writer=False)
if answer not in ("COMMIT", "40001"):
    rig.undecided(f"the COMMIT gave {answer}")
rig.verdict(answer != "COMMIT", f"after the loss of one mirror, the COMMIT gave {answer}")
