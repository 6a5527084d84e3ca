# One standby deposes a leader that the other knows to be starved

**Open.** An independent review found it.

**Shows.** One standby has had nothing from the leader for 20 s, and the leader is then starved for 12 s. There is an election, which fails open writes. Without the first part there is none. Nothing is lost.

Starvation alone comes close to this. In a run of `starvation.py --cores 2 --hogs 6` that had no election, one standby's longest silence was 17.3 s and the other's 10.4 s.
So it may explain the [elections of two other runs](suspicions-failover.md), whose silences were not recorded.

**Cause,** by reading. Patience holds back only a standby's own candidacy. The other grants its vote once the leader has been silent for 1.5 s, whatever the leader's host has told it.

**Why it stays.** No fix has been tried. A standby could refuse its vote while the leader's host says that it is only starved. But a vote that is wrongly withheld delays a real failover, so that needs the fault runs and the timing of elections again.

**Test.** The reproduction.
