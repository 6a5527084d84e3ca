-- A report rolls sales up by month and day, and calls a function that looks each month's budget up. Once that query is the body
-- of a SQL function, the monthly subtotals silently get no budget. Grouped by the month alone, it is refused with 42803.
--
-- Promise: docs/functions.md, a function of one SELECT runs "as if its body had been written there", and acts as in PostgreSQL.
-- Cause: `as_subquery` in crates/sql/src/routine/inline.rs notes a call's arguments only outside any inlined body. So
-- `rewrite_deferred` in crates/sql/src/query/grouping.rs computes the month anew from the day, which a subtotal has as NULL.
-- Control: the first query, which is the same outside a function.

CREATE TABLE sale (day date, amount int);
INSERT INTO sale VALUES ('2024-01-05', 10), ('2024-01-06', 20), ('2024-02-01', 40);
CREATE TABLE budget (month int, amount int);
INSERT INTO budget VALUES (1, 100), (2, 200);
CREATE FUNCTION budget_of(wanted numeric) RETURNS int STABLE LANGUAGE sql AS 'SELECT amount FROM budget WHERE month = wanted';

SELECT extract(month FROM day), day, sum(amount), budget_of(extract(month FROM day))
FROM sale GROUP BY ROLLUP (extract(month FROM day), day);

CREATE FUNCTION by_day() RETURNS TABLE (month numeric, day date, sold bigint, planned int) STABLE LANGUAGE sql AS $$
    SELECT extract(month FROM day), day, sum(amount), budget_of(extract(month FROM day))
    FROM sale GROUP BY ROLLUP (extract(month FROM day), day)
$$;
SELECT * FROM by_day();

CREATE FUNCTION by_month() RETURNS TABLE (month numeric, sold bigint, planned int) STABLE LANGUAGE sql AS $$
    SELECT extract(month FROM day), sum(amount), budget_of(extract(month FROM day)) FROM sale GROUP BY extract(month FROM day)
$$;
SELECT * FROM by_month();

CREATE FUNCTION twice_budget_of(wanted numeric) RETURNS int STABLE LANGUAGE sql AS 'SELECT 2 * budget_of(wanted)';
SELECT extract(month FROM day), day, twice_budget_of(extract(month FROM day)) FROM sale GROUP BY ROLLUP (extract(month FROM day), day);
