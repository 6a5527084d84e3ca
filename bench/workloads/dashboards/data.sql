-- Fills the schema with ${rows} sales, the same on PostgreSQL, Greenplum, DuckDB and Ledgerline.
-- Randomness is arithmetic modulo the prime 2147483647, so no product leaves bigint.

INSERT INTO day
SELECT i, DATE '2024-01-01' + CAST(i AS integer), 2024 + i / 366, 1 + i % 366 / 92,
       CASE i % 7 WHEN 0 THEN 'Monday' WHEN 1 THEN 'Tuesday' WHEN 2 THEN 'Wednesday' WHEN 3 THEN 'Thursday'
                  WHEN 4 THEN 'Friday' WHEN 5 THEN 'Saturday' ELSE 'Sunday' END
FROM generate_series(0, 1095) AS g(i);

INSERT INTO store
SELECT i, 'Store ' || i, 'Country ' || (i * i + ${seed}) % 23, CASE i % 4 WHEN 0 THEN 'outlet' WHEN 1 THEN 'flagship' ELSE 'high street' END
FROM generate_series(1, 800) AS g(i);

INSERT INTO promotion
SELECT i, 'Promotion ' || i, CASE i % 3 WHEN 0 THEN 'mail' WHEN 1 THEN 'search' ELSE 'print' END
FROM generate_series(1, 300) AS g(i);

INSERT INTO product
SELECT i, 'Product ' || r, 'Brand ' || r % 900, 'Category ' || r / 900 % 25, (100 + r / 7 % 9000) * 0.01
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 1583458089 % 2147483647 AS r FROM generate_series(1, ${rows} / 300) AS g(i)) p;

INSERT INTO customer
SELECT i, 'Customer ' || r, CASE r % 5 WHEN 0 THEN 'corporate' WHEN 1 THEN 'small business' ELSE 'consumer' END,
       'City ' || r / 5 % 2000, DATE '2020-01-01' + CAST(r / 11 % 1400 AS integer)
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 784588716 % 2147483647 AS r FROM generate_series(1, ${rows} / 30) AS g(i)) c;

INSERT INTO sale
SELECT i, o, minutes / 1440, TIMESTAMP '2024-01-01 00:00:00' + CAST(minutes AS integer) * INTERVAL '1 minute',
       1 + u * u / 1000000 * (${rows} / 30) / 1000000,
       1 + v * v / 1000000 * v / 1000000 * (${rows} / 300) / 1000000,
       1 + q / 13 % 800,
       CASE WHEN r % 10 < 3 THEN 1 + r / 10 % 300 END,
       CASE WHEN q % 10 < 5 THEN 'store' WHEN q % 10 < 8 THEN 'web' WHEN q % 10 = 8 THEN 'app' ELSE 'phone' END,
       CASE WHEN r / 3 % 50 = 0 THEN 'returned' WHEN r / 3 % 50 = 1 THEN 'cancelled' ELSE 'completed' END,
       1 + r / 17 % 9, (199 + r / 19 % 30000) * 0.01, r / 23 % 7 * 0.05,
       CASE WHEN r / 29 % 4 = 0 THEN 1 + r / 31 % 41 * 0.1 END
FROM (SELECT *, q * 742938285 % 2147483647 % 1000000 AS u, r * 1343714438 % 2147483647 % 1000000 AS v,
             (o * 3) * 1576800 / (${rows} + 3) AS minutes
      FROM (SELECT i, o, (x * x % 2147483647 * x + i) % 2147483647 AS r, (y * y % 2147483647 * y + o) % 2147483647 AS q
            FROM (SELECT CAST(i AS bigint) AS i, CAST(i AS bigint) / 3 AS o,
                         (CAST(i AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x,
                         (CAST(i AS bigint) / 3 * 630360016 + ${seed}) % 2147483647 AS y
                  FROM generate_series(1, ${rows}) AS g(i)) a) b) c;
