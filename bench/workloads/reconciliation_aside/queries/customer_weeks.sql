-- How varied each customer's week is: distinct counts in millions of groups.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..60
SELECT least(waybills, 10) AS waybills, charges, count(*) AS weeks, sum(carriers) AS carriers, sum(billed) AS billed
FROM (SELECT c.customer_no, date_trunc('week', c.shipped_date) AS week, count(DISTINCT c.waybill) AS waybills,
             count(DISTINCT l.charge_code) AS charges, count(DISTINCT c.carrier_code) AS carriers, sum(l.amount) AS billed
      FROM consignment c
      JOIN invoice_line l ON l.waybill = c.waybill
      WHERE c.shipped_date >= DATE '2025-01-01' + ${day}
      GROUP BY 1, 2) w
GROUP BY 1, 2
ORDER BY 1, 2;
