-- Fills the schema with ${rows} order lines over two years. Order n is the shop's if n % 10 < 6, the app's if n % 10 < 9, and else by phone.

INSERT INTO category SELECT i, 'Category ' || i, 'Department ' || (i % 11) FROM generate_series(0, 239) AS g(i);
INSERT INTO brand SELECT i, 'Brand ' || i, i % 9 = 0 FROM generate_series(0, 1499) AS g(i);
INSERT INTO supplier SELECT i, 'Supplier ' || i || ' Trading Limited', 'C' || (i % 40) FROM generate_series(0, 599) AS g(i);
INSERT INTO manager SELECT i, 'Manager ' || i, 'Team ' || (i % 7) FROM generate_series(0, 119) AS g(i);
INSERT INTO country SELECT 'C' || i, 'Country number ' || i, 'Region ' || (i % 5), 'CU' || (i % 8) FROM generate_series(0, 39) AS g(i);
INSERT INTO campaign SELECT i, 'campaign_' || i || '_retargeting', CASE i % 4 WHEN 0 THEN 'email' WHEN 1 THEN 'search' WHEN 2 THEN 'social' END FROM generate_series(0, 799) AS g(i);
INSERT INTO weight_band SELECT 'Band ' || i, i * i * 25, (i + 1) * (i + 1) * 25, 2 + i * 0.35 FROM generate_series(0, 29) AS g(i);
INSERT INTO daily_rate SELECT 'CU' || (i % 8), DATE '2025-01-01' + CAST(i / 8 AS integer), (600000 + i % 8 * 110000 + i * 7919 % 30000) * 0.000001 FROM generate_series(0, 5919) AS g(i);
INSERT INTO calendar SELECT DATE '2025-01-01' + CAST(i AS integer), 2025 + i / 364, 1 + i % 364 / 28, i % 7 IN (3, 4) FROM generate_series(0, 739) AS g(i);

INSERT INTO customer_snapshot
SELECT md5('v' || CAST(i AS text)), md5('c' || CAST(i / 3 AS text)), CASE WHEN i / 3 % 20 > 0 THEN 'Person.' || (i / 3) || '@Mail' || (i / 3 % 13) || '.example' END,
       CASE r % 9 WHEN 0 THEN 'gold' WHEN 1 THEN 'silver' WHEN 2 THEN 'silver' WHEN 3 THEN NULL ELSE 'basic' END, 'C' || (40 / (1 + i / 3 % 40) % 40),
       CASE WHEN s % 3 = 0 THEN s / 3 % 120 END, TIMESTAMP '2025-01-01' + CAST(i % 3 * (200000 + i / 3 % 250000) AS integer) * INTERVAL '1 minute',
       CASE WHEN i % 3 < 2 THEN TIMESTAMP '2025-01-01' + CAST((i % 3 + 1) * (200000 + i / 3 % 250000) AS integer) * INTERVAL '1 minute' END
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 1583458089 % 2147483647 AS x FROM generate_series(0, (${rows} / 60) * 3 - 1) AS g(i)) a) b;

INSERT INTO product
SELECT CAST(md5('p' || CAST(i AS text)) AS uuid), 'Article ' || (r % 9973) || ' in size ' || (s % 12), CASE WHEN r % 30 > 0 THEN r / 30 % 240 END, s % 1500, CASE WHEN s % 11 > 0 THEN s / 11 % 600 END, 22000 / (1 + r % 400)
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 784588716 % 2147483647 AS x FROM generate_series(0, (${rows} / 600) - 1) AS g(i)) a) b;

INSERT INTO product_cost
SELECT CAST(md5('p' || CAST(i / 4 AS text)) AS uuid), DATE '2025-01-01' + CAST(i % 4 * 185 AS integer), DATE '2025-01-01' + CAST(i % 4 * 185 + 184 AS integer), r % 400000 * 0.0001
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 950706376 % 2147483647 AS x FROM generate_series(0, (${rows} / 600) * 4 - 1) AS g(i)) a) b;

INSERT INTO web_order
SELECT md5('o' || CAST(i AS text)), CASE WHEN s % 10 > 0 THEN md5('c' || CAST(CASE WHEN r % 5 = 0 THEN r / 5 % 40 ELSE r / 5 % (${rows} / 60) END AS text)) END, TIMESTAMP '2025-01-01' + CAST(i * 1050000 / (${rows} / 3) AS integer) * INTERVAL '1 minute',
       CASE s / 10 % 20 WHEN 0 THEN 'Cancelled' WHEN 1 THEN 'returned' WHEN 2 THEN 'pending' ELSE 'completed' END, 'CU' || (8 / (1 + s / 200 % 16) % 8),
       CASE WHEN r % 3 = 0 THEN s % 800 END, CASE WHEN s % 4 > 0 THEN s % 1500 * 0.01 END, CASE WHEN r % 97 = 0 THEN true WHEN r % 2 = 0 THEN false END, TIMESTAMP '2025-01-01' + CAST(i * 1050000 / (${rows} / 3) + s % 900 AS integer) * INTERVAL '1 minute'
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 630360016 % 2147483647 AS x FROM generate_series(0, (${rows} / 3) - 1) AS g(i)) a) b
WHERE i % 10 < 6;

