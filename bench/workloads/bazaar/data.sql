-- Fills the schema with ${rows} page views over a year, in the manner of kestrel/data.sql.
-- Customer n has the id n * 2654435761 % 4294967291 * 1009, which is far from dense.

INSERT INTO country SELECT 'C' || i, 'Country ' || i, CAST(i % 25 AS double precision) / 100 FROM generate_series(0, 59) AS g(i);

INSERT INTO campaign
SELECT i, CASE i % 4 WHEN 0 THEN 'mail' WHEN 1 THEN 'search' WHEN 2 THEN 'social' ELSE 'radio' END,
       TIMESTAMP '2025-01-01' + CAST(i * 262 AS integer) * INTERVAL '1 minute',
       TIMESTAMP '2025-01-01' + CAST(i * 262 + 60 + i * 37 % 600 AS integer) * INTERVAL '1 minute'
FROM generate_series(1, 2000) AS g(i);

INSERT INTO product
SELECT 'SKU-' || (CAST(i AS bigint) * 7919 % 10000019), 'category ' || (r % 40), 'brand ' || (r / 40 % 3000),
       CASE r % 5 WHEN 0 THEN 'red ' WHEN 1 THEN 'wireless ' WHEN 2 THEN 'organic ' WHEN 3 THEN 'steel ' ELSE 'mini ' END || 'thing ' || r,
       (100 + r % 30000) * 0.01
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 1583458089 % 2147483647 AS r FROM generate_series(1, ${rows} / 200) AS g(i)) s;

INSERT INTO customer
SELECT CAST(i AS bigint) * 2654435761 % 4294967291 * 1009, 'user' || r || '@mail' || (r % 50) || '.example',
       'C' || (r % 60 * (r / 60 % 60) / 60), DATE '2023-01-01' + CAST(r / 7 % 1000 AS integer)
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 784588716 % 2147483647 AS r FROM generate_series(1, ${rows} / 50) AS g(i)) s;

INSERT INTO page_view
SELECT i, v * 4099, CASE WHEN v % 3 > 0 THEN (1 + v / 3 % (${rows} / 50)) * 2654435761 % 4294967291 * 1009 END,
       TIMESTAMP '2025-01-01' + CAST(i * 31536000 / ${rows} + r % 600 AS integer) * INTERVAL '1 second',
       CASE WHEN r % 4 > 0 THEN 'SKU-' || (p * 7919 % 10000019) END,
       CASE WHEN r % 4 > 0 THEN 'https://bazaar.example/item/' || p || '?from=' || (r / 4 % 7)
            ELSE 'https://bazaar.example/search?q=word' || (u * u / 10000000) END,
       CASE v % 7 WHEN 0 THEN 'Firefox' WHEN 1 THEN 'Safari' WHEN 2 THEN 'Edge' ELSE 'Chrome' END || '/' || (100 + v % 30),
       CAST(20 + u * u / 250000000 AS double precision) / 4
FROM (SELECT *, 1 + u * u / 1000000 * u / 1000000 * (${rows} / 200) / 1000000 AS p
      FROM (SELECT i, r, r * 742938285 % 2147483647 % 1000000 AS u, (i / 8 + ${seed}) * 1343714438 % 2147483647 AS v
            FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
                  FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                        FROM generate_series(1, ${rows}) AS g(i)) a) b) c) d;

INSERT INTO order_line
SELECT 'ORD-' || v, (1 + v % (${rows} / 50)) * 2654435761 % 4294967291 * 1009,
       'SKU-' || ((1 + u * u / 1000000 * (${rows} / 200) / 1000000) * 7919 % 10000019),
       TIMESTAMP '2025-01-01' + CAST(i / 3 * 3 * 31536000 / (${rows} / 5) AS integer) * INTERVAL '1 second',
       1 + r % 4, (100 + r / 4 % 50000) * 0.01, CASE WHEN r % 23 = 0 THEN 'returned' WHEN r % 31 = 0 THEN 'lost' ELSE 'delivered' END
FROM (SELECT i, r, r * 742938285 % 2147483647 % 1000000 AS u, (i / 3 + ${seed}) * 950706376 % 2147483647 AS v
      FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
            FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 630360016 + ${seed}) % 2147483647 AS x
                  FROM generate_series(1, ${rows} / 5) AS g(i)) a) b) c;
