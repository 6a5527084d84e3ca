# A host that crashed every 35 s kept its roles

**Showed.** Its copies were primaries again within seconds of each death, so a query that took longer than one life was run again until it gave up with `40001`.

**Cause.** `Restarts` forgot a death after a life of 30 s. And keeping the copy away would not have been enough: a query that had begun again on the other copy was given up when that was promoted a second time,
because its route named a tenure, and a membership remembers only one earlier tenure.

**Fix.** A life of under 45 s is waited out. Longer ones cannot be, since a mended host must have its roles back within a minute. So from the third death with lives of under an hour, a process stays away for 10 s,
in which its statements and clients begin again elsewhere. A read whose primary has handed over is watched as a mirror's from then on (`Membership::follow`), and so lasts as long as that process is a member.
A writer keeps its primary anyway.

**Tests.** The reproduction, `failover/a-query-is-lost-when-its-copy-is-promoted-again.py`, and those of `restarts.rs`.

**Cost.** `healthy` returns 10 s later after a process's third restart in quick or slow succession, planned ones included, and a coordinator turns clients away meanwhile.
