-- A literal that its type cannot read is refused even if no row would reach it.
CREATE TABLE t (at timestamptz) DISTRIBUTED RANDOMLY;
SELECT * FROM t WHERE at = 'junk';
SELECT * FROM t WHERE at < '2025-13-45';
SELECT * FROM t WHERE at = ANY ('{2025-01-01,junk}');
SELECT * FROM t WHERE at IN ('now', 'yesterday', '2025-01-01 10:00 America/New_York', 'infinity');
-- NULLIF is a comparison, so its error is a missing operator.
SELECT nullif(count(*)::numeric, 'a'::varchar) FROM t;
