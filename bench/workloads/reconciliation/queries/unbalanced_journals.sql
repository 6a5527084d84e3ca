-- A quarter's journals whose debits and credits differ, by who posted them.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT posted_by, count(*) AS journals, sum(difference) AS difference
FROM (SELECT journal_no, min(posted_by) AS posted_by, sum(amount) AS difference
      FROM ledger_entry
      WHERE posted_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
      GROUP BY journal_no
      HAVING sum(amount) <> 0) j
GROUP BY posted_by
ORDER BY journals DESC, posted_by
LIMIT 20;
