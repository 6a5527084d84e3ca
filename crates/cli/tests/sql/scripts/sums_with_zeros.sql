-- A sum of amounts and zeros shows the amounts' places only if it had an amount, and is NULL only if it had neither.
CREATE TABLE line (id int, batch int, is_paid boolean, amount numeric(10,2), fee numeric(6,3), parts int) DISTRIBUTED BY (id);
INSERT INTO line VALUES (1, 1, true, 1.50, 0.125, 1), (2, 1, false, 2.25, 1, 0), (3, 2, false, 3, 2, 0), (4, 3, true, NULL, NULL, 2),
    (5, 4, true, NULL, 3, 3), (6, 4, NULL, 4, NULL, 0), (7, 5, true, 0, 0, 1);

SELECT batch, sum(CASE WHEN is_paid THEN amount ELSE 0 END), sum(coalesce(amount, 0)), sum(CASE WHEN is_paid THEN amount ELSE 1 END),
    sum(CASE WHEN is_paid THEN amount ELSE 0.0000 END), sum(CASE WHEN is_paid THEN amount WHEN parts = 0 THEN -amount ELSE 0 END),
    sum(CASE WHEN is_paid THEN amount WHEN parts = 0 THEN fee ELSE 0 END), sum(DISTINCT coalesce(amount, 0)),
    sum(CASE WHEN is_paid THEN amount ELSE 0 END) FILTER (WHERE id > 1), sum(CASE WHEN parts > 0 THEN amount * (6 / parts) ELSE 0 END),
    sum(CASE WHEN 6 / parts > 2 THEN amount ELSE 0 END) FILTER (WHERE parts > 0)
FROM line GROUP BY ROLLUP (batch);
SELECT sum(coalesce(amount, 0)), sum(CASE WHEN is_paid THEN amount ELSE 0 END) FROM line WHERE id < 0;
SELECT batch, sum(coalesce(amount, 0)) + 1, sum(sum(coalesce(fee, 0))) OVER (ORDER BY batch) FROM line GROUP BY 1 HAVING sum(coalesce(amount, 0)) < 4 ORDER BY sum(coalesce(amount, 0)), 1;
SELECT id, (SELECT sum(coalesce(amount, 0)) FROM line o WHERE o.batch = l.id), (SELECT avg(fee) FROM line o WHERE o.batch = l.id) FROM line l;
SELECT batch, (SELECT sum(CASE WHEN l.is_paid THEN l.amount ELSE 0 END)) FROM line l GROUP BY 1;
