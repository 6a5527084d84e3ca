-- One customer's views: a look-up on a column that is in no order.
-- order: total
-- class: short
-- weight: 15
-- $n: 1..1000
SELECT seen_at, url FROM page_view
WHERE customer_id = CAST(${n} AS bigint) * 2654435761 % 4294967291 * 1009
ORDER BY seen_at, view_id;
