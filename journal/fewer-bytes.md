# Fewer bytes

## The problem

From disk, three integer columns of `shipment_event` were 60% of all that the close read. They were bit-packed to their range, which ignores skew, order and NULLs.

Bits a row, for 30 million events of `scattered`. Ours are the bytes that a scan of the column asks for. DuckDB's are of a file with that column alone. Entropy is of the values' frequencies, so order can beat it.

| Column | Entropy | DuckDB | Before | Cascades | And [the order of time](file-layout.md#the-order-of-time) |
| --- | ---: | ---: | ---: | ---: | ---: |
| `event_id` | 24.8 | 25.7 | 25.1 | 23.7 | 16.0 |
| `shipment_id` | 21.5 | 22.9 | 22.1 | 19.4 | 11.8 |
| `shipper_id` | 10.4 | 17.2 | 15.1 | 10.4 | 11.6 |
| `event_type_id` | 3.4 | 1.7 | 3.4 | 2.2 | 4.0 |
| `facility_id` | 9.8 | 17.1 | 11.1 | 11.1 | 11.1 |
| `carrier_id` | 7.0 | 8.7 | 8.1 | 7.4 | 8.1 |
| `event_date` | 9.5 | 2.9 | 3.7 | 3.2 | 0.1 |
| `event_time` | | 39.9 | 14.7 | 14.2 | 11.2 |
| `weight_kg` | 17.6 | 18.6 | 18.1 | 16.0 | 18.1 |
| `delay_minutes` | 3.1 | 17.1 | 4.5 | 3.5 | 3.5 |
| `remark` | | 17.1 | 7.7 | 2.1 | 2.1 |
| `invoice_line.invoice_id` | | 26.3 | 22.1 | 21.5 | 7.2 |
| `invoice_line.shipper_id` | 10.4 | 17.8 | 15.1 | 11.4 | 5.7 |
| `invoice_line.amount` | 18.2 | 19.8 | 18.5 | 18.5 | 19.1 |

All of `kestrel`, at 10 million events, went from 188 MB to 145. In `wide`, columns with NULLs gained most: `tax` from 12.2 bits to 6.6, `speed_kmh` from 28.4 to 14.9, and `rating` from 3.6 to 0.7.
Its long texts are over half of its bytes, and were left as they are.

## Options

| Option | |
| --- | --- |
| Entropy coding | The table bounds its further gain: about a bit on each of three or four columns, and half a bit on `weight_kg`. It would lose access to single rows. Not built. |
| zstd over encoded blocks | It has the same bound, and packed values do not fall on bytes. Not built. |
| **Layers over packed integers** | Runs, a split and deltas, each holding further sequences, as in BtrBlocks. |

One *split* serves a common value, outliers, and the lengths of sparse strings. A layer whose bitmap is that of the block's NULLs does not store it again, so a NULL row takes no value.
Runs used to need a length of three, since they were expanded one at a time. A permutation from a table now deals out a register of rows without a branch, so any that save a tenth are taken.

`remark` was not compressed at all: FSST waited for a block with 4 KB of text, which a sparse column never has. It now counts the earlier blocks too.

## What it costs

The segments' processor time for a cached query, as the deck's weighted mean over eight draws, at 10 million events on a busy VM. Both clusters had one build, and were loaded with `cascades`, `fingerprints` and `time_order` off or on.

| | Off | On | The load, off | The load, on |
| --- | ---: | ---: | ---: | ---: |
| `scattered` | 38.7 ms | 38.2 ms | 10.6 s | 13.8 s |
| `kestrel` | 33.5 ms | 33.8 ms | 6.3 s | 7.8 s |

So the cached close costs the same: short queries gain about a tenth, and `unbilled_deliveries`, which picks a tenth of the rows of columns in deltas and runs, loses 19 to 28%.
A load costs a quarter more, making the rows included. Sorting gathers every column once more, and each block is packed before its layers are tried.

Dealing `smallint` columns out a register at a time, and a quicker choice of splits, which was 5% of a load's profile, changed neither figure by more than the noise.
