# Lost logs

**Problem.** Four reproductions had one cause: coordinators went on with one log of three. Two empty ones copied the third's, or one did beside a declaration. A log that then returned was overwritten.
Where they did wait, for a move's last entries, nothing could end the wait.

**Decision.** Three rules.

1. *Count the logs, whatever became of them.* Damaged, deleted, on a new disk and declared lost are all the same. With two such, nobody joins.
   The exceptions are a cluster whose log has only its first entry, and a coordinator that has just moved, if its host is sure that it has had no earlier process.
2. *Consent is a command.* `declare-lost --accept-loss` counts for one attempt to join, and is never stored. The joiner skips 64 terms, so that a log which returns does not look more recent. Witnesses still raise the alarm.
3. *Copy a log aside before it loses entries*, in the one place through which every change passes.

**Rejected.**

- Exempting every coordinator that has ever moved. It would then never count as having lost its disk.
- Trusting the third log if the witnesses agree. With three hosts, two new disks take the later witnesses along.
- Setting a log aside only when it is known to hold a commit. The coordinator that returns cannot know that, and the leader's log looks sound to Raft.
- Refusing to follow such a leader. Every deposed leader with a tail would stay out.

**Cost.** Two lost logs need an operator even if the third is current. So does a move whose new process restarts before it has joined, while another log is missing.
A deposed leader copies its `raft.redb` before it drops its tail, and does not rejoin while there is no room for that. Three copies are kept.

**Checked** by the simulation of moves, which now also loses disks at random. With rule 1 taken out, it finds a leader that lacks an acknowledged entry.
