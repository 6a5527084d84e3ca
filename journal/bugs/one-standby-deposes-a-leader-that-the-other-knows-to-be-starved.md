# One standby deposed a leader that the other knew to be starved

**Showed.** One standby had had nothing from the leader for 20 s, and the leader was then starved for 12 s. There was an election, which fails open writes. Nothing was lost. An independent review found it.

Starvation alone came close to this. In a run of `starvation.py --cores 2 --hogs 6` that had no election, one standby's longest silence was 17.3 s and the other's 10.4 s.
So it may explain the [elections of two other runs](suspicions-failover.md), whose silences were not recorded.

**Cause.** Patience held back only a standby's own candidacy. The other backed it once the leader had been silent for 1.5 s, whatever the leader's host had told it. By reading, so would the leader itself as it woke.

**Fix.** A standby says no to a candidate's poll while the host's latest answer in this silence is that the leader is starved, until it would stand itself. A leader says no while its own timers have lately been late.
Binding votes and handovers are as they were. No failed leader is kept: the first refusal ends after 18.4 s of silence at most, and two standbys are a majority without the leader.

**Cost.** A leader whose control threads spin for ever is replaced when both standbys have waited their 18 s, and not when the first has. Staged, that took 18.2 s.

**Tests.** The reproduction, and those in `raft/election.rs`. One run of `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1`, at a load of about 90, had no election, changed no member and gave no wrong answer.
It still exited with 1, since 2 of its 27 looks at `status` said unhealthy. Its clients retried 4 statements.
