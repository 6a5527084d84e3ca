# Checking the promises from outside

The protocol's own tests were written with its code, and share its assumptions. So the promises were listed again from the
documents, and checked by clients that know only a DSN. [docs/promises.md](../docs/promises.md) has the list and the figures.

## How a read is judged

A general checker searches for an order of transactions that explains the record. We avoid the search: every transaction
writes its own number on every segment, so a read *says* which transactions it saw, and each of its other figures has one
right value. What is left is comparing sets. The price is that writers never touch each other's rows, so conflicts are left
to `crates/cli/tests/sql`. No search was built to compare with.

Crashes at each step of a commit need no hooks in the product. `strace` holds one process at a system call on its log, and
the victim is killed meanwhile. The same tool makes disks slow and failing, and a throttled link keeps rows half sent.

## What it found

| Found | By | Done |
| --- | --- | --- |
| Writers got `58030` from a primary whose flush failed, though its mirror was about to take over. 5 times in the first 210 faults. | `bad_disk failing` | It is now `40001` (f97cf52). None in the next 420. |
| During the close, a mirror whose flushes hung held commits for 5.04 s, against 5. Noticing took 3.55 s, since a stall is reported up to a heartbeat late, and the tail 1.5 s. | `slow_mirror` | A stall now gets 2.5 s (97b6df8). The next run gave 3.3 s, so most of the gain was a quicker tail, by luck; expect 4.5 s at such a load. |
| `pg_xact_status('…'::xid8)` was refused. | by hand | Accepted (f97cf52). |

No run lost a commit or gave a wrong answer.

**[Fixed later](degraded-hosts.md):** a host whose network was slow but answered kept its primaries. At 2 Mbit/s commits stopped for up to 15.5 s.

## Where the checker was wrong at first

Two of the planted bugs got through, and each showed a gap in the checker.

- **A snapshot without confirming the term** survived three cuts of the leader's host. A cut-off leader also stops by its own
  clock (read in the code, not measured), so it takes a pause, and a query that is sent *after* the new leader commits and *before* the old one wakes. Now the
  writer of the view leaves a silent coordinator after 3 s, and each coordinator has idle sessions that ask about one a second.
  Four pauses then gave 13 stale reads.
- **No epoch check** survived 40 kills of mirrors, since a restarted mirror still has what it flushed. The race needs a live
  mirror to be replaced while a commit is on its way. Slowing the coordinators' flushes by 100 ms while a host returns opens
  it wide enough: four such faults lost a segment. The simulation finds this one in 32 seeds of 100, and is the better guard.

Three more mistakes were in the checks that came with relays, roles and the soak.

- **A journal entry of 64 lines missed some of 36 segments.** So a commit passed a paused mirror, which the fault then took for stale, and
  its rightful promotion was reported as a breach. The coordinator's log showed that it had the segment's last commit. An entry now has as many lines as it takes.
