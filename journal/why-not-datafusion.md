# Why not DataFusion

## The decision

The first design took DataFusion's SQL front end, expressions and operators. It was dropped before any code was written, on
earlier measurements of version 56.1: its code alone was 66-84 MB resident against a cap of 256 MiB; its hash join, windows
and percentiles do not spill; it has no join-order search; and its arithmetic silently differs from PostgreSQL's. What would
have remained after replacing all that is sqlparser and Arrow, which we used directly. [PostgreSQL's grammar](parser.md) has since
replaced sqlparser.

So no Ledgerline on DataFusion was built, and there is no comparison of throughput. What follows was measured afterwards, to
see whether writing the expressions ourselves was worth it.

## Meaning

`bench/compatibility/probe_expressions.py` fills the templates in `bench/compatibility/expressions.txt` with awkward values, and asks PostgreSQL 15 too.
DataFusion 56.1 ran as a release build with the PostgreSQL dialect and decimal literals on, behind a loop that reads a query a line.

| Of 11,858 expressions | Ledgerline | DataFusion |
| --- | --- | --- |
| The same text, or both fail | 11,686 | 5,632 |
| The same value, spelled otherwise (`true` for `t`, a `T` in a timestamp, other trailing zeros) | 13 | 2,414 |
| Differs past the 15th digit | 18 | 141 |
| Fails where PostgreSQL answers | 121 | 2,852 |
| Answers where PostgreSQL fails | 8 | 225 |
| Another value | 12 | 594 |

In fairness:

- The probes were written for Ledgerline, after PostgreSQL's manual, and seek out edges. DataFusion does not claim to be PostgreSQL.
- Ledgerline was corrected against them. Its first run, before that, had 11,569 of 11,762 in the first row and 21 in the last.
- Only Ledgerline was also held to result types and SQLSTATEs; 15 of its shared failures have another code.
- 272 of DataFusion's 594 involve `to_char` (it has another template language), `bytea` literals, or values cast to text,
  where a spelling becomes the value. The rest include `19.99::bigint` as 19, `interval '1 month' < interval '90 days'` as false,
  and `date - interval '36 hours'` as a date. The 225 include `1 + 9223372036854775807` wrapping round.

The first two rows could be had with a layer of formatting. The last three are a list of functions and casts to replace.

## Size

| | Ledgerline | DataFusion |
| --- | --- | --- |
| Code and constants in the binary (`size`) | 40 MB, with Raft, storage and the protocol | 133 MB |
| Resident from files after the probes (`RssFile`) | 26 MB on the coordinator, which evaluated them | 66 MB |
| The same on a segment, after loading and running the close on 1M rows | 17 MB | |

The difference, 40 to 50 MB, is a sixth or more of a segment's cap.

## What it cost

About 9,000 lines for expressions and COPY that are ours to maintain, and no arrays, JSON or other types that DataFusion
would have brought. `docs/compatibility.md` lists what still differs.

To repeat: `bench/compatibility/probe_expressions.py --reference "$POSTGRES_DSN" --dsn "$LEDGERLINE_DSN"`, or `--program` for another engine.
