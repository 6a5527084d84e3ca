-- Fills the schema with ${rows} postings over a year, in the manner of kestrel/data.sql.
-- Account n, from 0, is number 100000 + n / 1000 * 7 of branch 1 + n % 1000. Posting i is by card if i % 10 < 3, and
-- then shares its random numbers with authorisation i / 10 * 3 + i % 10.

INSERT INTO exchange_rate
SELECT 'CU' || (i % 12), DATE '2024-12-30' + CAST(i / 12 * 3 AS integer), (500000 + i % 12 * 90000 + i * 7919 % 20000) * 0.000001
FROM generate_series(0, 1499) AS g(i);

INSERT INTO fee_band SELECT i, i * i * 4, (i + 1) * (i + 1) * 4, i * 0.05 FROM generate_series(0, 39) AS g(i);

INSERT INTO branch SELECT i, 'District ' || (i % 90), 'S' || (i % 90 % 9) FROM generate_series(1, 1000) AS g(i);

INSERT INTO merchant
SELECT i, CASE r % 4 WHEN 0 THEN 'Cafe ' WHEN 1 THEN 'Hotel ' WHEN 2 THEN 'Garage ' ELSE 'Casino ' END || r, 5000 + r / 4 % 300,
       CASE WHEN r % 7 > 1 THEN 'DE' ELSE 'X' || (r / 7 % 10) END
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 1583458089 % 2147483647 AS r FROM generate_series(1, ${rows} / 400) AS g(i)) s;

INSERT INTO party
SELECT 7000000000 + CAST(i AS bigint) * 13, 'Family' || (r % 20011) || ', Given' || (r / 20011 % 900),
       CASE WHEN r % 9 > 0 THEN DATE '1940-01-01' + CAST(r / 9 % 24000 AS integer) END,
       CASE WHEN r % 9 = 0 THEN 'business' WHEN r % 50 = 1 THEN 'private' ELSE 'retail' END,
       CASE WHEN r % 5 > 0 THEN '+49 ' || (100 + r % 800) || ' ' || (r / 800 % 9000) END
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 784588716 % 2147483647 AS r FROM generate_series(0, ${rows} / 100 - 1) AS g(i)) s;

INSERT INTO account
SELECT 1 + i % 1000, 100000 + i / 1000 * 7, 7000000000 + r % (${rows} / 100) * 13,
       CASE WHEN r % 7 = 0 THEN 7000000000 + r / 7 % (${rows} / 100) * 13 END,
       CASE r / 11 % 8 WHEN 0 THEN 'loan' WHEN 1 THEN 'savings' WHEN 2 THEN 'savings' WHEN 3 THEN 'card' ELSE 'current' END,
       CASE WHEN r % 13 > 2 THEN 'CU0' ELSE 'CU' || (r / 13 % 12) END, DATE '2010-01-01' + CAST(r / 17 % 5400 AS integer),
       CASE WHEN r % 19 = 0 THEN DATE '2025-01-01' + CAST(r / 19 % 365 AS integer) END
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 950706376 % 2147483647 AS r FROM generate_series(0, ${rows} / 50 - 1) AS g(i)) s;

INSERT INTO account_terms
SELECT 1 + n % 1000, 100000 + n / 1000 * 7, DATE '2024-10-01' + CAST(k * 100 + n % 90 AS integer),
       CASE WHEN k < 3 THEN DATE '2024-10-01' + CAST(k * 100 + 100 + n % 90 AS integer) END, (n * 31 + k * 77) % 900 * 0.0001
FROM (SELECT CAST(i AS bigint) / 4 AS n, i % 4 AS k FROM generate_series(0, ${rows} / 50 * 4 - 1) AS g(i)) s;

INSERT INTO balance
SELECT 1 + n % 1000, 100000 + n / 1000 * 7, CAST(DATE '2025-01-01' + CAST(k AS integer) * INTERVAL '1 month' AS date), (x * x % 2147483647 % 3000000 - 600000) * 0.01
FROM (SELECT i % (${rows} / 50) AS n, i / (${rows} / 50) AS k, (CAST(i AS bigint) + ${seed}) * 630360016 % 2147483647 AS x
      FROM generate_series(0, ${rows} / 50 * 12 - 1) AS g(i)) s;

INSERT INTO posting
SELECT i, 1 + n % 1000, 100000 + n / 1000 * 7,
       TIMESTAMP '2025-01-01' + CAST(t % 31400000 + r % 3 * 40000 AS integer) * INTERVAL '1 second',
       (1 + u * u / 1000000 * u / 1000000 / 2) * CASE WHEN i % 10 < 7 THEN -0.01 ELSE 0.02 END,
       CASE WHEN i % 10 < 3 THEN 'card' WHEN i % 10 < 5 THEN 'transfer' WHEN i % 10 = 5 THEN 'cash' WHEN i % 10 = 6 THEN 'debit' ELSE 'credit' END,
       CASE WHEN i % 10 < 3 THEN k * 17 END,
       CASE WHEN i % 10 IN (3, 4) THEN 1 + (n + 1 + t % 5 * 7919) % (${rows} / 50) % 1000 END,
       CASE WHEN i % 10 IN (3, 4) THEN 100000 + (n + 1 + t % 5 * 7919) % (${rows} / 50) / 1000 * 7 END,
       CASE WHEN i % 10 = 3 THEN 'INV-' || (t % 1000000) || '/25' WHEN i % 10 = 4 THEN 'Rent flat ' || (n % 500) WHEN i % 10 = 7 THEN 'SALARY ' || (1 + t % 12) END
FROM (SELECT i, k, r, r * 742938285 % 2147483647 % 1000000 AS u, r * 1343714438 % 2147483647 AS t, CASE WHEN r % 20 = 0 THEN 0 ELSE r / 20 % (${rows} / 50) END AS n
      FROM (SELECT i, k, (x * x % 2147483647 * x + k) % 2147483647 AS r
            FROM (SELECT i, k, (k * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                  FROM (SELECT CAST(i AS bigint) AS i, CAST(CASE WHEN i % 10 < 3 THEN i / 10 * 3 + i % 10 ELSE ${rows} + i END AS bigint) AS k
                        FROM generate_series(1, ${rows}) AS g(i)) z) a) b) c;

INSERT INTO card_auth
SELECT k * 17, 1 + n % 1000, 100000 + n / 1000 * 7, CASE WHEN t % 5 = 0 THEN 1 ELSE 1 + t / 5 % 1000 * (t / 5000 % 1000) * (${rows} / 400) / 1000000 END,
       TIMESTAMP '2025-01-01' + CAST(t % 31400000 AS integer) * INTERVAL '1 second',
       (1 + u * u / 1000000 * u / 1000000 / 2 + CASE WHEN t % 97 = 0 THEN 100 ELSE 0 END) * 0.01, t % 3 = 0
FROM (SELECT k, r * 742938285 % 2147483647 % 1000000 AS u, r * 1343714438 % 2147483647 AS t, CASE WHEN r % 20 = 0 THEN 0 ELSE r / 20 % (${rows} / 50) END AS n
      FROM (SELECT k, (x * x % 2147483647 * x + k) % 2147483647 AS r
            FROM (SELECT CAST(i AS bigint) AS k, (CAST(i AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                  FROM generate_series(1, ${rows} / 3) AS g(i)) a) b) c;