- **The check of placement writes, but was judged as a reader**, and got `40001` as roles went home. That race was real, and
  [has since been fixed](stalls.md#a-write-as-its-role-goes-home).
- **A standby that has once led keeps some 75 more descriptors**, and a mirror that has been a primary some 30. That is a step and no leak. Letting each
  process grow to its busiest peer's level would have hidden a quiet one's leak, so for a time a process was compared with itself, afresh from when it first led.

## Does the close slow down?

A restart hides a leak, so the soak kills nothing in its first half. It compares processor time, since waits on a shared machine vary
twofold between rounds. Separately, on 50 million rows in memory at 5bef575, 1,500 of the writer's transactions left the cost of one at 0.112 to 0.118 s of processor
time, and that of the same 200 queries at 30 to 33 s, with no trend. That does not rule out a cause in a real disk.

In the soak a resting primary did grow, from 42 to 56 MiB in half an hour, which looked like a leak. 120,000 small queries added nothing once warm. Then 234,000
small writing transactions on bdcd03d, with a reading after 20 s of rest every 19,200, gave two levels with no trend in either: 45 to 53 MiB of heap, or 79 to 90, with
a few readings between. The likely cause of the rise is the 16 MiB cache of footers, which keeps those of deleted files until it is full. That was reasoned, and not measured.

## Three changes to the older fault tests, reviewed

- **`Processes::pause` waits until every thread has stopped** (18a7ca5). As strict. It changes no assertion, and the test that
  had failed was wrong: a standby that has not stopped yet may rightly confirm its leader.
- **Each writer starts at a different coordinator** (18a7ca5). Its assertions are the same, it still leaves one writer on the
  leader, and it adds forwarding. But it is weaker in two ways: progress by any writer counts, so the paused leader is woken after one
  failover and not after its clients' 20 s, and the stuck writer need not have recovered by then. The 22 s that prompted it were the
  clients' own patience, and neither version held that time to a limit. `bench/robustness/faults` now does, with clients that reconnect.
- **`a_leader_that_slept_through_an_election…` reads a view** (eee7bbb). Stricter, since no segment can refuse in the coordinator's place.
  With the confirmation removed it failed 5 runs of 6, and without that bug 0 of 6. It is a race, so one pass proves little.

## A fault that the rig did not list

`bench/robustness/faults` pauses each host to copy its disk, with the clients running, and
did not say so. On an overloaded machine one run had 18 readers cut off at about that moment, with no fault to explain it. Its logs were not kept, but
holding the leader's pause for 3.4 s gave the same report, with 18 and 20 readers: the standbys had rightly elected another.
A pause of over a second is now listed and judged like any other. The usual one, of 0.1 to 0.6 s, still excuses nothing.

## Checks that were changed after they were written

Someone other than the author of each change read it. The first four accepted something that the earlier form did not, until [they were restored](#those-four-made-strict-again).

| Check | Change | Why |
| --- | --- | --- |
| The pause in which a host's disk is backed up | One of over 1 s is now listed as a fault, and judged as a paused host is. | A run failed with 18 readers cut off. Holding the leader's pause for 3.4 s gave the same report. The first run's logs were lost, so that cause is not proven. |
| The check of where rows lie | It is judged as the write that it is, and no longer as a reader. | It got `40001` as a role went home. That race was real. |
| The soak's rule for creep | A process's baseline starts again once, when it first leads. | The original rule flags two processes in the hour that was run, each for a single step. |
| Floods sent as a member, in `bench/robustness/attack.py` | They are a third as frequent. | Strangers and clients now flood too. `cluster/members.rs` tests members' floods by itself. |
| Journal entries | They are longer. | On 36 segments they missed some, which gave a false breach. The same seed was then run again. |
| Endless recursion, among the hogs | It was replaced by a finite one, and then restored. | A review found that nothing tested it any more. |

## Those four, made strict again

| Check | Now | Result |
| --- | --- | --- |
| The backup's pause | It excuses nothing, however long. As at first, it is taken while the clients work, so an old disk has some of their commits and lacks the rest. Most of the disk is copied beforehand, which keeps the pause short. | Taking it before the clients began was tried first, and a review found that weaker. |
| The check of where rows lie | It is judged as a reader again, and must still get through. [The race is fixed](stalls.md#a-write-as-its-role-goes-home). | 35 faults passed, and it got through 12 times in the soak. |
| Floods sent as a member | 0.25% of connections, against 0.2% at first. Strangers' floods come on top. | 4,000 statements passed. |
| The soak's rule for creep | Each process against itself, for its whole life, and a coordinator in the same role. | **The original failed once in 23 minutes**, as below. |

Connections between processes are now closed after 30 s without use. In the soak a coordinator went from 31 descriptors to 91 while it led, and back to 30. But the rule flagged another, which was a standby in the first third of its
life and *the leader* in the last: 30 and then 79. Nothing was wrong or lost in that run's 48 faults. A former leader also stays larger, at 57 MiB against 30 in a development build, where the rule allows 53.5. About 12 MiB of
that is pages of code that it has run, and the rest was not traced. That run did not flag it, since it came early.

The first is the rule's mistake: a leader needs its connections, and could pass only by closing them between queries. So each late sample of a coordinator is now held against its own early samples in the same
role, or if it has none, against those of the coordinators that had that role then. The thirds and the allowances are the same, and so is the verdict on any process whose role never changed. It is stricter in one case:
a process that led at first is now held to a standby's size afterwards. The failed run's figures pass it, with the roles read from the descriptors. Moving the leadership home before each measurement was not
tried, since that takes further faults.

The second was the system's. The rest was freed memory: blocks in the caches of threads that had gone to sleep, and pages too few for the idle purge. A coordinator now gives both back five seconds after it stops leading, and
an idle worker of any process flushes its cache. After a small close, a former leader fell from 67 MiB to 44 where it had stayed at 66; a standby had 24, so the rule allows 46. What remains is mostly code.

## What would show each breach

This is the design of each check, promise by promise. [The manual](../docs/promises.md) has the summary.

Faults are named as in `bench/robustness/faults/repertoire.py`. `--only` picks them by name. A soak deals only the kinds that it began with, unless it picks others, so that its seeds keep their meaning.

| Promise | What would show its breach |
| --- | --- |
| An acknowledged commit is never lost | Every read must hold every commit acknowledged before it began. All faults. |
| It is on both copies | `lose_disk_after_commit`, `lose_primary_ahead_of_mirror`. Every run ends by deleting all primaries, and compares the copies' files. |
| A transaction is all or nothing | Every read's counts and sums must be those of exactly the transactions that it saw: INSERT, INSERT ... SELECT, COPY, UPDATE of keys, DELETE, replicated tables, TRUNCATE, swapped tables, views. `crash_in_commit` (8 steps, 3 victims), `half_sent_insert`. |
| Every read is a snapshot | Reads form one chain, in the order of real time, and hold nothing whose COMMIT was yet to be sent. REPEATABLE READ repeats. |
| A deposed coordinator serves nothing stale | Sessions that stay on it read a view that changes with each commit. `pause_host leader`, `cut_host leader`. |
| `40001`, `57P03` and `53100` mean rolled back | No read may ever see such a transaction. |
| A lost COMMIT can be looked up | `pg_xact_status` must agree with the data, at once and at the end. |
| A result is never short or doubled | Every streamed row is counted. `half_sent_select`. |
| Nor is one that goes through relays, or a load that does | `relay_fails`: killed, paused or cut off, in a SELECT, an INSERT ... SELECT or a COPY. With `--grid-width` every other fault meets relays too. |
| Paging a manifest changes nothing that is seen | With `--paged`, every read sums 1,200 files of 400 columns in which a writer keeps correcting rows. The run fails unless a segment does page. |
| A row lies where its key's value says, whatever its type | At the end, every row's segment is compared with that of the same key as a `numeric`. |
| Grants and passwords commit with their transaction, apply at once, and survive a failover | One writer changes both with every commit. Sessions and logins on each coordinator must fare as its latest commit says. |
| The live views answer during a failure, and the history of failovers outlives it | They are read on each coordinator, and judged as readers. No event may vanish or change. |
| No password is logged | The logs are searched at the end. |
| Faults give only the contract's errors | Any other SQLSTATE is a breach, as is a `57P03` that names nothing. |
| Readers and idle sessions notice no single failure | Any error is a breach, even in the middle of a result, unless their coordinator was hit. |
| Service resumes within 60 s | The longest wait of each client that knows every coordinator, in each fault. |
| A transaction outlasts one failure | A writer's `40001` or `57P03` is a breach, unless it met a conflict, lost its coordinator or the leader, or is one of [the protocol's exceptions](../docs/protocol.md). |
| A drain, an upgrade or the move of a copy or a coordinator rolls nothing back, and outlasts a fault | `--maintenance` does each alone, and then deals its faults during drains and moves of copies. |
| All copies of a replicated table are equal | Each segment's count and checksum, after every fault. After the last, those are the former mirrors'. |
| Reads take 1.5 s and commits 3 s for a host, both take 4 s for the leader's, and 5 s for a mirror | The same, during the close. [On saturated VMs](slow-or-dead.md#outages) a third of the faults took longer, and up to 4.4 s. |
| It does so when the leader is cut from a segment that a standby reaches, and the leadership then stays put | `--stalls leader_is_cut`. |
| It does so when a host dies while the close fills every link, and no live mirror or query is given up | `--stalls every_link`, and the first half of `second_failure_in_backfill`. |
| A session outlives a leader on another host, with its settings, prepared statements and temporary tables | One on each coordinator keeps using all three. When the leader is killed, paused or cut off, no reader elsewhere may see an error, and no session there may end. `crates/cli/tests/cluster/sessions.rs` adds cursors, old snapshots, limits and drains. |
| A statement on a standby ends within 30 s of losing the leader or a primary | `--stalls 'loses_power\|standby_is_cut'`. No reset is sent, and the client has no time-out. |
| A read on one coordinator lacks nothing that an earlier read on another saw | All faults, and `--stalls go_forward`. `crates/cli/tests/bugs/failover/standby-shows-a-commit-that-the-leader-may-lack.py` holds the leader's reply, and so meets the moment every time. |
| An open transaction and a load outlast a cut | `--stalls open_writes_outlast_cuts`: between statements, inside one, inside a COPY and at COMMIT. `crates/cli/tests/cluster/takeover.rs` does the same with kills and pauses. |
| A client that vanishes loses its locks within 30 s, and one that is slow keeps them | `--stalls clients_vanish`: idle, with a result unread or unacknowledged, in a COPY or waiting for a lock; direct and forwarded. |
| No write fails as roles go home | `--stalls roles_go_home`, with writers that always overlap. The last check of every run is a write that is judged as a reader. `--stalls short_partition` counts links that time out after a partition has healed; that takes Linux 6.15. |
| One full disk gives no small write `53100` | `--stalls one_disk`. |
| A degraded host loses its roles and the leadership, unless every host is as slow | `degraded_host`, `every_disk_slow`. |
| A busy disk changes no role | `every_disk_busy`. The test `a-busy-disk-starts-a-storm-of-failovers` does it with a throttled device and real scans. |
| Every client is served within 60 s, and `healthy` is false, while a host does no work or a coordinator is frozen in an INSERT with a serial column | `useless_disk`, `drop_large_packets`, `keep_crashing`, `freeze_in_serial_insert`: each with writers, and with readers alone. |
| So it is while a coordinator is cut off, is unplugged or has its port for results blocked, and while loads hang in their folder | `lose_coordinator`, `block_result_port`, `hang_load_folder`: likewise. |
| Every client is served within 60 s while no log can be written, and a statement outlives two failures that are over a minute apart | `hang_logs`, `fail_again_after_a_minute`: likewise. |
| So it is while a host cannot open or accept connections, or cannot send results | `fail_new_connections`, `block_results_of_one_host`: likewise. |
| A join that has kept rounds or mirrored a stage counts each row once when a host fails | `fail_in_long_join`: killed, paused or cut off. |
| A coordinator's move outlasts a death, and one damaged table does not cost the others their failover | `die_in_a_move`, `damage_the_last_copy`. |
| The loss of a [rack](racks.md#checking-it) is a single failure | With `--racks`, `lose_rack`: killed, paused, cut off, or without its switch's uplink. |
| Two copies come back by themselves, and `healthy` is false while a host is down | `stay_down`. Once `status` shows two whole copies of every segment, an older one is deleted, and the new one must serve with every commit. |
| A segment without a whole copy is refused, and other work goes on | `both_copies_down`, `only_a_stale_copy_left`. |
| An empty, old or damaged disk catches up | `kill_host`, `kill_everything`, `damage_files`, `second_failure_in_backfill`. The cluster must become healthy after every fault. |
| No process exceeds its cap, or panics | VmHWM is read twice a second, and the logs at the end. Only the close comes near the caps. |
| Nothing creeps | `--soak` compares the first and last thirds: each process's memory, descriptors and threads at rest, the disk, the files, and the processor time of the same queries. |

With `--features`, every coordinator also has one writer of each kind below. Each read of all their tables names the transactions that it saw, and must hold exactly their effects.

| Promise | What would show its breach |
| --- | --- |
| An enforced [key](../docs/keys.md) is never held twice | Writers race for the same new keys, by INSERT, COPY and DO NOTHING, on and off the distribution key. A `23505` is a breach unless another of them committed that key. |
| A [foreign key](../docs/keys.md#foreign-keys) never refers to nothing | Writers add children while others delete their parents with CASCADE. Children of other parents must all stay. A `23503` is a breach unless that parent's deletion committed. |
| MERGE and ON CONFLICT lose and double nothing, and never get `23505` | They race to make and raise the same counters. |
| A driver's [batch of INSERTs](../docs/loading.md#batches-of-writes) stores just the rows that it counts | Batches of about 100 race for some of their keys, and repeat one, under DO NOTHING and DO UPDATE. Others have no conflict. |
| A sequence gives no value twice | Every value that a client was told is kept, even if it then rolled back. |
| `nextval` rises along a COPY and an ORDER BY | The serials of each COPY are read back in the order of its lines. A cursor calls it over sorted rows. |
| A cursor that stops early has [the effects](../docs/volatile-calls.md) of just the rows that it read | `setval` and `set_config` must have run last for the last row fetched. The next row divides by zero, which must raise nothing. |
| A change of [partitions](../docs/partitions.md) is all or nothing | ADD, DROP, SPLIT, EXCHANGE, DETACH and ATTACH, beside loads. Rows and `pg_inherits` are read together. |
| An ALTER that rewrites a table loses no write | A new type, distribution or volatile default, and REORGANIZE, beside INSERT, COPY and UPDATE. |
| A [procedure](../docs/functions.md) commits in order and once, and no handler catches a failure | Each CALL commits three times, rolls back three times, and writes inside handlers and under `WHEN OTHERS`. |
| A REFRESH is all or nothing | The view must agree with the transactions that refreshed it. |
| Each row is [exported](../docs/external-data.md) and loaded once | 20,000 rows go out and come back, as CSV or Parquet, by COPY or through external tables. Another client reads each folder while it is published, and must get all its rows or an error. |
| Writers that lock rows lose and double no update | They add to the same rows, with and without a key, by UPDATE, MERGE, DELETE and FOR UPDATE, with savepoints, and beside updates of the whole table. |
| Two holders of an advisory lock never both commit | Each reads the last turn and inserts the next, under no other lock. |
| A change of a [resource group](../docs/sharing.md#resource-groups) is all or nothing, and no slot is lost | Writers raise one group's limit, and then write as a role of another that has one slot. |
| An imported snapshot is the exported one | Both sessions read everything, on the same coordinator or on two. |
| None of these hangs, or stays blocked | A transaction that takes 40 s on a coordinator that was not hit, or a writer that commits nothing after the last fault. |

With `--undo`, a further client notes moments, names some, and reads earlier ones amid the faults. Each must pass the checks of a restore, below, and read the same after the last fault.
It also clones a table as of each moment and drops the clone. In the end it brings them all back, and compares their rows.

With `--policies`, further clients replace a row policy over and over, and make and drop databases. Each read, of the present or the past, in a transaction that stays open, must obey the last policy that was acknowledged or a later one.
In the end each database must be there with its rows, or gone, as its client was told.

With `--archive`, both sets work on seven hosts in three racks. Hosts and racks are killed, paused and cut off, disks are emptied, and one host retires.
Four times the archive's folder vanishes or turns read-only. Then each cluster's archive is restored 14 times, with a moment from each of those outages, onto fewer segments, as many, or more.

| Promise | What would show its breach |
| --- | --- |
| Rows that move are not lost, repeated or misplaced | With `--growth` instead, each fault strikes while a host is being added or retired. At the end a table must lie as a fresh copy of it does. |
| A retired host is not needed | Its disk is emptied as `retire` returns. It retires alive, dead, or as the leader dies. |
| A [restore](../docs/backup.md) is one snapshot of its moment | It must have all that was acknowledged or read before then, and nothing sent later or rolled back. Every read must have seen a subset or a superset of it. Moments fall anywhere, in failovers, and milliseconds after a commit. |
| A [follower](../docs/second-site.md) shows only whole snapshots | With `--follower`, a second cluster is read and killed throughout. Each snapshot is judged as a restore is. Then the first is killed, and the promoted one must have all but the last minute. |
| `backup` returns only once the archive has everything | Every host is killed as it returns, under load, and the archive of that instant is restored. |
| Restored keys hold, and sequences go on | A duplicate and an orphan must be refused, and a DELETE must cascade. `nextval` must pass every value that is stored, or was told before the moment. |

`failing_bucket.py` has a store refuse, deny or fail each request in turn, before and after it has carried it out. An export must then be whole, or have published nothing, or give `08007`. A load must store every row or none.

The other promises take staging, or a reference. Their tests are in `crates/cli/tests`, and `scripts/test` runs them.

| Promise | What would show its breach |
| --- | --- |
| Answers equal a single node's | `sql/scripts.rs` against PostgreSQL, also with spills, motions and relays forced, with every rule disabled, and with batches [re-encoded at random](vector-forms.md); `sql/rules.rs`, `sql/close.rs`, `sql/outside.rs`, `sql/sqllogictest`, `fuzz`, which also compares written orders, counts calls, and restores a dump after each round. |
| A query that cannot fit fails alone, and the rest spill | `sql/memory.rs`, with the hogs of `bench/robustness/attacks/hogs.py`. |
| `idle_in_transaction_session_timeout` works as in PostgreSQL | `sql/protocol.rs`. |
| The cap holds against memory that nobody reserved | `sql/memory.rs`, also with generated expressions, wide rows and large plans. |
| Volatile calls keep their seven rules | `sql/scripts/volatile_rules.sql`, `sql/unread_rows.rs`, `fuzz/volatile.rs`. |
| Keys and foreign keys mean what they do in PostgreSQL | `sql/keys.rs`, `sql/foreign_keys.rs`, `cluster/foreign_keys.rs`, `fuzz/constraints.rs`. |
| Concurrent updates lose nothing, and deadlocks are found | `sql/transactions.rs`. |
| Each file is loaded exactly once, and only from the load folder | `cluster/loading.rs`, also with a primary killed and a host down. |
| A write is refused rather than kept on one copy; saturation moves nothing | `cluster/failover.rs`. |
| A coordinator that may have forgotten waits, until another is declared lost | `cluster/coordinators.rs`. |
| A damaged block is read from the other copy, or is an error | `cluster/copies.rs`. |
| A log that cannot be read is left alone, and a damaged one is kept, also on both copies or several coordinators at once | `cluster/damage.rs`, and `crates/storage/tests/store/damage.rs`. |
| Damage that no query reads is found and repaired, or makes the cluster unhealthy | The same. |
| A coordinators' log from an old backup answers nothing once a copy is ahead of it, and changes no such copy | `cluster/damage.rs`. |
| Nor does it answer before the hosts have vouched for it, even if it lacks only a change to the catalog | The same, and `crates/protocol/tests/simulation/witnesses.rs`. |
| Damage to a running coordinator's file is found and repaired | `cluster/damage.rs`. |
| A drain fails no statement that has begun, and a drained host can be stopped with no failover | `cluster/upgrade.rs`, and the simulation, which also drains amid random faults. |
| Two builds run side by side, forwards and back; after the version is raised, the old one is refused and changes nothing | `cluster/upgrade.rs`, with a made-up next format. |
| A cluster below version 5 is untouched until it is migrated, and a killed migration is finished by the next | `cluster/migration.rs`. `bench/robustness/upgraded_close.py` checks the close's answers across an upgrade. |
| An archive that hangs stops no commit; one that is damaged is refused; a killed restore shows nothing | `cluster/archive`, `bugs/archive`. |
| No stored or sent format changes unnoticed, and every release's data folder opens | Each crate's `golden_bytes`, and `cluster/releases.rs`. See [formats.md](../docs/formats.md). |
| A table on fewer segments than the cluster gives the same answers | `sql/narrow.rs`, `sql/scripts.rs`, `fuzz`. |
| A change of the layout loses no write | `cluster/layout.rs`, under writers, and the simulation, `crates/protocol/tests/simulation/layout.rs`. No check on several machines has made one. |
| Backfill keeps to its rate and fetches only what is lacking; hosts that vanish together start none | `cluster/backfill.rs`. |
| Disk comes back, and logs are bounded | `sql/reclamation.rs`. |
| Only members get into internal ports; no handshake can be replayed; squatters shut nobody out | `cluster/members.rs`, and the intruder of `bench/robustness/attack.py`. |
| Secrets are in no log, command line, report or readable file | `cluster/members.rs`, `cluster/logins.rs`. |
| Another user of the machine needs a password, and the name of no database gives `3D000` | `bugs/rights/any-local-user-is-the-superuser.py`, `cluster/logins.rs`. |
| `verify-full` works through every coordinator | `sql/tls.rs`. |
| Rights mean what they do in PostgreSQL; a login tells nothing about a role | `sql/scripts.rs`, `cluster/logins.rs`. |
| A role sees and stops only the queries that it may; a paused host does not hold up a view | `cluster/operating.rs`, `sql/console.rs`. |
| `up`, `down`, `status` and `host` do as documented, and refuse a layout that cannot work | `cluster/commands.rs`. |
