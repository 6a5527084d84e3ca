# Formats that can change

## The problem

Some 200 live structs derived serde's traits, and postcard wrote them. postcard writes fields in order and variants by position, with no numbers and no lengths.
So adding a field, or moving a variant, changed the disk and the wire in silence. The only defence was to raise one of four version numbers by hand, and each
raise refused all earlier data. The wire's number had reached 12. Rules were sent as bits by their position in an enum, and system functions by their position in a list.

## The options

These are single calls in a release build, each the best of 300 batches of 100, on a busy machine of 32 cores. The expression is a conjunction of 50 comparisons, with 251 nodes.
prost's times include the conversion to and from its own types, which were written by hand for the five kinds of node in that expression.

| | Bytes | Encode | Decode |
| --- | ---: | ---: | ---: |
| Expression, postcard | 942 | 2.7 µs | 7.3 µs |
| **Expression, minicbor** | 1,655 | 7.7 µs | 12.9 µs |
| Expression, prost | 2,439 | 16.5 µs | 17.9 µs |
| Commit record of 192 segments, postcard | 38 | 0.44 µs | 0.12 µs |
| **The same, minicbor** | 42 | 0.32 µs | 0.21 µs |
| Bitmap of 4,000 deleted rows, postcard | 8,018 | 0.30 µs | 3.5 µs |
| **The same, minicbor** | 8,019 | 0.13 µs | 3.5 µs |
| Footer of 20 columns and 1 block, postcard | 423 | 1.1 µs | 1.3 µs |
| **The same, minicbor** | 708 | 0.5 µs | 0.8 µs |
| Footer of 20 columns and 64 blocks, postcard | 25,447 | 55 µs | 40 µs |
| **The same, minicbor** | 41,336 | 5.2 µs | 2.7 µs |

prost was already linked, for the parser, and protobuf is better known. Three things besides speed ruled it out. The parser turns on its feature `no-recursion-limit`, and
features are shared by the whole build, so a peer's bytes could overflow the stack. An unknown variant of a `oneof` reads as `None`, and a missing field as zero, so each conversion
would have to notice. And it needs the length of each nested message before writing it, which is quadratic in a tree's depth.

The footer is faster because its block entries are now packed records, and not because of CBOR. It is 16 KB larger, in a file of five million values.

Whole statements hide most of this. These are the processor times of all the processes of 4 hosts with 2 segments each, in release builds of fb98f69 and 611584d,
under `pgbench` with two clients. Each figure is the median of seven runs of 400 statements, and each of the four comes from a new pair of clusters.

| | postcard | minicbor |
| --- | --- | --- |
| A join and aggregate of 200 rows, ms | 12.5, 11.3, 11.5, 11.4 | 13.1, 10.4, 11.7, 11.5 |
| An insert of one row, ms | 5.15, 4.05, 4.45, 4.95 | 5.23, 4.10, 4.55, 5.03 |
| That insert's bytes in a segment's log | 270 | 364 |

Runs on one cluster differed by 10% or more. The join shows no difference. The insert was 1 to 2% dearer each time, which is within that noise but may be real.

## Why not derive on the live types

The first plan was `#[derive(Encode, Decode)]` and `#[n(0)]` on every struct. Reading the derived code ended it.

- **An unknown variant anywhere inside an optional field makes that field `None`.** minicbor documents this as a feature. A join's residual condition is an `Option<Expr>`, so an
  older segment would have dropped the condition and returned wrong rows. Our enums turn that error into one that minicbor passes on, and a test holds them to it.
- It has no limit on depth or memory. A budget is now passed down, and lists and pointers draw on it.
- `Arc`, `Bytes`, bitmaps and persistent maps belong to other crates, so each such field would need an attribute. A trait of our own, `Format`, covers them once.
- `Vec<u8>` is an array of numbers unless someone remembers an attribute. `Format` makes it a byte string everywhere.

The second plan was a stored twin of each type, with two conversions, all written by hand. For openraft's types that is what we did, and it takes about 20 lines for each.
For 200 types it would be 4,000 lines in which two fields can be swapped unseen, and encoding would copy each plan and catalog first.

So `formats!` generates the twins and the conversions from one line for each field. The twin that is written borrows, so nothing is copied. Plans and expressions are declared in the
same way as what is stored, and no live type carries a number. The price is a macro of 150 lines, and a poor first error when a field lacks a number ("pattern requires `..`").

## Golden bytes

Samples written by hand go stale, since nothing makes one for a new variant. So samples are generated from the declarations, with a different value in each field.
That leaves one hole: if two fields of one type swap their numbers, the generated values swap with them. Each golden line therefore lists the names with their numbers too.
The same test cuts each sample at every length and overwrites each of its bytes in eight ways, and no decoder may panic.

## What is left

- A plan is encoded again for each recipient. Encoding it once would more than repay what numbered fields cost the coordinator.
- An older build drops the fields that it skipped when it rewrites a record. So a field that matters must wait for the cluster version.
- The catalog's stored form includes its two indexes by name, which could be rebuilt instead.
- Block encodings, the packing of batches and partial aggregates have no fields, and so no golden bytes.

## Holding back what is new

After release 0.1, nothing stopped a new coordinator from sending an old segment a function or an operator that it lacked. Each author had to remember a
test of the cluster version, and a new field shifted the golden samples of every type that contained it, so any two branches conflicted.

| Option | Verdict |
| --- | --- |
| Each rule and function names its version | Not built. If it is optional it is forgotten, and if it is required it is noise on several hundred lines. |
| List what each release had, and take the rest to be new | Chosen for rules and functions. There is nothing to forget. |
| One golden file for each type | Not built. Containing types would still change. |
| Mark additions, and sample each format as the release knew it | Chosen. The release's files never change, and a missing mark fails the test. |

The price is that unreleased forms have no golden bytes, except for calls. Casts and column encodings still rely on their authors.

Segments learn of a raise by heartbeat, so asking each site for the version would let the sites of one query disagree about a rule. The job carries the
version instead. For the same reason, reading a new form counts as news of the raise: otherwise a mirror could be sent a record that it would refuse to log.

## Decoding within the cap

The budget was only in proportion to the input, at 32 to 1. One call of 60 MiB, a VALUES of empty rows, took a segment of release 0.1 to 1,522 MiB against a cap of 256.

| Option | Verdict |
| --- | --- |
| A fixed ceiling on each value | Not built. Several calls at once pass it together, and a catalog needs a higher one than a segment could afford. |
| Decode inside a query's account, where the guard may unwind it | Not built. Calls, logs and manifests have no account, and the size of a job is known only once it is decoded. |
| The budget asks the guard for room, 256 KiB at a time | Chosen. It is one place, and it goes by the process's real size, so rough estimates for trees and bitmaps are enough. |

That call now fails with 53200. With eight more at once, each of which would fit alone, the segment peaked at 151 MiB.
`cargo test --workspace --test cluster calls_that_would -- --nocapture` repeats it.

The first MiB of a value is never refused, so that a full process still hears heartbeats. Nothing limits how many calls a member may have open, so a flood of
small ones that wait is not bounded by this. Nor is what a handler makes of a value afterwards: a job is charged by the size that its sender declares.
