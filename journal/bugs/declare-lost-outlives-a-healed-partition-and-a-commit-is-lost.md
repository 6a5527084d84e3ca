# A declaration outlived a healed partition

**Seen.** A coordinator that was only cut off was declared lost, and returned. Later the other two, one with an old disk, went on without it and lost a commit.

**Cause.** Only an `Inspect`, which a coordinator sends when it starts, ended a declaration.

**Fix.** `raft/lost.rs`. It lapses, durably, before a coordinator takes an entry from that peer or counts its answer. Two standbys never call each other, so one that holds a declaration also asks four times a second. A sibling: two disks from one backup could both hold a lapsed declaration. So a peer now confirms one only if it has it from the operator, or has rejoined since it started.

**Tests.** The reproduction; `a_declaration_that_only_two_old_disks_hold_excuses_nobody`.

**Cost.** Availability: if both remaining coordinators restart at once, the operator must declare again. No change of format.
