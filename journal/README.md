# The journal

One file for each design decision: the problem, the options with their numbers, what was chosen, and what went wrong.
A figure is what was measured at the time, on the machine that the entry names. [docs/performance.md](../docs/performance.md) has today's.
[bugs/](bugs) has a note on each bug that has been mended or tried, named after its reproduction. [runs/](runs) has benchmarks and fault checks, by commit, [the figures of builds before 0.4.0](runs/before-0.4.0.md) and [of 0.4.0](runs/release-0.4.md), and for 0.5 [its figures](runs/release-0.5.md), [its features, timed](runs/features-of-0.5.md), [its promises](runs/promises-of-0.5.md), [its goals](runs/goals-of-0.5.md) and [its upgrade](runs/upgrading-to-0.5.0.md).

| Area | Entries |
| --- | --- |
| Foundations | [Why not DataFusion](why-not-datafusion.md) · [the parser](parser.md) · [borrowed SQL](warehouse-sql.md) · [stored definitions](stored-definitions.md), [and their one meaning](one-meaning-for-stored-expressions.md) · [what a commit saw](what-a-commit-saw.md) · [numerics](numerics.md) · [arrays](arrays.md) · [the column file, and why not Parquet](file-format.md) · [its layout on a slow disk](file-layout.md) · [metadata by column](metadata-by-column.md) · [fewer bytes](fewer-bytes.md) · [text, wide rows and look-ups in it](text-storage.md) · [a declared order](declared-order.md) · [updates as patches](patches.md) · [formats that can change](formats.md) · [one served version](one-served-version.md) · [names](names.md) · [parts of the binder and the session](parts-of-the-binder-and-session.md) |
| Durability | [storage](storage.md) · [following PostgreSQL](subscriptions.md) · [unreadable is not absent](unreadable-is-not-absent.md) · [the hosts as witnesses](witnesses.md) · [lost logs](lost-logs.md) · [deep segments](deep-segments.md) · [partitions, and the layout in the log](layout-in-the-log.md) · [partitions in SQL](partitions.md) · [commit across segments](commit-across-segments.md) · [the coordinators' log](coordinator-log.md) · [failures around a coordinator's move](failures-around-a-move.md) · [failover](failover.md) · [half failures and power cuts](half-failures-and-power-cuts.md) · [a degraded host](degraded-hosts.md) · [either copy answers](either-copy.md) · [on separate machines](failover-on-separate-machines.md) · [stalls](stalls.md) · [writes that survive a fault](surviving-writes.md) · [a link that crawls](a-link-that-crawls.md) · [slow or dead](slow-or-dead.md) · [silence after a change](silence-after-a-change.md) · [grants as given](grants-as-given.md) · [one deadline for sessions](one-deadline-for-sessions.md) · [progress, not liveness](progress.md) · [a busy disk](busy-disks.md) · [sessions on every coordinator](sessions-on-every-coordinator.md) · [keeping finished work](keeping-finished-work.md) · [keeping a long join's work](keeping-long-joins.md) · [failed dials](failed-dials.md) · [finding the cluster](finding-the-cluster.md) · [founding by command](founding.md) · [installing](installing.md) · [racks](racks.md) · [growing and shrinking](growth.md) · [rebuilding](rebuilding.md) · [a rebuild gives way](rebuilding-gives-way.md) · [a budget for disks](disk-budget.md) · [the archive](archive.md) · [a second site, and rollback](second-site.md) · [a follower's history](a-followers-history.md) · [what gives way to what](giving-way.md) · [several disks](several-disks.md) · [undo](undo.md) · [trusting the past](trusting-the-past.md) · [transactions that outlast their leader](inheriting-transactions.md) · [the archive as a third copy](third-copy.md) · [can a segment be made whole?](whole-or-not.md) · [room counts once it is free](room-counts-once-it-is-free.md) · [which tables a subscription follows](subscription-membership.md), [and from which server](publisher-identity.md) |
| Changing data | [rules for reading files](reading-by-rule.md) · [keys, MERGE and ON CONFLICT](keys.md) · [row locks](row-locks.md) · [granting rows together](row-sets.md) · [attempts that do not count](attempts.md) · [holding writers back](back-pressure.md) · [foreign keys](foreign-keys.md) · [cascades that meet](cascades-that-meet.md) · [keys that change hands](keys-that-change-hands.md) · [sequences](sequences.md) · [numbering the lines of a COPY](numbering-the-lines-of-a-copy.md) · [whole exports](whole-exports.md), [and their manifests](export-manifests.md) · [stale file logs](file-logs.md) · [functions](functions.md) · [functions over batches](functions-over-batches.md) · [batches of INSERTs](batches-of-inserts.md) · [altering a table while it is loaded](altering.md) · [Iceberg](iceberg.md) · [sorted loads](sorted-loads.md) · [long writes in rounds](writes-in-rounds.md) |
| Checking it | [one queue for all tests](one-test-queue.md) · [breaking the rules of 0.5](breaking-the-rules.md) · [the promises, from outside](checking-the-promises.md) · [simulating the real store, and attempts](simulating-the-store.md) · [fuzzing the decoders](fuzzing-the-decoders.md) · [features in pairs](features-in-pairs.md) · [what reviews left](leftovers.md) · [checking restores](checking-restores.md) |
| Planning | [subqueries](subqueries.md) · [what may run early or twice](hazards.md) · [what a call holds](resolved-calls.md) · [the rules of volatile calls](volatile-calls.md), [and those that could miss a change](volatile-calls-in-cursors.md) · [calls that no row needs](unneeded-calls.md) · [rows that nobody reads](rows-that-nobody-reads.md) · [a census of volatile calls](census-of-calls.md) · [written orders](written-order.md) · [ending a recursion](recursion-limits.md), [or making its rows on demand](recursions-on-demand.md) · [join order](join-order.md) · [joins that were quadratic](quadratic-joins.md) · [probing for empty inputs](emptiness-probes.md) · [motion planning](motion-planning.md) · [deciding with true sizes](replanning.md) · [naming the rewrites and fast paths](rewrite-rules.md) · [reducing before joins](reducing-before-joins.md) · [finding cliffs with everyday queries](everyday-queries.md) · [calls in subqueries](calls-in-subqueries.md), [kept and spared](calls-kept-and-spared.md) |
| Execution | [sessions, dispatch and stages](splitting-the-session.md) · [the crates below the engine](rooms-below-the-engine.md) · [phases and threads](execution-order.md) · [the interconnect](interconnect.md) · [moving rows](moving-rows.md) · [partitioning once](partitioning-once.md) · [cold caches and short loops](cold-caches.md) · [many segments](many-segments.md) · [scaling out](scaling-out.md) · [small motions](small-motions.md) · [scaling further](scaling-further.md) · [one shuffle](one-shuffle.md) · [the least to move](the-least-to-move.md) · [round trips](round-trips.md) · [uneven hosts](uneven-hosts.md) · [up to 500 machines](runs/separate-machines.md) · [the hash join](hash-join.md) · [aggregation](aggregation.md) · [sorting and windows](sorting-and-windows.md) · [huge partitions](range-partitioning.md) · [clustered keys](clustered-keys.md) · [loading](loading.md) · [wide files and skipped folders](wide-files.md) · [external data](external-data.md) · [late materialisation](late-materialization.md) · [batches that refer to values](batches-that-refer.md) · [reading ahead](reading-ahead.md) · [reading less](reading-less.md) · [the cost of a request](the-cost-of-a-request.md) · [weighing reads](weighing-reads.md) · [a load's assistants](assistants-of-a-load.md) · [long texts](long-texts.md) · [many groups](many-groups.md) · [large joins and their filters](large-joins.md) · [working on stored data](working-on-stored-data.md) · [a row spills once](a-row-spills-once.md) |
| Memory | [admission](admission.md) · [work before admission](work-before-admission.md) · [fair shares, and short by fact](fair-shares.md) · [short queries in a burst](short-queries-in-a-burst.md) · [the broker and the guard](memory.md) · [refusing an allocation](refusing-allocations.md) · [preemption](preemption.md) · [reusing pages](reusing-pages.md) · [resident code](resident-code.md) |
| Right answers | [other people's queries](outside-suites.md) · [the fuzzer](right-answers.md) · [the forms of a column](vector-forms.md) · [locales](locales.md) · [calls in the plan](calls-in-the-plan.md) |
| Clients | [JSON, and rows as values](json.md) · [what tools need](tools.md) · [a row's name in 48 bits](ctid.md) · [the system catalogs](system-catalogs.md), [comparing them with PostgreSQL's](catalogs-beside-postgresql.md) · [domains, enums and generated columns](user-types.md) |
| Security | [members and TLS](members-and-tls.md) · [roles and grants](roles-and-grants.md) · [local users](local-users.md) · [row security](row-security.md) · [databases](databases.md) · [LDAP](ldap.md) |
| Operating | [watching a cluster](watching-a-cluster.md) · [the history and the audit](logbook.md) · [rolling upgrades](rolling-upgrades.md) · [following the runbooks](following-the-runbooks.md) · [moves and drains that were held off](held-off-for-ever.md) |
| Speed | [the baseline and the results](speed.md) · [a second workload](text-keys.md) · [a third, and its cliffs](unseen-workloads.md) · [less work for each row](work-per-row.md) · [scalar expressions](scalar-expressions.md) · [dashboards, and hostile skew](dashboards-and-skew.md) · [a numeric as a decimal and a scale](shown-scales.md) · [groupings and windows that carry less](carrying-less.md) · [long queries that tools write](long-queries.md) · [regaining the cached close](regaining-the-cached-close.md) · [equal runs, and what a load costs](equal-runs-of-the-close.md) · [reusing work, a design](reusing-work.md) · [where the time goes](where-the-time-goes.md) · [long queries from disk](long-queries-from-disk.md) · [tables of tags](tag-tables.md) · [masks and wide registers](masks-and-wide-registers.md) · [convoys and staging](convoys-and-staging.md) · [hosts by their speeds](hosts-by-their-speeds.md) · [small statements](small-statements.md) · [less work at depth](less-work-at-depth.md) |
