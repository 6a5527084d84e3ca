-- Fills the schema with ${rows} clicks, the same on PostgreSQL, Greenplum, DuckDB and Ledgerline.
-- Randomness is arithmetic modulo the prime 2147483647, so no product leaves bigint.

INSERT INTO account
SELECT i, CASE WHEN r % 10 = 0 THEN 1 WHEN r % 10 = 1 THEN 1 + r / 10 % (${rows} / 30) END,
       CASE r / 7 % 6 WHEN 0 THEN 'team' WHEN 1 THEN 'business' WHEN 2 THEN NULL WHEN 3 THEN NULL ELSE 'free' END,
       CASE WHEN r / 43 % 10 < 6 THEN 'US' WHEN r / 43 % 10 < 9 THEN 'Country ' || r / 431 % 150 END
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 784588716 % 2147483647 AS r FROM generate_series(1, ${rows} / 30) AS g(i)) a;

INSERT INTO click
SELECT i,
       CASE WHEN r % 100 < 40 THEN NULL WHEN r % 100 < 65 THEN 1 ELSE 2 + u * u / 1000000 * u / 1000000 * (${rows} / 30 - 1) / 1000000 END,
       CASE WHEN r / 100 % 10 < 3 THEN NULL WHEN r / 100 % 10 = 3 THEN 0 ELSE (1 + v * 7 % (${rows} / 10)) * 1000003 END,
       TIMESTAMP '2025-01-01 00:00:00' + CAST(i * 525600 / ${rows} AS integer) * INTERVAL '1 minute',
       CASE WHEN r / 1000 % 10 < 5 THEN '/' WHEN r / 1000 % 10 = 5 THEN NULL ELSE '/item/' || u * u / 1000000 * u / 5000000 END,
       CASE WHEN r / 10000 % 10 = 0 THEN 'campaign ' || v % 400 WHEN r / 10000 % 10 = 1 THEN '' END,
       CASE WHEN r / 7 % 10 = 0 THEN 1 + v % (${rows} / 5) END,
       CASE WHEN r / 11 % 5 < 2 THEN 0 WHEN r / 11 % 5 < 4 THEN u * u / 100000000 END,
       CASE WHEN r / 7 % 10 = 0 THEN u % 50000 * 0.01 END
FROM (SELECT i, r, r * 742938285 % 2147483647 % 1000000 AS u, r * 1343714438 % 2147483647 AS v
      FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
            FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                  FROM generate_series(1, ${rows}) AS g(i)) a) b) c;

INSERT INTO purchase
SELECT i, CASE WHEN r % 10 < 2 THEN NULL WHEN r % 10 < 4 THEN 2 ELSE 1 + r / 10 % (${rows} / 30) END,
       CASE WHEN r / 13 % 10 < 2 THEN 'WELCOME' WHEN r / 13 % 10 = 2 THEN 'C' || r % 100000 END,
       CASE WHEN r / 17 % 20 > 0 THEN DATE '2025-01-01' + CAST(i * 2190 / ${rows} AS integer) END,
       CASE WHEN r / 19 % 10 > 0 THEN r / 23 % 90000 * 0.01 END
FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 630360016 + ${seed}) % 2147483647 AS x
            FROM generate_series(1, ${rows} / 6) AS g(i)) a) b;
