# What gives way to what

## The problem

Independent tests lost data in three places where something that cannot be replaced gave way to something that can. A rollback dropped tables for an archive that it had not read.
The log gave up moments for DDL that could have waited. History went for a temporary table. Only the chosen designs were built.

## A rollback reads before it drops

| Option | Against it |
| --- | --- |
| Fill the lost segments under the old catalog, and swap in one commit | It leaves no window at all. But every route, old snapshot and background task would have to know that a segment is up and yet empty, and one that did not would answer wrongly. It needs new state in the log, so version 4 would gain nothing. |
| Run `verify` first | It reads 35 days of every segment, and refuses for damage that the rollback does not need. |
| **Stage the survivors' files, and read the lost segments' as a trial** | Those are read twice, the first time by the leader alone. |

An object may still go bad between the trial and the fetch. For a data file, `--accept-damage` finishes the rollback at the cost of that one table. A manifest or a record must be put back, or the tables restored elsewhere.

## DDL waits for room

Logging only what an ALTER changed would have mended the one case, and left the limit to the next large statement. Starting a round as the hold fills is a race, which a slow bucket loses.
So a commit is admitted only when the hold and the timeline's tail have room. An archive that has been failing for 30 s is not waited for, since it would then stop every migration, and in the end every temporary table.

## History goes only for lasting tables

| Option | Against it |
| --- | --- |
| Temporary tables stop at history's margin | A disk that history has filled sits at that margin, so no temporary table would ever fit. |
| Count temporary bytes as free | Other processes, even of other hosts, share the disk, and each would have to publish its count. |
| **Shed in proportion to the copy's own lasting writes** | A copy that writes nothing sheds only when the disk is nearly full. |

Temporary tables stop eight times as far from the logs' room as that last threshold, and a spill takes only half of what is free. A bit of the file's number says that it is temporary, so the mirror knows without a new message.

## Suspicions that were not bugs, or are left

- **A database that is read-only by default loads empty from `pg_dumpall`.** PostgreSQL 15 does the same, as was tried: the dump sets the default and then reconnects. The docs give the option that avoids it.
- **A dump stops at a database named `postgres`.** `pg_dumpall` never prints its CREATE, and psql stops with an error. Creating it at a log-in would make one for each `createdb`, which tries there first. The docs say to create it.
- **A dump of what 158 of the SQL scripts leave behind** had 2.9 million lines, and gave four errors beyond the two expected. Each came from the script's own code, run again at the load: a function with an unqualified name, a CHECK whose function was overloaded later, or a REFRESH that breaks its key.
- **A promotion's skip of 2^28 can overflow a `numeric(8)` column.** The skip goes by the sequence's own limits, and a sequence does not know where its values go. The INSERT fails with 22003, and MAXVALUE or `setval` cures it. It was not changed.
- **A follower keeps a damaged file after the first cluster has repaired it.** That is left. It now takes the same block to be bad on both copies, and the follower reports it.
