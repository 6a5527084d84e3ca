-- A dashboard's tiles for one week of arrivals, beside the week before.
-- order: total
-- class: short
-- weight: 6
-- $day: 14..1090
SELECT "c"."setting" AS "Setting",
       SUM(CASE WHEN "c"."received_at" >= DATE '2023-01-01' + ${day} - 7 THEN 1 ELSE 0 END) AS "This week",
       SUM(CASE WHEN "c"."received_at" < DATE '2023-01-01' + ${day} - 7 THEN 1 ELSE 0 END) AS "Last week",
       COUNT(DISTINCT "c"."billing_npi") AS "Providers",
       AVG(CAST(CASE WHEN "c"."examiner" IS NULL THEN 1 ELSE 0 END AS double precision)) AS "Automatic share",
       AVG(CAST("c"."decided" - CAST("c"."received_at" AS date) AS double precision)) AS "Days to decide"
FROM "claim" AS "c"
WHERE "c"."received_at" >= DATE '2023-01-01' + ${day} - 14 AND "c"."received_at" < DATE '2023-01-01' + ${day}
GROUP BY 1
ORDER BY 2 DESC, 1;
