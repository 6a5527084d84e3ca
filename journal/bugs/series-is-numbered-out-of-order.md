# A series is numbered out of order

**How it showed.** `INSERT INTO t (x) SELECT g FROM generate_series(1, 20000) g` gave a serial column its numbers in another order. An independent review found it.

**Cause.** Workers and segments shared the series, and each drew numbers as it went.

**Fix.** An expression that draws from a sequence gets a sort beneath it when its rows come from a series, an array or a long VALUES list.
A series beneath a limit is not split between segments, so that the limit takes its first rows.

**Cost.** Such a statement sorts, and draws its numbers on one segment.

**Test.** `scripts/written_order.sql`.
