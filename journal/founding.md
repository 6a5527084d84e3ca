# Founding a cluster by command

## The problem

Three empty coordinators used to found a cluster by themselves. Replacement machines look just like the first ones, so three rounds of fixes each guessed at the difference:
a wait of five seconds, `--via`, and a leader that told retired hosts to stop. [One reproduction](bugs/empty-coordinators-without-via-found-a-second-cluster.md) survived all three, and lost acknowledged writes.

## The rule

Only `ledgerline init` begins a log, and only after every host of the file has said that it knows of no cluster. `up` makes the same calls when all of its folders are without copies.

The gate is in the coordinators' rejoin, which already hears from both peers. If none of the three has a log, each stays there until it is sent `Found`. That consent is in memory,
and lapses when a peer falls silent. The founding is the first flush of coordinator 0's log, so it has either happened or not, and an interrupted command leaves nothing to clean up.
A cluster of an earlier release has logs, and never meets the gate.

## What lost, by reasoning

| Option | Why not |
| --- | --- |
| A flag on `host` | It would stay in the unit, and so be given to replacements too. |
| A file that `init` leaves in each folder | Three writes are not atomic, an upgraded cluster lacks them, and a restored folder could bring one back without its log. |
| Let the host hold back its empty coordinator | A replacement must start its coordinator when there is no leader, since two restarted peers wait for it. |
| Gate only coordinator 0, which writes the first entry | The others would join Raft empty, and then answer as predecessors of coordinators that have moved. |
| Ask only the coordinators | A cluster that has lost three logs still has its rows. The witnesses would stop the new leader, but only after it had begun a rival log. |
| Let a second `init` succeed and do nothing | An operator who believes the hosts to be empty should be told that they are not. |

## What it costs, and what is left

- `init` waits five seconds between two surveys, as the hosts used to, so that a running cluster's offer of its layout reaches hosts that have only just started. The wait can only cause a refusal.
  It was two seconds at first, which left no slack if one offer of the one a second was lost.
- Starting afresh now takes empty folders. A `layout` file alone makes `init` refuse, since it is all that a retired host's replacement knows of the real cluster.
- An operator who runs `init` on empty machines under all of the file's names, while the real cluster is out of reach, gets a second cluster. No code can tell that from a first founding, and nothing stops it later.
