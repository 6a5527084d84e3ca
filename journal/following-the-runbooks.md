# Following the runbooks

Each feature's own tests passed, but nobody had used its page as an operator would, with nothing else to go by. So a reader who had written neither
the pages nor the code typed their commands, on a release build of 124d661f. The clusters had 3 to 8 hosts and a table of 300,000 rows, in network namespaces of one busy machine.
No other client was running: [the fault checks](checking-the-promises.md) cover these features under load.

| Page | What was run | Outcome |
| --- | --- | --- |
| backup.md | Archive, restore to a moment, one table, a dropped database's table, verify, prune, and a rollback after two hosts' folders were deleted. Once on a folder and once on MinIO. | The same totals each time. Three commands in the text lacked `--dir`, and the page did not say that the rollback's first step ends in an error. |
| second-site.md | Follow, read, promote beside a running first site, unfence | A commit showed after 10 s, and the promotion lost none. A fenced cluster reports `takes_writes`, which the page now says. |
| undo.md | Every statement | As written |
| growth.md | 4 hosts to 6, retire, pause, grow again, retire the leader's host | As written |
| racks.md | A cluster made by `up`, and real hosts with and without an added one; then a rack of two hosts was killed | A commit after 5.9 s. Two faults, below. |
| deploy.md | The page's own file, secrets, TLS, metrics, a lost disk, a drain, an added host, an empty replacement, `retire`, `declare-lost` | As written. The systemd unit was not run. |
| upgrading.md | From 7e1e6aaf forward, back, forward and raised, with that commit's own `examples/nightly` run between the steps | Every night loaded. The console was broken, below. The stopped folder of release 0.1 migrated as written. |

## What was wrong in the program

Each was where two features met.

| Fault | Cause | Outcome |
| --- | --- | --- |
| Between `upgrade` and `raise-version`, the console showed only an error. | Its first page reads `pg_locks`, which needs version 4. | It leaves the locks out until then. The test of version 3 now asks the console too. |
| The console drew a retired host in red, and counted "5 of 6" hosts up. | It listed every name in the layout. | It lists the hosts that have a process. |
| A row's lock looked like a table's `ExclusiveLock`. No list named the database, and the archive's gaps were not shown. | | Mended in the page |
| `up --racks` was refused for a cluster that `up --hosts` had grown. | The added hosts got no rack. | They get one too. |
| A host would not restart with a file whose hosts were in two racks, though an added host made the third. | The file is judged by itself. | racks.md says to give every rack by `--rack` instead, which was run. |

A later change had `restore --table` match roles by id if the archive bore the cluster's own id, so that a renamed role keeps its policies. But an operator who rebuilds a lost cluster
uses the same file, and so the same id. There a table's grant went to whichever role was created first. An archive is now the cluster's own only if the log knows the term that wrote the record.

## Does an old program still work?

The 6,877 statements of 7e1e6aaf's SQL scripts were sent to a new cluster of each build. Of the 5,400 that the old one accepts, 248 gave other rows or an error.
233 of those are in scripts that count the calls of sequences, and 15 in two that break keys which were hints. Three differences had no line in the changelog, and now have:
ON CONFLICT on one partition, the order of two `nextval`s in a row, and a volatile view in a LATERAL query. Comparing the two builds' pages gave a fourth: a foreign key now needs a key.

## What was wrong in the other pages

Names, links and defaults were right: no link was broken, and every setting that the pages name exists. The false sentences were all on pages about *another* feature.
greenplum.md still said that PL/pgSQL runs on the coordinator and that two writers of one key do not wait; compatibility.md that there is no CREATE DATABASE; and guide.md that the leader runs all sessions.
So when a limit is lifted, search every page for it. compatibility.md also had no list of the types, and lacked some twenty statements that are refused, such as renaming a schema.

## Installing without a checkout

The README's `cargo install --git` ran once, from a `file://` clone of 124d661f, in a folder with no Cargo configuration above it. It took an hour of processor time.
The program that it installed ran the demo and the README's SQL, and stayed healthy after a query that cannot fit in memory.
