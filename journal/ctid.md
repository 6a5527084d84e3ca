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
| The next value of a sequence | Not built. A read would commit, which a follower cannot, and a rollback sets sequences back. |
| The next value of a count in the leader's memory | Built second, and still used at cluster version 4. Each term begins at its multiple of the golden ratio, so *n* terms in a row begin at least 2³⁰ / 3*n* apart. But 37 million aliases and 13 elections [deleted the wrong row](bugs/an-old-ctid-deletes-another-row-after-some-elections.md). |
| A share of the numbers for each term | Not built. It needs no entry, but ten bits for the term end after 1,024 elections, and leave a leader only a million. |
| **The next of a range that the leader reserved in the log** | The count lies beside the catalog, and an entry that raises it is no commit. So a follower has one, and a rollback leaves it alone. |

Aliases go to the segments only with a query that casts text to `tid`. Every block number is above 2³⁰, so zones rule out all but the last of DuckDB's ranges: its scan is right, but not parallel.

A replicated table's copies have different files. Its `ctid` is that of segment 0's copy, and a write finds the chosen rows in the other copies by value, as it already did for volatile searches.

## Never twice

A reservation names the count that it saw, and is rejected if that has moved, so a deposed leader's late entry shares no range with its successor's.
A leader reserves ahead by what it has given out, from 256 to 65,536. Sessions take exactly what they need: ranges of their own would be wasted at each `DISCARD ALL`.

No choice makes 46 bits last for ever. A session uses one alias for each block that it is shown, so 2³⁰ last for 30 years at 100,000 a day, or four months at 100 a second. Any role can use them up on purpose.

| When they are used up | Verdict |
| --- | --- |
| Begin again, perhaps with those of ended sessions | A client may keep a `ctid` for any time, and the server cannot tell it from the new one. |
| Fail | It stops every program that reads `ctid`. |
| **Show the `ctid` whole** | It is exact, and a client that treats it as text goes on working. One that parses two numbers cannot read it. |

Numbering rows in place of blocks would make the supply last up to 32,767 times as long for reads of single rows. It was not built, since it changes what sessions keep and send to the segments.

Two things remain a matter of chance. Another cluster, a promoted follower too, has its own count, which begins at a place that its id fixes. And nothing records the aliases that were given out at version 4.

## A wrong guess

At first every `tid` in a result was shortened. A dump of a table that stores them would then have held aliases, which no restore accepts. Stored columns are shown whole.
