# Drains and moves that were held off for ever

## The problem

A handover and some moves need a moment without certain transactions. They make one by a *pause*: new transactions wait while the open ones end. That failed in two ways.

- **The open one waits for the one that is held.** A client that exports a snapshot waits for its import on another connection. In `faults --maintenance` all seven pauses of a drain
  [ran out like that](runs/fault-checks.md#d92c1cb6), and every client stood still for up to 30 s each time.
- **The pause is shorter than the open ones.** Without an operator's command the mover waited 2 s. So updaters of 6 s kept a replicated table narrow, and inserters a log of rejected rows that had a key.

One mechanism for both was the aim, and none was found. No length of pause mends the first, and the second needs its pause.

## The drain: wait for less

| Option | Why not, or why |
| --- | --- |
| Let in whoever began to wait after the last open transaction fell idle | An importer cannot be told from the next exporter, and idleness is a guess at a time. |
| Let reads go on under the next leader, as writes do | It would end the need for a pause, cursors included. But segments drop a read's jobs with its term, so it changes dispatch and the executor. |
| Hold an idle reader's next statement for the whole pause | A cursor's client may be waiting for that statement, which used to go through. It would add a way to run out. |
| **Wait for an idle reader no longer, and hold its next statement only until the leader asks again** | The leader asks every 5 ms until it hands over. So the statement waits that long, or for the election. |
| **End the leader's own sessions first, one at a time, as a standby's** | They end at the handover in any case, and this holds nobody up. An exporter may be on the leader too. |

The last two were built. Neither changes a message, so they work beside 0.4.0, whose standbys still report their idle readers.
The leader turns clients away only while it has a fit successor. It still pauses beside its own clients if an advisory lock is being polled, since a poller may need that.

| Case | Before | After |
| --- | --- | --- |
| `faults --maintenance --faults 2 --seed 248310` | The first drain gave up after 240 s. No commits for 30.4 s. | Passed. No commits for at most 3.3 s, in a drain with a fault. |
| Two readers on a standby, in transactions of 50 s that overlap, which needs only the first change | A pause had to grow to their length | The whole test took 4 s. It now gives them cursors, so that pauses must still grow. |
| Exporters on a standby, and one on the leader, which needs the second too | Never drained | The whole test takes 4 s |

The earlier run was of a release build on cores of its own, and the later had unoptimised coordinators on a busy machine.

**The cost:** the draining leader's console and logins are refused from the start of the drain, as a standby's are.
**Left:** a cursor's client that waits on another connection. A first stage of the pause that holds only new cursors would mend most of that, and needs a new message.

## The mover: watch, then pause once

| Option | Why not, or why |
| --- | --- |
| Let pauses double up to 30 s, as under `rebalance` | One forgotten transaction would stop the table's other writers for a third of the time, for ever. |
| Have updaters maintain the partial copies, and reconcile those afterwards, as an online index build does | Nobody would wait. But the reconciling deletes race with the updaters' own, which must then not fail, and rows without a key must be matched by value. |
| **Watch the open writers end without holding anybody up, and then pause for up to 30 s** | A transaction that stays open never causes a pause. One that fails is not repeated for ten minutes. |

With writers of 6 s on both kinds of table, and no command, both now reach a new host. That test takes 33 s.

**A wrong guess:** the old reproduction was expected to pass. Its two updaters are one thread, which commits on one connection only after it has updated on the other.
No pause can end that, so it stays a known issue, and only the second option would mend it. Writers of over 30 s still need `rebalance --max-write-pause`.

A row of over 32 MiB is [another matter](bugs/a-column-with-a-long-default-keeps-a-host-from-retiring.md): nobody holds that move off, and it cannot be done.
