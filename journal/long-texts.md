# Long texts, and other cliffs of wide rows

The `wide` workload ran many times faster than DuckDB, but its queries were known. To find what an unknown query would meet, 148 were written in the shapes of
ClickBench, of the h2oai benchmark and of reports on parcels (`bench/benchmarks/shapes.txt`), and each one's processor time was compared with DuckDB's.
Then 60 more were written, to see whether the cures were general.

Most cliffs had one cause. DuckDB passes a pointer to a text, and we copy the text through every motion and into every hash table. So the cure is to
not carry it.

## Decisions

| Rule | What it avoids | Processor ms, before and after |
| --- | --- | --- |
| `early_text_evaluation` | A text moves through a join only for its `length` or a LIKE to be computed above. | `join_and_search`: 4,287 and 583 |
| `aggregates_after_limit` | `max(note)` is computed for a million groups, of which ten are shown. | `carried_by_max`: 6,661 and 333 |
| `long_key_digests` | `count(DISTINCT payload)` moves and holds every payload. | `distinct_payloads`: 3,967 and 1,561 |
| `dependent_key_elimination` | `GROUP BY url, lower(url)` computes, hashes and moves both. | `derived_text_keys`: 743 and 264 |

The figures are for 2 million rows on 8 segments, on a busy machine.

- **No error is given up.** 67fd8858 computed expressions that can fail only for the rows that a top-N of a large table keeps, which took `first_with_snippet` from
  1,104 ms to 18. It was removed, because such a query must fail where PostgreSQL does. Only what is proven not to fail is put off, and more functions now have that proof.
- **Digests are SHA-256**, not a fast hash. Equal digests are taken for equal texts, so a user who chooses the texts must not be able to make two collide.
  That makes them pay only from 128 bytes.
- `early_text_evaluation` works on the finished plan, like [fetching late](late-materialization.md), and after it. A text that few rows need is better fetched.
- `aggregates_after_limit` reads the table twice. It needs a stored column to show that the groups are many, because an expression's values are only guessed.
- `first_groups` serves `GROUP BY k ORDER BY k LIMIT 10`, and the same with no order, by the operator that [drops rows beneath a rank](sorting-and-windows.md). It needed no new one.
  `any_ten_groups` went from 395 ms to 83.

Smaller cures: a partial aggregate of strings gives up sooner, since it copies what it holds; motions of many string keys are
[partitioned once](partitioning-once.md); a join's cost leaves out the NULL keys that are dropped before they move; and `array_agg(DISTINCT ...)` drops repeats before they move.

## What is left

Of the first 148 queries, 34 took over twice DuckDB's processor time at first, and 25 partway through this work. Of the 60 later ones 17 did, before `first_groups`.

- Groupings into nearly as many groups as rows, on UUIDs or short strings, take 2.5 to 4 times DuckDB's processor time. So does one on a single `bigint`: rows
  are hashed, moved and hashed again, and a parcel's events, which lie together in DuckDB's file, are spread over all segments.
- `DISTINCT k LIMIT 10` still scans all of `k`, and a LIMIT or EXISTS that its first row satisfies still has every worker of every segment read a block.
- A look-up of more than 64 keys does not use Bloom filters.
