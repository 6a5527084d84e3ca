# Each promise, by commit

The frozen list, taken from the five promises and from `README.md`, `CHANGELOG.md` and `docs/` at 220bd883. A source such as "keys" is `docs/keys.md`.
Where a document promises less than those, **the five promises stand**. Weakening a document does not mend a breach. Reproductions are in [`crates/cli/tests/bugs`](../../crates/cli/tests/bugs).
The last eight columns are what independent reviews found at those commits. [promises.md](fault-checks.md#the-last-results) has the runs, and the [README](../../README.md#known-issues) lists the bugs that are still open.

## Durability and atomicity

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P1 | An acknowledged write is on both copies of every segment it touched, so either copy alone, on any one disk's loss, still has it. | the five promises | held: B, S | held: F, O, W | held: F, O, M, D | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O |
| P2 | It survives the crash of any one host, a coordinator failover, and a restart of everything. | the five promises | held: B, S, L | held: F, O, W | held: F, O, M, D | held: F, O | held: F, O | held: F, O | held: F, O, and the reproduction of the moved coordinator | held: F, O, and the two reproductions of a moved coordinator |
| P3 | A transaction, DDL included, applies on all segments or on none, and each statement that was kept applies exactly once, even if run again unseen. | the five promises; protocol | held: S, L, B. But see P4 and P18 | held: F, O, W | held: F, O, M, D | held: F, O | held: F, O | held: F, O | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held: F, O | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held: F, O |
| P4 | `40001`, `57P03`, `53100` and any error before COMMIT mean rolled back; only `08007` or a lost connection leaves doubt, and `pg_xact_status` then agrees with the data. | architecture; promises | BROKEN: `lost/export-is-published*`, `lost/export-cancelled*`, `lost/empty-query*`. Under faults, held for tables: S, B | held: F, O, W | held: F, O, M, D | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O, T, but for the one case of a bucket below |
| P5 | With no second copy a write is refused, never kept on one. | README; promises | held: T | not checked | held: T | not checked | held: T | not checked | held: T | held: T |
| P6 | A host that returns with an empty, old or damaged disk catches up, and the cluster becomes healthy; a copy that missed commits is never used. | deploy | BROKEN: `hang/updates-under-an-old-snapshot*`, `hang/concurrent-ddl*`, `hang/truncates-under*`. Otherwise held: S, B, T | held: F, O, W | BROKEN: `promise/writers-keep-a-recovered*`, in F and D. Every host caught up | held: F, O, and the reproduction | held: F, O | held: F, O | held: F, O, T | held: F, O, T |
| P7 | Coordinators restored from an old backup answer nothing and change no copy that is ahead; a backup of all stopped hosts restores. | operating | BROKEN: `lost/restored-majority*`, `promise/a-restore-that*`. Held for coordinators alone: T | not checked | held: T | not checked | not checked | not checked | held: T | held: T |
| P8 | A log that cannot be read is never overwritten, and nothing that may be the only copy is deleted. | operating | held: T | not checked | held for a segment's logs: T | not checked | not checked | not checked | held: T | held: T |
| P9 | A damaged block is read from the other copy or gives `XX001`, never a wrong value; the scrub finds damage to 300 MiB within a minute and repairs it. | operating | held: T | held for damaged files: F. The scrub's time not checked | held for one small file, which was repaired in 10 s: T. 300 MiB not checked | held for damaged files: F. The scrub's time not checked | held for damaged files: F, T. The scrub's time not checked | held for damaged files: F | held for damaged files: F, T. 300 MiB not checked | held for damaged files: F, T. 300 MiB not checked |
| P10 | Compaction, patches, CLUSTER, indexes and VACUUM change no table's content, beside any UPDATE, DELETE or old snapshot. | storage | held: S | held for compaction, patches and VACUUM: O. CLUSTER and indexes not checked | held, with CLUSTER and indexes: O, M, D | held, with CLUSTER and indexes: O | held for compaction, patches and VACUUM: O. CLUSTER and indexes not checked | held for compaction, patches and VACUUM: O. CLUSTER and indexes not checked | held, with CLUSTER: O | held, with CLUSTER: O |
| P11 | Stopping a host is safe at any moment, also by loss of power. | deploy | BROKEN: `hang/updates-under-an-old-snapshot*`. Otherwise held: B, S | held for kills: F, O. Unflushed writes were never lost, so a loss of power is not checked | held, also through losses of power: O, M, D | held for kills: F, O. A loss of power not checked | held for kills: F, O. A loss of power not checked | held for kills: F, O. A loss of power not checked | held, also through losses of power: F, O | held, also through losses of power: F, O |

## Isolation

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P12 | A query sees exactly the transactions committed before it started, on any coordinator and either copy, and never less than an earlier read saw. | the five promises; protocol | BROKEN: `wrong/stable-function-in-an-insert*`, `wrong/portal-*`. Held under faults: S, L, B | held: F, O | held: F, O, D | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O |
| P13 | A deposed or cut-off coordinator serves nothing stale. | promises | held: S, L | held: F | held: F | held: F | held: F | held: F | held: F, O, T | held: F, O, T |
| P14 | REPEATABLE READ repeats, also across a failover; an imported snapshot is the exported one; `pg_dump` is of one snapshot. | deploy; greenplum | held: S, L. Imported snapshots and `pg_dump` not checked | held: F, O | held: F, O, M | held: F, O | held: F, O | held: F, O | held: F, O, T | held: F, O, T |
| P15 | Concurrent updates lose nothing, savepoints undo exactly their part, and deadlocks are found. | promises | BROKEN: `lost/for-update-in-a-function*`, `hang/vacuum-and-cluster*`. Held for plain SQL: S, L | held: O | held: F, O, M, D | held: F, O | held: O. Deadlocks were not staged | held: O. Deadlocks were not staged | held: O | held: O |
| P16 | An enforced key is never held twice; `23505` comes only if the key is really held. | keys | held: S, B | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O |
| P17 | MERGE and ON CONFLICT lose and double nothing, and ON CONFLICT never gets `23505`. | keys; promises | BROKEN: `lost/on-conflict-does-not-see*`, `lost/repeatable-read-on-conflict*` | held: F, O | held: F, O, M, D | held: F, O | held: F, O | held: F, O | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held: F, O | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held: F, O |
| P18 | A sequence gives no value twice, whatever fails. | keys | BROKEN: `wrong/alter-sequence*`, `wrong/setval-is-repeated*`. Held for `nextval` alone: S, B | held for `nextval`: F, O. `setval` and ALTER SEQUENCE not checked | held, with `setval` and ALTER SEQUENCE: F, O, M | held, also in statements that were run again: F, O | held for `nextval`: F, O. `setval` and ALTER SEQUENCE not checked | held for `nextval`: F, O. `setval` and ALTER SEQUENCE not checked | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held for `nextval` and ALTER SEQUENCE: O. `setval` not checked | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held, with `setval` and ALTER SEQUENCE: O |
| P19 | A change of partitions is all or nothing, loses no concurrent write, and leaves each row within its partition's bounds. | partitions | BROKEN: `lost/attach-reorders*`, `wrong/attach-and-split*`, `wrong/error-log-that*`. Held beside writers: S | held: F | held: F, M, D | held: F | held: F | held: F | held: F, O | held: F, O |
| P20 | A rewriting or checking ALTER loses no concurrent write and admits no violating row; readers see the old table until it commits. | keys | BROKEN: `lost/add-column-fills*`, `promise/one-upsert-kills*`. Held beside writers: S | held: F | held: F, M, D | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O |
| P21 | Readers never wait for locks; INSERT and COPY go on during a rewrite; writers of different partitions do not wait for each other. | keys; partitions | held: T | not checked | held: T | not checked | held for readers and for two partitions: T. Writes during a rewrite not checked | not checked | held for readers and for two partitions: T. Writes during a rewrite not checked | held for readers and for two partitions: T. Writes during a rewrite not checked |
| P22 | Two holders of an advisory lock never both commit. | greenplum | BROKEN: `lost/advisory-lock-is-freed*` | held: F, O | held: F, O, M | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O |
| P23 | A procedure commits in order and once; no handler catches a lost host, a cancel or a want of resources; REFRESH is all or nothing. | functions | BROKEN: `lost/refresh-reads*`, `wrong/handler-catches*` | held: F | held: F, D | held: F | held: F | held: F | held: F, O | held: F, O |

## Answers

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P24 | A result equals a single-node run (PostgreSQL 15, C collation) on the same snapshot. **This promise stands**: the "answered differently" lists and functions.md's "known bug" excuse no wrong rows or lost effects. | the five promises | BROKEN: all of `wrong/`, `lost/unused-subquery*`. Held for the close: C | BROKEN: the `wrong/` of `open.txt`, which were not run. Otherwise not checked, but for the clients' own queries | BROKEN: the `wrong/` of `open.txt`, which were not run. Held for the clients' queries: M, D | BROKEN: the `wrong/` of `open.txt`, which were not run. Held for the clients' queries: O, T | BROKEN: the `wrong/` of `open.txt`, `promise/a-lateral-subquery-beside*`. Held for the clients' queries: O | BROKEN: the `wrong/` of `open.txt`, `promise/a-lateral-call-that-reads*`. Held for the clients' queries: O | BROKEN: the `wrong/` of `open.txt`, `promise/a-lateral-call-that-reads*`, `promise/a-check-loses-the-casts*`. Otherwise held for the clients' queries and 120 others: O, T | BROKEN: the `wrong/` of `open.txt`, `promise/a-product-of-numeric*`, `promise/a-lateral-call-that-reads*`, `promise/a-check-loses-the-casts*`. Otherwise held for the clients' queries and 120 others: O, T |
| P25 | What is not supported is refused (`0A000`); nothing that could change an answer is accepted and ignored. | architecture | BROKEN: `wrong/foreign-key-actions*`, `wrong/truncate-cascade*`, `wrong/on-conflict-without*` | not checked | held for six refusals: T | not checked | held for five refusals: T | not checked | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held for five refusals: T | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held for five refusals: T |
| P26 | The rows are the same whichever rules are disabled, and with spills, relays, replanning, checkpoints or mirror reads. | rules | BROKEN: `wrong/predicate-transfer*`, `wrong/window-without*`, `wrong/spool-puts*`. Held for mirrors, relays and checkpoints: S | held for relays, paging and mirror reads: F, O. The rest not checked | held for 17 queries in up to nine modes: M | held for 11 queries in seven modes: O | held for relays, paging and mirror reads: F, O. The rest not checked | held for relays, paging and mirror reads: F, O. The rest not checked | held for 120 queries in several modes, and for relays, paging and mirror reads: F, O, T | held for 120 queries in several modes, and for relays, paging and mirror reads: F, O, T |
| P27 | A result, cursor or COPY TO is whole, each row once and in order, or ends in an error. | the five promises; CHANGELOG | BROKEN: `wrong/cursor-skips*`. Held under faults: S, L | held: F, O, Q | held: F, O, M, D | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O |
| P28 | Pruning, zones and Bloom filters skip no matching row, and a row lies on the segment that its key's value names. | storage; promises | held: S, T | held for a row's segment: F. Pruning not checked | held: F, M, D | held: F, O | held for a row's segment: F. Pruning not checked | held for a row's segment: F. Pruning not checked | held: F, T | held: F, T |
| P29 | Views, defaults and checks keep their meaning through renames and session settings. | CHANGELOG | BROKEN: `wrong/view-keeps*`, `wrong/view-of-a-table-function*` | not checked | held for a view whose columns swap names: M. The rest not checked | not checked | held for one view, default and check: T | not checked | held for 12 statements: T | held for 12 statements: T |
| P30 | The SQL, functions, catalogs and tools that the documents name work as in PostgreSQL 15, and `pg_dump` with `pg_restore` gives the same database. | compatibility; greenplum | BROKEN: `lost/partition*restored*`, `lost/pg-dump*`, `promise/*dump*`, `promise/*.sql` | held for dumps of one schema: O. The rest not checked | held for dumps of one schema: O. The rest not checked | held for dumps of one schema: O. The rest not checked | BROKEN: `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`, `wrong/product-stored*`. Held for dumps of one schema: O | BROKEN: `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`, `wrong/product-stored*`. Held for dumps of one schema: O | BROKEN: `wrong/product-stored*`, `wrong/an-upgraded-cluster*`, `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`, `promise/catalogs-forget-the-comment*`, `promise/a-table-that-is-never-read*`, `promise/a-check-loses-the-casts*`. Otherwise held for dumps of one schema: O | BROKEN: `wrong/product-stored*`, `wrong/an-upgraded-cluster*`, `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`, `promise/a-product-of-numeric*`, `promise/a-role-cannot*`, `promise/catalogs-forget-the-comment*`, `promise/a-check-loses-the-casts*`, `promise/duckdbs-wide-deltas*`, `promise/a-key-with-two-slashes*`. Otherwise held for dumps of one schema: O |

## Loading and exporting

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P31 | A COPY commits all of its rows or none, and each value arrives exactly or is an error. | loading | BROKEN: `lost/parquet-values*`. All or none held: S, L | held: F, O, Q | held for text and CSV: F, O, M, D | held for text and CSV: F, O | held for text and CSV: F, O | held for text and CSV: F, O | held for text and CSV: F, O | held, with Parquet and a failing bucket: F, O, T |
| P32 | Each matched file is loaded exactly once, or the load is refused (`55000`). | loading | BROKEN: `lost/a-file-reached*` | held for a shared folder: O. The refusals not checked | held for a shared folder, and two refusals: O, T | held for a shared folder: O | held for a shared folder: O. The refusals not checked | held for a shared folder: O. The refusals not checked | held for a shared folder: O. The refusals not checked | BROKEN: `promise/a-key-with-two-slashes*`, which fails the load with another code. Otherwise held for a shared folder and a bucket: O. The refusals not checked |
| P33 | A `FILE_LOG` load that is run again after any failure doubles and misses no file. | loading | BROKEN: `lost/file-log-is-made*`. Held under faults: S, B | held: O | held: O | held: O | held: O | held: O | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held for a shared folder: O | BROKEN until `raise-version`: `wrong/an-upgraded-cluster*`. Otherwise held for a shared folder and a bucket: O |
| P34 | Reject limits count the whole load, and every rejected row is logged in its transaction. | loading | BROKEN: `lost/one-rejected-row*`, `lost/good-rows*` | held for the log: O. Reaching a limit not checked | held, also at the limit: O, M | held: O | held, also at the limit: O | held, also at the limit: O | held: O | held: O, T |
| P35 | An export has each row once; one that fails leaves no files, and `_SUCCESS` means complete. | external-data | BROKEN: `lost/export*`, `lost/two-exports*` | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O | held, also in a bucket: F, O, T, but for the one case below |

## Availability

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P36 | After one host or the coordinator fails (killed, paused or cut off), reads and writes resume within 60 s. **This promise stands** over protocol.md's large manifest, and its leader that hands over only to a standby it reaches. | the five promises | BROKEN: `hang/leader-whose-disk*`, `hang/a-disk-that-hangs*`, `hang/paused-coordinator*`, `hang/commits-wait*`, `hang/a-host-without*`, `hang/clients-of-a*`, `hang/a-host-that-keeps*`. Held for a plain kill, pause or cut: S, L | held: F, O, H. But see `hang/a-host-that-crashes-every*`, which is open and was not run | held: F, O, M, D. The open hangs were not run | held: F, O. The open hangs were not run | BROKEN: `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F, O | BROKEN: `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F, O | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-leader-whose-port*`, `hang/a-death-in-the-middle*`, `hang/commits-wait-for-a-manifest-once*`, `hang/asyncpg-waits*`. Otherwise held: F, O, T | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-port-for-results-that-only-plain*`, `hang/a-death-in-the-middle*`, `hang/commits-wait-for-a-manifest-once*`, `hang/asyncpg-waits*`. Otherwise held: F, O, T, but for the slow load below |
| P37 | A lost host stops reads for about 1 s and commits for under 3 s (4 s for the leader's); at most 32 s on a starved cluster. | CHANGELOG; protocol | held: L (1.1 s and 2.4 s; 1.9 s and 3.4 s for the leader's). Beside C, on a saturated machine, 2.0 s and 3.6 s | held to the 32 s of a starved cluster: F, O, H. The shorter times not checked | held to the 32 s of a starved cluster: F, O, M, D. The shorter times not checked | held to the 32 s of a starved cluster, unless disks were slow too: F, O. The shorter times not checked | BROKEN: `hang/commits-wait-for-a-manifest-once*`. Otherwise held to the 32 s of a starved cluster: F, O. The shorter times not checked | BROKEN: `hang/commits-wait-for-a-manifest-once*`. Otherwise held to the 32 s of a starved cluster: F, O. The shorter times not checked | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-death-in-the-middle*`, `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F, O to the 32 s of a starved cluster. In T, reads stopped for at most 1.9 s and commits for 3.2 s | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-death-in-the-middle*`, `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F, O to the 32 s of a starved cluster. In T, reads stopped for at most 1.8 s and commits for 3.1 s |
| P38 | If both copies of a segment are down, what touches it gets `57P03` naming it, other work goes on, and it returns with a current copy. | the five promises; deploy | held: T, about 60 statements | held: F | held for a segment whose other copy is stale: F | held for a segment whose other copy is stale: F | held: F, T | held: F | held: T | held: T |
| P39 | A repeatable read notices no single failure, even in mid-result, unless its own coordinator is hit. | README; promises | BROKEN: `promise/second-failure*`. Otherwise held: S | held: F | held: F, M | held: F | held: F | held: F | held: F, O | held: F, O |
| P40 | An open transaction, and a COPY, outlast the loss of one host other than the leader's or their own coordinator's. | CHANGELOG; loading | held: S | BROKEN: `promise/a-wide-commit-on*`. On fast links, held: O, W, Q | BROKEN: `promise/a-wide-commit-on*`, which was not run. On fast links, held: D | held: F, O | held: F | held: F | held: F, O, T | held: F, O, T |
| P41 | A session outlives a leader on another host, with its settings, prepared statements, temporary tables, held cursors and snapshot. | deploy | held: S. Prepared statements only by SQL | held: F | held: F, D | held: F | held: F | held: F | held: F, O, T | held: F, O, T |
| P42 | A statement on a standby ends within 30 s of losing the leader or a primary; no statement hangs, and any can be cancelled. | promises; protocol | BROKEN: `hang/coordinator-cut-off*`, `hang/*cancel*`, `hang/a-hung-load-folder*`, and most of `hang/` | BROKEN: `hang/a-contended-advisory*`, since mended. Otherwise held: F, O, H. The other open hangs were not run | BROKEN: `hang/a-polled-advisory*`. Otherwise held: F, O, M, D | held: F, O. The open hangs were not run | BROKEN: `hang/endless-loads*`, `hang/transactions-that-hand-over*`, `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`. Otherwise held: F, O | BROKEN: `hang/endless-loads*`, `hang/transactions-that-hand-over*`, `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`. Otherwise held: F, O | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-leader-whose-port*`, `hang/asyncpg-waits*`, `hang/transactions-that-hand-over*`, `hang/endless-loads*`, `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`. Otherwise held: F, O | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-port-for-results-that-only-plain*`, `hang/asyncpg-waits*`, `hang/transactions-that-hand-over*`, `hang/endless-loads*`, `promise/endless-recursion-under*`, `promise/a-cursor-gets-no-row*`. O **failed** for the slow VACUUM and the slow load below. Otherwise held: F, O |
| P43 | A cut between two hosts, a one-way cut, or a slow, full or failing disk moves roles within seconds; one slow mirror does not stall commits; saturation moves nothing. | the five promises; deploy | BROKEN: `hang/a-link-that-drops*`, `hang/a-disk-that-hangs*`, `hang/leader-whose-disk*` | BROKEN: `promise/a-wide-commit-on*`. Otherwise held: F, O | BROKEN: `promise/a-wide-commit-on*`, which was not run. Otherwise held: F, O, D | BROKEN: `promise/full-links-make*`. Otherwise held: F, O | BROKEN: `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F | BROKEN: `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-leader-whose-port*`, `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F, O | BROKEN: `wrong/an-upgraded-cluster*`, `hang/a-port-for-results-that-only-plain*`, `hang/commits-wait-for-a-manifest-once*`. Otherwise held: F, O, but for the slow load below |
| P44 | A vanished client loses its locks within 30 s, a silent standby's within about 5 s; a slow reader is never cut off. | deploy | held: T (21 s), S | not checked | held: F, T (21 s and 4.7 s) | held: F | held for clients: F. A silent standby's locks not timed | held for clients: F. A silent standby's locks not timed | held: F, T | held: F, O, T |
| P45 | No write fails as roles go home. | protocol | BROKEN: `promise/drain-rolls-back*` | held: O | held: F, O, M | BROKEN: `promise/a-moved-home*`. Held for writes of tables: F, O | held: F, O | held: F, O | held: F, O, T | held: F, O, T |
| P46 | A drain or `ledgerline upgrade` fails no begun statement and rolls nothing back; a statement answered `57P01` has not run; an interrupted upgrade can be run again. | deploy | BROKEN: `promise/drain-rolls-back*`, `promise/old-drain*`, `hang/drain-holds*`. No data lost: S | BROKEN: `hang/a-contended-advisory*`, since mended. Nothing begun failed: O, U | BROKEN: `hang/a-polled-advisory*`. Nothing begun failed: O, M, D, U | held: O, U. The open hang was not run | BROKEN: `hang/transactions-that-hand-over*`. Otherwise held for drains: O. Upgrades not checked | BROKEN: `hang/transactions-that-hand-over*`. Otherwise held for drains: O. Upgrades not checked | BROKEN: `hang/transactions-that-hand-over*`. Otherwise held for drains, and for an upgrade to the same build: O, T | BROKEN: `hang/transactions-that-hand-over*`. Otherwise held for drains, and for changes between this build and release 0.2: O, T. One drain did not finish, as below |
| P47 | Release 0.1's data opens; two builds run side by side, forwards and back, until the version is raised. | deploy; formats | BROKEN: `promise/definitions-that*`. Otherwise held: L, with release 0.1 amid faults | held for 220bd883: U. Release 0.1, and what deploy.md says is refused until the version is raised, not checked | held for 220bd883: D, U. Release 0.1 not checked | held for 220bd883: U. Release 0.1 not checked | BROKEN: `wrong/product-stored*`, `wrong/tiny-extreme*`. Otherwise not checked | BROKEN: `wrong/product-stored*`, `wrong/tiny-extreme*`. Otherwise not checked | BROKEN: `wrong/product-stored*`, `wrong/an-upgraded-cluster*`, `wrong/tiny-extreme*`. Otherwise held for old folders: T. Mixed builds only by the authors, from release 0.2 | BROKEN: `wrong/product-stored*`, `wrong/an-upgraded-cluster*`, `wrong/tiny-extreme*`. Otherwise held for old folders, and beside release 0.2: O, T. Older builds side by side not checked |
| P48 | Adding or retiring a host and moving a home or coordinator lose no write, and end healthy. | deploy | BROKEN: `hang/a-host-without*`, `promise/added-hosts*`. No write lost: S. Retiring not checked | held for moving a home: O. The rest not checked | BROKEN: `promise/adding-a-host-fails*`. No write lost, and retiring held: O, D, T | BROKEN: `hang/a-load-with-an-error-log*`. No write lost: O, T. Retiring not checked | not checked | not checked | held: O, T, and the reproduction of the moved coordinator | held: O, T, and the two reproductions of a moved coordinator |
| P49 | With one coordinator dead and another restarted, service returns with that host or with `declare-lost`. | deploy | BROKEN: `lost/declare-lost*`. Otherwise held: T, S | not checked | held: T | not checked | held for `declare-lost`: T | not checked | held: T | held: O, T |
| P50 | The live views, `status`, console and metrics answer during a failure, and the history of failovers outlives it. | operating | held: T, for the views. But `healthy` is true in each breach of P43 | held for the views and `status`: F | held for the views and `status`: F | held for the views and `status`: F | held for the views and `status`: F | held for the views and `status`: F | held for the views and `status`: F, T | held for the views and `status`: F, T |

## Memory and resources

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P51 | No process's peak resident size passes its cap (256 MiB a segment or host, 1 GiB a coordinator), whatever the skew, concurrency, statement or setting. | the five promises | BROKEN: most of `crash/`. In S and C, a segment reached 175 MiB and a coordinator 134 | held in these runs, which came to 115 and 175 MiB. No hog of memory was tried | held: all runs, and A | held: all runs | held: all runs | held: all runs | held: all runs | held: all runs |
| P52 | A query that can spill finishes; one that cannot fit gets `53200` and leaves the others unharmed. | the five promises | BROKEN: `crash/open-transaction*`, `promise/runaway-spill*`, `hang/paused-coordinators*` | held for a full spill disk: Q. Memory not checked | held: M, A | not checked | BROKEN: `promise/a-large-aggregate*`, `hang/endless-loads*`. Held for two queries alone: T | BROKEN: `promise/a-large-aggregate*`, `hang/endless-loads*` | BROKEN: `hang/endless-loads*`, `promise/a-large-aggregate*`. Otherwise held for queries alone: T | BROKEN: `hang/endless-loads*`, `promise/a-large-aggregate*`. Otherwise held for queries alone: T |
| P53 | A COPY's memory does not grow with its data, nor a coordinator's with an unread result. | loading; architecture | held: T (1.6 GB) | not checked | held: T (600 MB) | not checked | held for a COPY of 430 MB: T. Unread results not checked | not checked | held for a COPY of 430 MB: T. Unread results not checked | held for a COPY of 430 MB: T. Unread results not checked |
| P54 | Disk comes back after DROP, DELETE, rollback and failover; logs are bounded; memory, descriptors and threads do not creep. | promises | BROKEN: `hang/cursors-use-up*`, `promise/a-delete-on-full*`. Held for DROP: T. The soak fails for creep | not checked | held for DELETE, DROP and rollback: T. Creep not checked | not checked | held for DROP: T. The rest not checked | not checked | held for DROP: T, and for a former leader's memory and connections: F. Creep not checked | held for DROP: T, and for a former leader's memory and connections: F. Creep not checked |

## Errors

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P55 | Faults give only `40001`, `08007`, `57P03`, `57P01`, `53100`, `53200` or a lost connection; in-flight failures are retryable. | the five promises; architecture | BROKEN: `promise/failing-disk*`, `crash/lock-wait*` | held: F, O, W, Q, H | held: F, O, M, D | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O |
| P56 | No statement or bytes on any port kill or panic a process, or give `XX000`. | compatibility; promises | BROKEN: `crash/any-*`, `crash/recursive-function*`, `crash/a-view*` | no panic or `XX000` in these runs. Hostile input not checked | held: A | no panic or `XX000`: F, O. No attack was made | no panic or `XX000`: F, O, and random bytes on each port: T | no panic or `XX000`: F, O | no panic or `XX000`: F, O, and random bytes on each port: T | no panic or `XX000`: F, O, and random bytes on each port: T |
| P57 | Other errors have PostgreSQL's SQLSTATEs, and documented limits give their documented errors. | architecture | BROKEN: `promise/valid-*`, `promise/full-catalog*` | not checked | held for the clients' errors: D, T | not checked | held for 15 errors: T | not checked | held for 15 errors: T | BROKEN: `promise/a-check-loses-the-casts*`. Otherwise held for 15 errors, and for a failing bucket: T |
| P58 | `statement_timeout`, cancel, terminate and `idle_in_transaction_session_timeout` work as in PostgreSQL, on every coordinator. | operating; deploy | BROKEN: `hang/*cancel*`, `hang/drain-holds*`. Held for ordinary statements: S, T | held for cancels and `statement_timeout`: O, H. The rest not checked | held: O, D, T | held for cancels and `statement_timeout`: O | held: O, T | held: O | held: O, T | held: O, T |

## Security

| | Promise | Source | At 220bd883 | At 26eee475 | At d8f58d1c | At a27b09bb | At 7830c48b | At c3e1fb95 | At f85a985a | At be577a22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P59 | Only holders of the cluster's key get into internal ports; no handshake can be replayed; squatters shut nobody out. | security | held against garbage: T. Replay and squatters not checked | not checked | held against intruders and squatters: A, T. Replay not checked | not checked | held against garbage: T. Replay and squatters not checked | not checked | held against garbage: T. Replay not checked | held against garbage: T. Replay not checked |
| P60 | Beyond loopback a cluster refuses to start without secrets, every client gives a password, and TLS is required, with `verify-full` on every coordinator. | security | BROKEN: `promise/a-new-certificate*`. Otherwise held: T. The refusal to start not checked | not checked, though all runs but U had passwords and TLS | held: T | not checked | held for the refusal to start: T. F had passwords and TLS. The rest not checked | not checked | held: T | held: T |
| P61 | Rights mean what they do in PostgreSQL 15, for every statement, view, function, sequence, partition and statistic. | security | BROKEN: all of `security/` | not checked | held for 16 refusals: T. The rest not checked | not checked | held for 22 statements: T. The rest not checked | not checked | BROKEN: `promise/a-table-that-is-never-read*`. Otherwise held for 34 statements: T | held for 34 statements: T |
| P62 | Grants and passwords commit with their transaction, apply at once on every coordinator, and survive a failover. | security | BROKEN: `security/repeatable-read*`, `security/revoke-on*`. Otherwise held: T | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O | held: F, O, T | held: F, O, T. Passwords across a failover not checked |
| P63 | Only `pg_read_server_files` reads, and only a superuser writes, files; and only inside the load folder or named buckets. | loading; external-data | held: T, for the folder | not checked | held for the folder: T. Buckets not checked | not checked | held for the folder: T. Buckets not checked | not checked | held for the folder: T. Buckets not checked | held for the folder and a bucket: T |
| P64 | A role sees and stops only the queries that it may, also through the console; connection limits cover all coordinators. | operating; deploy | held: T. The console not checked | not checked | held for SQL and the metrics: T. The console's pages not checked | not checked | held for SQL: T. The console not checked | not checked | held for SQL and the console's login: T. The console's pages not checked | held for SQL and the console's login: T. The console's pages not checked |
| P65 | No secret is in a log, command line, `status`, view or file that others can read; a login tells nothing about a role. | security | held: T | held for passwords in logs: F, O. The rest not checked | held: T | held for passwords in logs: F, O | held for passwords in logs: F. The rest not checked | held for passwords in logs: F. The rest not checked | held: T | held: T |
| P66 | Only a superuser changes a `ledgerline.*` setting or the layout. | security; deploy | held: T | not checked | held: T | not checked | held for four statements: T | not checked | held for four statements: T | held for four statements: T |

## What was run

A pattern names every reproduction that it matches; the lists are examples, and not complete. "Held" means only that these runs saw no breach. Each node was a process of its own.

- **S.** Six writers that each keep a model of their rows in five shared tables, by COPY, patches, MERGE, ON CONFLICT, savepoints, DO and pipelines. Beside them ran rewrites, CLUSTER, partition DDL, racers for keys,
  exports, and readers on every coordinator and on the mirrors. Faults came singly, or up to six at once: kills, power cuts, pauses of 0.5 to 14 s, one-way cuts, resets, and empty, old, full, hung or dead disks. So did drains, upgrades and changes of layout, on 6 to 36 segments.
- **B.** The same clients, through 49 power cuts of every host at once, which lost what was not flushed. In about half, one host lost its disk too.
- **L.** Conflicting transfers, DDL and streams, held to one order of commits. One run mixed release 0.1 with this build, and then raised the version.
- **C.** The close at 10 million rows, beside S: 33,000 answers, all DuckDB's.
- **T.** Staged once.

The clients had keepalives and reconnected often. In all: 768 faults and operations, 79,381 commits and 51,554 checked reads. None of these lost, doubled or misread a row.

At 26eee475, "not checked" means that the review did not try it, whatever the tests do. [promises.md](fault-checks.md#26eee475) has the figures.

- **F.** `bench/robustness/faults`, on six new seeds.
- **O.** Other clients, which make the requests behind the known bugs, amid faults, drains and moves.
- **W.** Commits that go in parts, with a fault at COMMIT.
- **Q.** Loads and held cursors on small disks, whose spill files are taken away.
- **H.** Endless functions beside short statements.
- **U.** `bench/robustness/mixed_builds.py`, from 220bd883.

At d8f58d1c, F, O and U are as above, on new seeds, and T is staged once or twice. [promises.md](fault-checks.md#d8f58d1c) has the figures.

- **M.** More clients amid faults: CLUSTER, indexes, sequences, reject limits, MERGE, and queries whose answers PostgreSQL gave.
- **D.** Random transactions amid faults, each statement of which also ran on PostgreSQL 15.
- **A.** `bench/robustness/attack.py` and `caps.py`, briefly.

At a27b09bb, F, O and U are as above, on new seeds, and T is hosts that were added in the middle of other work. Two runs of F with `--paged` failed, for reads of over 40 s on a starved machine. [promises.md](fault-checks.md#a27b09bb) has the figures.

At 7830c48b, F and O are as above, on new seeds and with newly written clients, and T is staged once. Each BROKEN there names an open bug, whose reproduction the review read but did not run. [promises.md](fault-checks.md#7830c48b) has the figures.

At c3e1fb95, one fix before release 0.2, F and O were run again on new seeds, and nothing was staged. [promises.md](fault-checks.md#c3e1fb95) has the figures, and the runs of upgrades, losses of power and the soak.

At f85a985a, release 0.2.1, F and O were run on new seeds, with more kinds of client, and T is staged once. F includes `power_cuts.py`. Every open bug's reproduction was run, and mapped to its promises by reading.
[promises.md](fault-checks.md#f85a985a) has the figures.

At be577a22, shortly before release 0.2.2, F and O were run on new seeds, and T is staged once. O now also has buckets, Parquet, `setval`, moves of a coordinator and hosts that run release 0.2.
Every bug that was open at that commit had its reproduction run, and was mapped to its promises by reading. [promises.md](fault-checks.md#be577a22) has the figures. O and T did not pass cleanly:

- **A slow VACUUM** on a standby had run for 82 s, through a drain, a pause and two lost leaders, when its own host was killed. By reading, it begins again after each failure. That it would have ended was not shown.
- **A slow load** from a bucket ended after 75 s, of which 46 s were on its frozen coordinator. The 29 s before that, in which the client also put the files there, are not explained.
- **A bucket** that made the copy which publishes one file, and yet answered 400, got `58030` and not `08007`. [An outright refusal is believed](../../docs/external-data.md).
- **A drain** beside release 0.2 gave up after 90 s, in which writing transactions of over 2 s always overlapped. [It waits for those](../../docs/upgrading.md#what-a-client-can-notice).

At 7d264f49, release 0.2.2, O and T were run again on a new seed. Only the bucket's alarm came again. That review also counts P20 and P29 as broken, by `promise/a-check-loses-the-casts*`. [promises.md](fault-checks.md#7d264f49) has the figures.
