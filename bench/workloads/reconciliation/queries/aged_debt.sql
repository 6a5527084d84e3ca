-- What each group of customers owes, oldest invoice first, with its running balance.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 240..400
WITH open_item AS (
    SELECT i.invoice_id, i.customer_no, i.invoice_date, (i.total - coalesce(p.paid, 0)) * x.usd AS owed
    FROM invoice i
    JOIN fx_rate x ON x.day = i.invoice_date AND x.currency = i.currency
    LEFT JOIN (SELECT upper(trim(reference)) AS document_no, sum(amount) AS paid
               FROM bank_line WHERE value_date <= DATE '2025-01-01' + ${day} GROUP BY 1) p ON p.document_no = i.document_no
    WHERE i.invoice_date <= DATE '2025-01-01' + ${day} AND i.total > coalesce(p.paid, 0)
), running AS (
    SELECT coalesce(u.parent_no, u.customer_no) AS group_no, o.owed, o.invoice_date + u.terms_days AS due_date,
           sum(o.owed) OVER (PARTITION BY coalesce(u.parent_no, u.customer_no) ORDER BY o.invoice_date, o.invoice_id) AS balance
    FROM open_item o
    JOIN customer u ON u.customer_no = o.customer_no
)
SELECT group_no, count(*) AS items, sum(owed) AS owed, sum(owed) FILTER (WHERE due_date < DATE '2025-01-01' + ${day} - 60) AS long_overdue,
       count(*) FILTER (WHERE balance > 50000) AS items_over_limit
FROM running
GROUP BY group_no
ORDER BY owed DESC, group_no
LIMIT 50;
