-- A rate equals its own text, and so should whatever is computed from either. A restored dump holds such texts.
-- Cause: the text had 38 digits, and the rate also its guard digits, which could tip the rounding of the next step.
SELECT count(*) FROM (SELECT (1 + i / 100.0) / 7.3 * (1 - i % 23 / 300.0) AS rate FROM generate_series(1, 1000) i) s
WHERE rate::text::numeric / 0.07 <> rate / 0.07;
