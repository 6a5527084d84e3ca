-- Customers who used the same origin and carrier in two periods running.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..240
SELECT u.sector, count(*) AS habits, count(DISTINCT r.customer_no) AS customers
FROM (SELECT customer_no, origin, carrier_code FROM consignment WHERE shipped_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 59
      INTERSECT
      SELECT customer_no, origin, carrier_code FROM consignment
      WHERE shipped_date BETWEEN DATE '2025-01-01' + ${day} + 60 AND DATE '2025-01-01' + ${day} + 119) r
JOIN customer u ON u.customer_no = r.customer_no
GROUP BY u.sector
ORDER BY u.sector;
