-- How customers moved between tiers, by mail domain.
-- order: total
-- class: short
-- weight: 8
-- $day: 0..600
WITH customer_source AS (SELECT * FROM customer_snapshot),
versions AS (
    SELECT version_key, customer_key, lower(email) AS email, coalesce(tier, 'unknown') AS tier, country, manager_id, valid_from, coalesce(valid_to, TIMESTAMP '9999-12-31') AS valid_to
    FROM customer_source),
ranked_versions AS (SELECT versions.*, row_number() OVER (PARTITION BY customer_key ORDER BY valid_from DESC) AS recency FROM versions),
customers AS (SELECT * FROM ranked_versions WHERE recency = 1),
moves AS (SELECT versions.*, lag(tier) OVER (PARTITION BY customer_key ORDER BY valid_from) AS earlier FROM versions)
SELECT split_part(email, '@', 2), earlier, tier, count(DISTINCT md5(customer_key || '-' || tier)) FROM moves WHERE earlier <> tier AND valid_from >= DATE '2025-01-01' + ${day} AND valid_from < DATE '2025-01-01' + ${day} + 200 GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
