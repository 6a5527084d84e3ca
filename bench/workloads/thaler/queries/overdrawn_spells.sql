-- Runs of months in the red: gaps and islands.
-- order: total
-- class: heavy
-- weight: 1
-- $branch: 2..1000
SELECT months, count(*) AS spells, avg(deepest) AS mean_depth
FROM (SELECT count(*) AS months, min(amount) AS deepest
      FROM (SELECT branch_id, account_no, amount,
                   extract(month FROM month) - row_number() OVER (PARTITION BY branch_id, account_no ORDER BY month) AS spell
            FROM balance WHERE amount < ${branch}) o
      GROUP BY branch_id, account_no, spell) s
GROUP BY months
ORDER BY months;
