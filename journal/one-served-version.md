# Serving nothing below cluster version 3

**Problem.** Release 0.2 served clusters at versions 1, 2 and 3. That took about 70 checks of the version in 51 files, and a second arithmetic that rounded to 38 digits and searched for underflows.
Three wrong answers could be had only at the old versions, and none could be mended there. But data that versions 1 and 2 stored must still open whole.

**Decision.** A process starts at version 3. An older cluster is stopped, and `raise-version` pins each host's folder to version 4. The first leader appends the raise to the log in the entry that begins its term.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| Append the raise to each stopped log, or rewrite its snapshot | After a crash the three logs end differently, and on separate machines the command sees only one. Equal indexes would get different entries. A rewritten snapshot would also replay later entries at the wrong version. |
| Have `raise-version` run the coordinators until they elect | Three commands on three machines would have to run at once, and a kill would have many states to leave behind. |
| Raise at the first start, unasked | Starting a program would then be a step that cannot be undone. |
| Pin the folders, and let the first leader raise | Chosen. One empty file migrates a folder, and Raft orders the raise after every old entry. |

The first design had the leader always raise to the newest version. That is wrong if release 0.2 was killed between pinning every folder to 3 and raising its log:
nobody asked for 4, and hosts of that release may still be running. So the leader asks the hosts, and takes the newest pin that every running host supports.

## What stays

- **Three checks in the state machine.** Version 2 forgets a comment on an attached table's check, and rejects a commit that version 3 accepts. A replay under the new rule would commit what a client was told had failed.
- **Forwarding of clients.** It looked like a relic of version 1, but an impaired standby needs it. Two tests had used version 1 to provoke it, and now cut a standby off from a host.
- **The mark on approximate numerics.** It is stored, and still decides the type of a folded constant.

## What was measured

`bench/robustness/upgraded_close.py`, with 200,000 rows, 3 hosts of 2 segments, 4 clients and the bookkeeper. The new build was not optimized.

| Data written by | Route | Queries of the close | Wrong | Failed |
| --- | --- | --- | --- | --- |
| eaae187 | Killed, migrated | 100 | 0 | 0 |
| 220bd883 | Killed, migrated | 100 | 0 | 0 |
| eaae187, then 220bd883 and 7e1e6aaf, never raised | Killed, migrated | 100 | 0 | 0 |
| 7e1e6aaf | Upgraded and raised during the close, in 12 s | 10,000, and 100 afterwards | 0 | 0, with 6 retries |

The first rolling run had only 2,000 queries. All were right, but they ended before the raise, so the script refused the run and its default was lengthened.

## Only the version before

By release 0.4.0 the checks had grown back, to about 110 of versions 4 and 5, and three of the open wrong answers could be had only there.
So the floor is now a rule, not a number: `OLDEST_SERVED` is the newest version less one. The migration above needed no change, since this build reads all that versions 3 and 4 stored.

The checks went, and with them three calls that only a cluster at version 3 or 4 made, the numbering of `ctid` aliases without the log, and the rules for keys that were hints.
What stays asks about stored things: the state machine's replay of old entries, and the version of an archive's record.

The cost is in the tests. Seven of them made their old state by running this build at version 3 or 4, which it no longer does.
Their first halves are now frozen in `releases/crashed/0.2` and `0.3`, which release 0.4.0 wrote at those versions and was killed in.
Four need dropped tables, so that folder keeps ten years of history, and must be made again before 2037.
