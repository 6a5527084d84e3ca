# Using the field's words

**The problem.** An independent review found that names were the main barrier to reading the code. We had a private
vocabulary where the field has words: a `Shortlist` was a partition top-N, a `Directive` a heartbeat, and a host that
*limps* a gray failure. Other words were reused. Eleven types were called `Source`, and `Layout`, `Membership`, `Shape`,
`Ledger`, `Pace` and `Watch` each meant two or three things. The only glossary had ten terms.

**The options.** Nothing here was measured, since names have no speed.

- *Only a glossary.* It is the cheapest, but every reader then pays for the translation on every page.
- *Rename by hand.* Six other changes were under way in the same files, and each would have conflicted.
- *Rename by a script, after those changes.* We chose this. The script told code from comments and strings, replaced whole
  phrases in prose, and reported each function that already used a variable's new name, because shadowing can compile.
  It was of use once, so it is not in the repository.

We also wrote [the glossary](../docs/glossary.md) and [the guide](../docs/guide.md). A test checks that the code they link to exists.

**The names.** Older commits use those on the left. The rest of this journal has been changed to use those on the right,
even where it describes older commits.

| Was | Is |
|---|---|
| `Shortlist`, `Standings` | `PartitionTopN`, `TopNTable` |
| `Way`, `Summary`, `Summarise` | `Candidate`, `PendingAggregate`, `EarlyAggregate` (in the executor, `HolisticAggregate`) |
| `Deal`, `Dealer` | `RoundRobin`, `Distributor` |
| `Inquiry` | `SystemFunctionCall` |
| `Course`, `Orders`, `Cargo`, `Odometer` | `MotionPeers`, `JobCalls`, `Payload`, `ProgressCounters` |
| `Survey`, `Vitals`, `Glance` | `ClusterStatus`, `ProcessHealth`, `LiveStatus` |
| office, `Door`, `Lobby` | leadership, `SqlPort`, `PreAuthQueue` |
| `Books`, `Tab`, `on_the_house` | `AccountRegistry`, `QueryAllocations`, `charge_to_process` |
| `Scales`, `tare`, `innocence` | `Measurement`, `baseline`, `cancellation_rank` |
| `Directive`, `Parcel`, `Watch` | `Heartbeat`, `BandwidthProbe`, `FailureDetector` |
| limps, the fault `limping_host` | is degraded, `degraded_host` |
| `Shape` | `ConfigDigest`, `JoinSpec`, `AggregateSpec` |
| `Pace` | `LinkSpeed`, `QuerySpeed` |
| the protocol's `Layout` and `Ledger`; the planner's `Flow` | `ClusterLayout`, `CommitStore`; `Volume` |

No column, setting, metric or stored byte changed. Six calls have new names on the wire, and EXPLAIN now says
`Partition Top-N` and `round robin`.

**What went wrong.** Three of our first choices (`ScanColumn`, `BucketWriter` and `EarlyAggregation`) were already taken
in the very files that needed them. The literature says *eager* aggregation, but a setting already said *early*, so we kept that.

**What is left.** The glossary ends with nine rows of words that still have two meanings. A variable called `layout` may
still be of either type. Many smaller private names remain, such as `Sightings` and `Census`, and so do terse comments
that contain none of the renamed words: a script cannot rewrite those.

## A second pass

A later review counted 76 `PATIENCE` constants to 20 `TIMEOUT`, 176 `MOST_` to 84 `MAX_`, and four meanings each of `Census` and `Lane`.
One script renamed them in 368 files, this time before other work began, so that nothing conflicted. Other entries of this journal keep the older names.

| Before | After |
| --- | --- |
| `PATIENCE`; the type `Patience` | `TIMEOUT`; `TimeoutScale` |
| `MOST_`, `LONGEST_`, `LARGEST_`, `DEEPEST_`, `WIDEST_`; `LEAST_`, `FEWEST_`, `SHORTEST_` | `MAX_`; `MIN_` |
| `Lane` of a connection, of a key, of a packed table | `TrafficClass`, `KeyWord`, `PackedColumn`. Admission keeps `Lane`. |
| `Census` of a store, of a host, of a filter | `FileCounts`, `HostInventory`, `FilterSizing`. The planner keeps `Census`. |
| a valve; a hollow file | a gate; a bloated file |
| `Drawer`, `Draws`, `DrawnValues` | `SequenceCaller`, `Allocations`, `CurrentValues` |

## The binder

One type, `Binder`, bound both queries and definitions, and kept its notes about the syntax tree under the nodes' addresses.
Definitions now belong to `Definer`, which holds a `Binder`, and notes are kept under a `NodeId`.

| | Before | After |
| --- | --- | --- |
| Fields of `Binder` | 47 | 38, one of which groups the eight about writes |
| Methods of `Binder` | 712 | 515 |
| Files with `impl Binder` | 81 | 54 (and 30 with `impl Definer`) |
| Lines of `binder.rs` | 610 | 381 |
| `*const` in the crate | 28 | 0 |

**`Definer` dereferences to its `Binder`.** Writing `self.binder.` would be plainer, but would have changed over 400 places while others were editing them.
Either way, the compiler refuses a call from a query into a definition. Seven functions had been called in that direction, and six moved down.
The seventh creates COPY's log of rejected rows, so COPY is bound by `Definer`.

**Ids come from one counter for the process.** A counter for each parsed text would collide, since one binder reads a statement, its views and its inlined functions.
A copy of a node gets a new id, as it had a new address: carrying a check over a change of type copies BETWEEN's operand, and each copy may take another type.
Equality ignores ids, since GROUP BY compares trees. We did not measure the cost, which is eight bytes and one atomic addition for a node.
