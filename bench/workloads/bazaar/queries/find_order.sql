-- One order, by its text key.
-- order: total
-- class: short
-- weight: 15
-- $n: 10..1000
SELECT o.sku, p.title, o.paid
FROM order_line o JOIN product p ON p.sku = o.sku
WHERE o.order_no = 'ORD-' || (CAST(${n} AS bigint) + 200) * 950706376 % 2147483647
ORDER BY 1, 3;
