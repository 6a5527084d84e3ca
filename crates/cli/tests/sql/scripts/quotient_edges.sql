-- Quotients have scales that differ from row to row. They are rounded and compared in loops that decline long values.
CREATE TABLE edge (n numeric);
INSERT INTO edge VALUES (NULL), (0), (1), (2), (3), (7), (8), (0.5), (0.005), (0.015), (0.995), (2.50), (9.995), (199.99), (1e-18), (1e-20),
    (999999999999999.9995), (9999999999999999.995), (999999999999999999), (4611686018427387904), (9223372036854775807),
    (18446744073709551616), (0.99999999999999999999999999999999999995), (0.00499999999999999999999999999999999999);
INSERT INTO edge SELECT -n FROM edge WHERE n > 0;
CREATE TABLE quotient AS SELECT a.n AS a, b.n AS b, a.n / b.n AS q FROM edge a, edge b WHERE b.n <> 0 AND abs(a.n) < 1e33 * abs(b.n) OR a.n IS NULL;
-- One long value makes a loop decline its batch, so the short ones are also kept apart.
CREATE TABLE short AS SELECT * FROM quotient WHERE scale(q) <= 38 AND abs(q) < 1e12 AND length(trim(LEADING '-0.' FROM q::text)) <= 38 OR q IS NULL;
SELECT a, b, round(q), round(q, 2), round(q, 5), round(q, -1), trunc(q), trunc(q, 2), floor(q), ceil(q), q::numeric(15, 2), q::bigint FROM short;
SELECT a, b, round(q, 16), trunc(q, 16), q::numeric(38, 20) FROM short WHERE abs(q) < 100;
SELECT a, b, round(q), round(q, 2), trunc(q, 2), floor(q), ceil(q) FROM quotient;
SELECT a, b, q::numeric(3, 2) FROM short WHERE abs(q) < 9.995;
SELECT q::numeric(3, 2) FROM short WHERE abs(q) <= 9.995;
SELECT a, b, q < a, q = a, q >= b, q <> round(q, 2), q > 0.005, q IS DISTINCT FROM a FROM quotient;
SELECT count(*) FILTER (WHERE x.q < y.q), count(*) FILTER (WHERE x.q = y.q), count(*) FILTER (WHERE x.q >= y.q) FROM short x, short y WHERE y.b IN (1, 3);
SELECT count(*), sum(n), sum(total) FROM (SELECT q, count(*) AS n, sum(a) AS total FROM quotient GROUP BY q) groups;
SELECT a, b, a || nullif(b::text, '1'), a::text || NULL, (SELECT max(n::text) FROM edge WHERE false) || b::text FROM short;
