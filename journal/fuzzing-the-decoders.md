# Fuzzing the decoders

## The problem

Garbage was already sent to every port, and bits were flipped in files. But a checksum turns nearly all of that away, so the
decoders behind the checksums had seen almost nothing but their own encoders' output. A faulty writer, another version, or a file
brought back from a backup can all have a valid checksum.

## Choices

| Question | Chosen | Rejected, by reasoning alone |
| --- | --- | --- |
| How to get past checksums | Each target repairs them | Turning them off under `cfg(fuzzing)`: an ordinary test could not then replay a crash |
| Where seeds come from | Today's encoders, at start | A checked-in corpus, which goes stale when a format changes |
| Where the targets live | A member of the workspace, with libFuzzer behind a feature | A workspace of its own, with a second lock file and nothing to keep it compiling |
| How to see a huge allocation | `ulimit -d` of 1 GiB | AddressSanitizer, whose hooks jemalloc bypasses |

## Results

`scripts/fuzz 25`, on a busy machine. These runs are short, and prove little about the targets that found nothing.

| Target | Inputs | Found |
| --- | ---: | --- |
| `column_file` | | Panics at seven places, in 60 runs that each ended within 3 seconds. After the fix, none in 262,000 inputs. |
| `segment_log` | 33,000 | |
| `raft_record` | 7,000 | |
| `packed_batch` | 463,000 | |
| `link_frame` | 5,679,000 | |
| `call` | 981,000 | |
| `client_message` | 3,434,000 | |
| `copy_rows` | 290,000 | |
| `parquet_file` | 100,000 | Only panics inside the `parquet` crate, which the reader already catches |
| `sql_text` | 611,000 | |

The panics were by design: an ill-formed block failed its query with an internal error. It now fails with XX001. A footer is checked
once, when it is read, and the block decoders return `None` where their bounds checks used to panic. FSST can only panic, so that one call is caught.

The first version read varints with `step_by` and `split_off`, and scanned four numeric columns 30% slower. A plain loop is level with the old
code: 1.03 ms against 1.04 for those, and 8.1 against 8.7 for all columns. Those are the best of four runs of the `file_format` example on
500,000 rows, in a development build with only `columnar` fully optimised. The number of codegen units changed between the two trials too,
so the first loss may have been the build's.

## What is not covered

- `call` and `raft_record` have few seeds, and none with a plan or a catalog. Calls that their crates do not export are left out.
- The handshake, the startup packet and SCRAM. `bench/robustness/attack.py` sends those garbage, without guidance.
- A packed batch of constant columns can claim gigabytes in a few bytes. Only the memory guard bounds that, and the target skips such inputs.
- An input in `fuzz/regressions` is in the format of its day, and may be refused early after a change. The test that damages fresh seeds does not age.
