-- A price for each shipper, joined to the few shippers that have most of the lines, fails with 22012. No shipper's
-- divisor is zero: the subquery succeeds alone. So it goes with HAVING, a window and a left join too.
-- Promise: a query's result equals a single node's. An unneeded expression may raise its own error, but these have none.
-- Cause: `planner::runtime_filter::sources` takes the join's filter beneath groupings, windows and the other side of outer
-- joins. The scan may leave it out for some blocks (`FilterTrial::rests`), so an unwanted key keeps only some of its rows,
-- or loses only its matches. Expressions beneath the join are then computed for rows that the query does not have.
-- Control: all pass after SET ledgerline.runtime_filters = off.
CREATE TABLE shipper AS SELECT i AS shipper_id, i % 20 AS tier FROM generate_series(0, 29999) i DISTRIBUTED BY (shipper_id);
CREATE TABLE rate AS SELECT i AS shipper_id, 2 AS rate FROM generate_series(0, 29999) i DISTRIBUTED BY (shipper_id);
-- Every shipper's first line has a quantity. Tier 0 has nine lines in ten.
CREATE TABLE billed AS
SELECT CASE WHEN i < 30000 OR i % 11 = 0 THEN i % 30000 ELSE i % 1500 * 20 END AS shipper_id,
       CASE WHEN i < 30000 THEN 2 ELSE 0 END AS quantity, 10 AS amount
FROM generate_series(0, 2099999) i DISTRIBUTED BY (shipper_id);
ANALYZE shipper;
ANALYZE rate;
ANALYZE billed;
SELECT sum(price) FROM (SELECT shipper_id, sum(amount) / sum(quantity) AS price FROM billed GROUP BY 1) p;

SELECT sum(price) FROM (SELECT shipper_id, sum(amount) / sum(quantity) AS price FROM billed GROUP BY 1) p
JOIN shipper USING (shipper_id) WHERE tier = 0;

SELECT count(*) FROM (SELECT shipper_id FROM billed GROUP BY 1 HAVING sum(amount) / sum(quantity) > 1) p
JOIN shipper USING (shipper_id) WHERE tier = 0;

SELECT sum(price) FROM (SELECT shipper_id, amount / sum(quantity) OVER (PARTITION BY shipper_id) AS price FROM billed) p
JOIN shipper USING (shipper_id) WHERE tier = 0;

SELECT sum(price)
FROM (SELECT shipper_id, sum(amount) / count(rate) AS price FROM billed LEFT JOIN rate USING (shipper_id) GROUP BY 1) p
JOIN shipper USING (shipper_id) WHERE tier < 10;
