# Taking the disk and the wire format out of `memory`

**Problem.** `memory` had 7,800 lines, and 4,600 of them were about something else: the read scheduler, the watch on the disk, temporary files, and how a batch is packed.
They had gathered there because spill files need all of them, and the broker owned the spill folder. So a change to how a batch travels rebuilt the parser, and nobody looked for the disk's scheduler in a crate of that name.

**Decision.** Four crates, whose imports point one way: `memory`, then `disk` and `packing`, then `spill`.

Three things pointed the wrong way.

| Tie | Options | Chosen |
| --- | --- | --- |
| An account counted its reads | Move the counter up, in a table by account; or leave it | It stays, as `DiskUse`. It is accounting, like the processor time beside it, and knows nothing of files. |
| The broker owned the spill folder's quota | A table of folders for the whole process; pass a second handle beside every account; or an opaque slot | The slot, which `SpillArea::of` fills. With a table, tests whose brokers share a folder would share a quota. A second handle would touch some hundred signatures. |
| Making a broker named the device to watch | | The two servers do that themselves. |

No behaviour changes, and nothing was timed.