INSERT INTO app_order
SELECT md5('o' || CAST(i AS text)), md5('c' || CAST(CASE WHEN r % 5 = 0 THEN r / 5 % 40 ELSE r / 5 % (${rows} / 60) END AS text)), TIMESTAMP '2025-01-01' + CAST(i * 1050000 / (${rows} / 3) AS integer) * INTERVAL '1 minute',
       CASE s % 15 WHEN 0 THEN 'CANCELLED' WHEN 1 THEN 'PENDING' ELSE 'COMPLETED' END, 'CU' || (8 / (1 + s / 200 % 16) % 8),
       CASE WHEN r % 4 = 0 THEN s % 800 END, s % 900, TIMESTAMP '2025-01-01' + CAST(i * 1050000 / (${rows} / 3) + s % 900 AS integer) * INTERVAL '1 minute'
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 630360016 % 2147483647 AS x FROM generate_series(0, (${rows} / 3) - 1) AS g(i)) a) b
WHERE i % 10 BETWEEN 6 AND 8;

INSERT INTO phone_order
SELECT md5('o' || CAST(i AS text)), md5('c' || CAST(CASE WHEN r % 5 = 0 THEN r / 5 % 40 ELSE r / 5 % (${rows} / 60) END AS text)), DATE '2025-01-01' + CAST(i * 729 / (${rows} / 3) AS integer), CASE WHEN s % 8 > 0 THEN 'completed' END, TIMESTAMP '2025-01-01' + CAST(i * 1050000 / (${rows} / 3) AS integer) * INTERVAL '1 minute'
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 630360016 % 2147483647 AS x FROM generate_series(0, (${rows} / 3) - 1) AS g(i)) a) b
WHERE i % 10 = 9;

INSERT INTO order_line
SELECT CAST(md5('l' || CAST(i AS text)) AS uuid), md5('o' || CAST(i / 3 AS text)), CASE WHEN r % 200 > 0 THEN CAST(md5('p' || CAST(CASE WHEN r % 3 = 0 THEN s % 50 ELSE s % (${rows} / 600) END AS text)) AS uuid) END,
       1 + 6 / (1 + r / 7 % 12), (199 + s % 19800) * 0.01, CASE WHEN r % 4 = 1 THEN s % 150 * 0.01 END, CASE WHEN s % 9 > 0 THEN r % 90000 * 0.0001 END
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 1343714438 % 2147483647 AS x FROM generate_series(0, ${rows} - 1) AS g(i)) a) b;

INSERT INTO payment
SELECT CAST(md5('y' || CAST(i AS text)) AS uuid), md5('o' || CAST(i * 5 / 6 + r % 2 AS text)), CASE r % 12 WHEN 0 THEN 'voucher' WHEN 1 THEN 'transfer' WHEN 2 THEN 'wallet' WHEN 3 THEN 'wallet' ELSE 'card' END,
       CASE WHEN s % 14 = 0 THEN 'failed' ELSE 'success' END, s % 90000 * 0.01, CASE WHEN r % 12 > 1 THEN s % 4000 * 0.001 END, TIMESTAMP '2025-01-01' + CAST(i * 1050000 / (${rows} * 2 / 5) + r % 3000 AS integer) * INTERVAL '1 minute'
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 62089911 % 2147483647 AS x FROM generate_series(0, ${rows} * 2 / 5 - 1) AS g(i)) a) b;

INSERT INTO refund
SELECT i, CAST(md5('l' || CAST(i * 25 + r % 25 AS text)) AS uuid), CASE s % 5 WHEN 0 THEN 'damaged' WHEN 1 THEN 'late' WHEN 2 THEN NULL ELSE 'wrong size' END, s % 9000 * 0.01, TIMESTAMP '2025-01-01' + CAST(i * 1050000 / (${rows} / 25) + r % 20000 AS integer) * INTERVAL '1 minute'
FROM (SELECT i, x * x % 2147483647 AS r, x * (x + 977) % 2147483629 AS s
      FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) + ${seed}) * 742938285 % 2147483647 AS x FROM generate_series(0, ${rows} / 25 - 1) AS g(i)) a) b;
