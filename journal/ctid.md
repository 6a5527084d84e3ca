# A row's name in 48 bits

## The problem

Three uses need `ctid`. Removing duplicates compares it within one statement. postgres_fdw reads it, and sends it back as a parameter. DuckDB's extension cuts a scan into ranges of it,
reads it in binary as two *signed* numbers, and sends it back as text in a temporary table. So 46 bits leave the server, and a name must never come to mean another row.

The row id that writes use is a position in one snapshot's list of files. It means another row after any compaction.
What lasts is the segment (16 bits), the file's tenure and number (64), and the row in the file (32).

## The options

Only the last was built. The others fail by arithmetic.

| Option | Why not |
| --- | --- |
| Pack those fields, and fail when one overflows | 384 segments take 9 bits, a file's rows 20, and a month of feeds' file numbers 20. It would pass every test and fail in service. |
| Hash them | 65,536 blocks of one table, hashed to 31 bits, have a collision more often than not. |
| Give each file a lasting first row number, per table and segment | It fits, and needs no session. But old files have none, TRUNCATE and partitions would share a counter that no segment owns, and both copies must agree on it before commit. |
| **128 bits inside, and an alias on the wire** | Inside SQL it is exact at any size. The alias holds only in its session, which is where both tools use it. |

The leader numbers the aliases, at one request for each batch of a result that shows new blocks. So no two sessions have the same one, and an alias that is carried to another session is refused.

| The alias is | Verdict |
| --- | --- |
| The block's hash, or the session's next free number | Built first. Another session could have that number for another block, with a chance of up to one in 16,384, and would then change the wrong row. |
| The next value of a committed counter | Not built. A read would commit, which a follower cannot, and a rollback sets counters back. |
| **The next value of a count in the leader's memory** | Each term begins at its multiple of the golden ratio, so *n* terms in a row begin at least 2³⁰ / 3*n* apart. A hundred elections leave each leader 3.5 million aliases. |

No choice makes 46 bits last for ever. PostgreSQL gives a `ctid` to another row after the next VACUUM.
Wrapping cannot mislead the session that read an alias: it passes over a number that it holds already, and a leader that restarts has a new term.
It weakens only the refusal of an alias that was carried to another session. That session must hold the very same number, at least a wrap or an overlap of terms later,
and a program that carries aliases gets 22023 every other time.

Aliases go to the segments only with a query that casts text to `tid`. Every block number is above 2³⁰, so zones rule out all but the last of DuckDB's ranges: its scan is right, but not parallel.

A replicated table's copies have different files. Its `ctid` is that of segment 0's copy, and a write finds the chosen rows in the other copies by value, as it already did for volatile searches.

## A wrong guess

At first every `tid` in a result was shortened. A dump of a table that stores them would then have held aliases, which no restore accepts. Stored columns are shown whole.
