-- Billing against the ledger, for each document and revenue account.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 280..380
SELECT coalesce(s.account_no, g.account_no) AS account_no, count(*) AS items,
       count(*) FILTER (WHERE g.amount IS NULL) AS not_posted, count(*) FILTER (WHERE s.amount IS NULL) AS not_billed,
       count(*) FILTER (WHERE s.amount <> g.amount) AS differing, sum(s.amount) AS billed, sum(g.amount) AS posted
FROM (SELECT 'INV-' || (10 + l.entity_id) || '-' || l.invoice_no AS document_no, t.account_no, sum(l.amount) AS amount
      FROM invoice_line l
      JOIN charge_type t ON t.charge_code = l.charge_code
      WHERE l.invoice_date <= DATE '2025-01-01' + ${day}
      GROUP BY 1, 2) s
FULL JOIN (SELECT document_no, account_no, sum(-amount) AS amount
           FROM ledger_entry
           WHERE account_no BETWEEN 4000 AND 4999 AND posted_date <= DATE '2025-01-01' + ${day}
           GROUP BY 1, 2) g ON g.document_no = s.document_no AND g.account_no = s.account_no
GROUP BY 1
ORDER BY 1;
