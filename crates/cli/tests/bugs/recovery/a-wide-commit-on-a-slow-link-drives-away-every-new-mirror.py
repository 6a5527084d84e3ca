"""A transaction has written 240 files of 1,000 columns to a segment that holds as many already, on links of 8 Mbit/s, and the mirror fails.

An open transaction must outlast that. Instead the new mirror fetches the manifest and the write set over the same link, and is dropped as
stalled after 3 s though it is receiving all the while. So is each one after it, until all are shunned and the COMMIT gets 57P03.
"""

import rig
from _wide_commit import commit_as_the_mirror_fails

answer = commit_as_the_mirror_fails(old_files=240, new_files=240, has_other_writer=True)
if answer not in ("COMMIT", "57P03"):
    rig.undecided(f"the COMMIT gave {answer}")
rig.verdict(answer != "COMMIT", f"after the loss of one mirror, the COMMIT gave {answer}")
