# A death in the middle of a coordinator's move stopped the cluster

**Seen.** An independent review killed the leader's host within 0.1 s of a move. Nothing was served until it returned or was declared lost. The death of the standby that stays
does the same. No commit is lost, and `status` says whom the new process waits for.

**Cause.** The old process is shut out before the new one joins, and that must hear from both others, as after any restart. In between there are two voters, and both are needed.
The gap is a few tenths of a second, and longer if the log is large or the new host is slow or down.

**What was weighed.**

- *Joining after hearing from one.* It is unsafe. The silent one may be only cut off and not know of the move, so that it and the old process are a second majority.
  Nor can an empty folder tell a first start from a disk that was lost after it had voted.
- *Returning from the statement only once the new process has joined.* That hides the gap from a script, and leaves it open. And a statement that was sent through the
  coordinator that moves would never get its answer.
- *Having the old process hand its memory to the new.* It would stop voting, keep running, and stand in for the silent one, once only. That needs a new call, and the old address in the layout.
- *Raft's joint configuration,* with the new process as a learner first. It closes the gap, but changes the stored members, and `rejoin` assumes three.

**Fix.** The third, without keeping the old process. Its host has it retire, keeps its last vote and the end of its log in memory, and stops it. The new process asks every host, so the layout needs no old address.
It takes the log from the peer that remains, which must be as recent. The host and that peer must both say that no other process of this generation has asked, which is what tells a first start from a lost disk.
`raft/predecessor.rs` has the argument.

**Test.** The reproduction, which holds the new host up until the death; `faults --only die_in_a_move`, for either peer; and two unit tests of "once only".

**What is left.** It needs cluster version 4. An operator is still needed after a second failure: if the old host was dead or has restarted, or the new process or the remaining peer has.
