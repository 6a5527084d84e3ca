# Refusing an allocation

## The problem

An independent review took every primary to 595 MiB, against a cap of 256, with 300 regular expressions in one WHERE clause. Four such
queries at once took ours to 2,224 MiB. Compiled patterns were reserved nowhere, but that was the least of three faults in
[the earlier design](memory.md).

1. The allocator charged only blocks of over 64 KiB, and a pattern is made of smaller ones. So nobody was at fault.
2. A query could be cancelled only between batches, and all 300 patterns were compiled for the first batch.
3. Whatever else nobody had thought of would do the same. `substring(s FROM '^a*(a*)$')` on 15 MB strings reached 296 MiB.

All figures are from `bench/robustness/caps.py --hosts 3 --segments-per-host 1 --rows 200000`, on a machine of 32 cores that was heavily overloaded.

## Whose memory is it?

| Option | Verdict |
| --- | --- |
| Each thread's net bytes, for each step | Frames are taken by one thread and freed by another, so a long query's count drifts. Reasoned. |
| An arena or a header for each block | Arenas do not share freed pages, and a header pushes each power of two into the next size class. Reasoned. |
| Sampling by a countdown, as heap profilers do | `dealloc` must then look every block up, or sampled blocks must be laid out differently. Reasoned. |
| **Sampling by address** | Built. A small block pays 64 KiB if it covers a multiple of 64 KiB, and otherwise nothing. |

The last costs a few instructions in `alloc` and in `dealloc`, uses the table that large blocks already had, and never drifts.

## How is a query stopped in the middle of a step?

| Option | Verdict |
| --- | --- |
| More checkpoints | Somebody has to remember them, and a library has none. |
| Park the thread in the allocator | The cap holds, but the memory and the thread's locks are never given back. |
| Serve the doomed query from a mapped file | Mapped pages count as resident, and nothing bounds how fast they are touched. |
| End the process | It fails every other query there. |
| **Return null, and unwind from Rust's allocation error hook** | Built. It is how PostgreSQL leaves `palloc`. |

Only the last was built, since each of the others breaks the promise by construction. It has two prices.

**`set_alloc_error_hook` is not stable.** `.cargo/config.toml` allows it to the one crate, with `RUSTC_BOOTSTRAP`, on the ordinary stable
compiler. If a later compiler drops it the build fails, and if one stops unwinding from it `crates/memory/tests/refusals.rs` does.
`rust-toolchain.toml` pins the compiler, so that it changes only when somebody means it to and runs those tests.

**Work can be unwound half done.** So an allocation is refused only in work on a query's own state, which is marked `refusable`: expressions, the
operators that share nothing (`shares_state` in the executor lists them), parsing, binding, planning, and the parts of motions and writes that copy or
encode rows. Changes to the store, to links, to mailboxes and to shared caches are never refused. At first a block of over 2 MiB could be refused anywhere
in a query's task. An independent review had that taken out, because a shared table that happens to double is such a block too.

The allocator cannot take the broker's lock to find the worst query. It refuses whoever's overdraft is over four times the room that is left, which
stops an overdraft of 100 MiB at 218 MiB and one of 20 MiB at 238. At 243 MiB nobody may grow, and a query that is not at fault waits up to 200 ms
for the others to let go. A refused query gets the usual second chance.

## What went wrong

The first version refused any block, and 275 generated hogs found no fault with it. Then two clients with the `substring` above **killed a primary with SIGILL**.
We had assumed that the standard collections survive a failed allocation. `BTreeMap` does not: it splits a leaf, and then allocates the
parent. A refusal is now put off while the block might be an inner node (`is_safe_point`), and the test of collections dies without that.
It rests on how the standard library builds its trees, so it is the part to look at when the compiler changes.

We also guessed that a pattern of 5,000 groups would make the engine's scratch space quadratic, and built the engine without groups. The peak
was 73 MiB before and 74 after, so that change was taken out again.

## Expression state

The guard by itself turns the review's query into 53200. To answer it, what an expression keeps only to save time is now measured as it is made and
borrowed from the broker (`caching.rs`): patterns, formats, sets made from arrays, and tables of results by dictionary value or by day. A query's
caches get at most an eighth of the pool. What does not fit is compiled again for each batch, and `ledgerline.force_spill` sends all but the smallest that way.
Sets for IN lists and the compiled trees grow with the plan, so admission already counts them, and now the allocator does too.

## Results

| Worst primary, in MiB | Before (`2ae11d2`) | The guard alone (`f8f4e7e`) | Now |
| --- | --- | --- | --- |
| `patterns`, one client | 607 | 214, and 53200 | answered, at about 100 with the review's own statement |
| `patterns`, four clients | 2,224 | 222, and 53200 | answered, at 210 with twenty clients |
| `submatches`, eight clients | 296 | not run | 196, and 53200 |
| `--generated`, 4 to 40 at once | 393; 3 of 18 trials failed | 235 | 230; no trial failed |

The last cell covers 1,880 seeds, 980 of them on a release build, with mirrors at 30 MiB or less, the coordinator at 814, and no failure of the neighbour.
About half of those hogs were stopped by their time limit of 4 to 15 s, so a quiet machine would take them further. In 60 seeds of wide writes and COPY, with 40 s each, none was.

To look for more like `BTreeMap`, a trial build refused one refusable allocation in 30,000 at random. The SQL test scripts and the close then met about 2,500 failed jobs.
No process died or panicked, and the close had no wrong answer among the 1,756 queries that succeeded. Once writes and motions
had their own refusable parts, another such build refused one in 2,500 while three clients wrote and read tables and kept a model of each. Of 10,091
statements 3,551 failed, all with 53200. Every answer matched its model, and no process died.

The close at 5 million events (`closebench.py run --decks 6`, release builds in turn, six runs each) took 10.5 to 12.5 processor seconds before and 10.1 to 12.9 after,
and 68.7 against 68.0 in all. The noise is too large to show a change of under about 5%.

## Still weak

- Memory that C code takes from `malloc`, and stacks, are seen in the resident size but can be neither charged nor refused.
- Compaction, the decoding of calls and a session's work outside its trees are no query's step. They rely on their reservations and limits.
- A library that keeps global state, or has unsafe code that assumes that allocation cannot unwind, could be harmed as `BTreeMap` was. We know of two more,
  and keep refusals away from both: `parking_lot` grows its table of waiting threads with all of it locked, and `async_task` ends the process if it gets no block.
- `is_safe_point` remembers 32 blocks. A `BTreeMap` could still be refused an inner node, and end the process, if its entries are over 1.4 kB, or if
  it is being cloned and one leaf's entries take more than 32 blocks, each larger than that node and than one before it. We know of no such map here.
- A refusal would poison a `LazyLock`, so clippy forbids that type in favour of `memory::Global`. No lint finds other shared state that refusable work might change.
- When nobody has a large overdraft and the process still reaches 243 MiB for 200 ms, an innocent query is refused, and depends on its second chance.
