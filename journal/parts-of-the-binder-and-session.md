# Parts of the binder and the session

## The problem

Any of the 646 methods of `Binder` could change any of its 42 fields, and the same held for the 316 methods and 46 fields of `Session`.
To learn when a cursor ends, one had to read four files. The files also imported each other in rings, so there was no order in which to read them.

The counts are of the methods in `impl Binder` and `impl Session` blocks. A ring is a strongly connected set of files in the graph that
`scripts/check-imports` builds. That script itself refuses only the rings that cross a folder.
All counts are from just before and just after this change, without the features that were added meanwhile.

## How the parts were chosen

For each method we listed the fields that it uses, directly or through the methods that it calls. Where several methods
needed one group of fields and nothing else, the group became a type, and they moved to it.

| Of | Part | Owns |
| --- | --- | --- |
| `Binder` | `DeferredColumns` | The subqueries and volatile operands that no plan makes yet, and what an expression waits for |
| | `Recorder` | The notes for a definition that is to be stored, and whether any are being taken |
| | `Locks` | The locks that the statement needs, and their one order |
| | `StatementSize` | Its depth, joins and copied nodes, with their limits |
| | `RowShapes`, `OutputNames` | The types of its records; the names of unnamed outputs |
| | `Collations`, `Modifiers` | These existed. They took two more fields and five methods. |
| `Session` | `Cursors` | Cursors and portals, and when each ends |
| | `PreparedStatements`, `TempSchema` | What their names say |
| | `KeptWork` | Whether an error may invite a retry |
| | `PendingAudit` | The open transaction's changes to the catalog |
| | `Recording`, `ShownTids`, `Routines` | These existed, in files whose `impl Session` reached into their private fields. |

| | Before | After |
| --- | --- | --- |
| Methods of `Binder` | 646 in 76 files | 608 in 75 |
| Fields of `Binder` | 42 | 38 |
| Methods of `Session` | 316 in 43 files | 299 in 43 |
| Fields of `Session` | 46 | 40 |

The gain is in who may change what, and the counts fell by little. Most methods of `Binder` recur into each other as the grammar does, and so need all of it.

## The rings

| Ring | Files before | After | What tied it |
| --- | --- | --- | --- |
| `expr::functions` | 34 | Two rings of 2 | The module that lists the families also defined `Overload`. |
| `session::session` | 29 | 4, 4 and 2 | `Session` held types that were defined beside its own methods. |
| `storage` | 23 | Two of 2 | Six small items, such as `Loss` and `ScrubState`, lay above their users. |
| `planner::join` | 15 | 3 | The search's entry point also defined its sets of relations. |
| `coordinator` | 23 | 23 | See below. |

In all, 515 files were in rings, and 435 are now. The number of rings rose from 81 to 85, since a large one leaves small ones behind.

## What was left, and why

- **The coordinator's ring.** `Leader` holds about fifteen parts, and each part's file also has the methods of `Leader` that drive it.
  Moving the types out would end the ring, but would open their private fields to the whole crate. The drivers need rewriting first.
- **The binder's `levels`, `ctes` and `writes`.** Over twenty files read and change `levels` in ways of their own, so a type would have been a list of accessors.
- **A type for the checks of rights.** Those methods need only the catalog and the environment. Such a type would borrow both and own nothing.
- **`Calls`, and the session's calls made ahead of binding.** That machinery is to be replaced. It ties one of the rings of four.
- **`PortalStart`, `Recorded` and `Scope`** are records whose fields the crate still reads directly.

## Names

| Before | After |
| --- | --- |
| Ten types named `Place` | `CurrentBlock`, `ColumnPart`, `Destination`, `Residence`, `KeyPosition`, `PlanPosition`, `ExprSite`, `AggregateScope`, `ClausePosition`, `Nesting` |
| `most_rows`, `least_millis` and about seventy such quantities | `max_rows`, `min_millis` |
| The last constants with `PATIENCE`, `MOST_` or `LEAST_` | `TIMEOUT`, `MAX_`, `MIN_` |
| The planner's `Licence`, `Caution`, `Shown`, `Spot` | `AllowedChange`, `PhantomPolicy`, `ExplainOptions`, `FetchPoint` |
| Dispatch's `Hindsight`, `Promise` | `EarlierAttempts`, `MemoryGrant` |
| The executor's `Assistance`, `Way`, `Made`, `Informed`, `Given`, `Tried` | `AssistantSpawner`, `SendPath`, `ColumnSource`, `PreparedCollective`, `GroupsWithConstant`, `ArmLookups` |

`protocol::Place` keeps its name, which is the glossary's. A blind rename of `most_` would have been wrong in two ways.
The columns of system views are identifiers in a macro, so `most_common_vals` would have changed for users.
And `most_words` stands beside a `max_words`, which it could have shadowed without a word from the compiler.
