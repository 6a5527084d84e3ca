# A coordinator that kept dying took clients, and then ended them

**Showed.** `power_cuts.py --cuts 8` failed with seeds 73540 and 73542. After a host's third cut its coordinator was back in 0.2 s, took clients and counted as healthy. A second later it ended their sessions with `57P01`.
No row was lost. An earlier failure, with seed 73520, left no record. That seed passed seven more times, so it is not known that its cause was this one.

**Cause.** The coordinators count each other's deaths by asking once a second, and a process can be back sooner than that.

**Fix.** A coordinator is asked as soon as it begins to rejoin, and is told at once if it keeps dying. The leader asks again before it opens a standby's link, whose first news says whether to take clients.
An independent review found the same of a leader that won its election again. It now asks itself before its first client, and turns clients away while a standby is fit to take over.

**Test.** `upgrades/a-coordinator-that-keeps-dying-takes-clients-and-then-ends-them.py`.

**Cost.** A standby's link opens one round trip later, or half a second if the leader cannot reach it. A leader that keeps dying examines the standbys at each login, which took a second beside a frozen one, and can take six. No format changes.

**Limits.** Each wait for a check gives up after half a second, and then lets clients in. In a cluster that has never had a commit, the first one or two are still forwarded to the leader, and are served.
