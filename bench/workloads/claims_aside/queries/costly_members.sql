-- Where each tenth of the members by cost stands a year later.
-- order: total
-- class: heavy
-- weight: 2
-- $year: 2023..2024
-- $band: 10 | 20
WITH costs AS (
    SELECT c.member_id, c.served AS spent_on, l.allowed AS amount, c.setting, d.chronic_group
    FROM claim c JOIN claim_line l ON l.claim_id = c.claim_id LEFT JOIN diagnosis d ON d.diagnosis_code = c.main_diagnosis
    WHERE c.status = 'paid'
    UNION ALL
    SELECT member_id, filled, round(cost, 2), 'pharmacy', NULL FROM pharmacy_fill
), yearly AS (
    SELECT member_id, CAST(extract(year FROM spent_on) AS integer) AS year, sum(amount) AS total, count(DISTINCT chronic_group) AS conditions,
           sum(CASE WHEN setting = 'pharmacy' THEN amount ELSE 0 END) AS drugs, count(DISTINCT CASE WHEN setting = 'emergency' THEN spent_on END) AS emergencies
    FROM costs
    GROUP BY 1, 2
), ranked AS (
    SELECT *, ntile(${band}) OVER (PARTITION BY year ORDER BY total DESC, member_id) AS band FROM yearly
)
SELECT a.band AS band_before, b.band AS band_after, count(*) AS members, sum(a.total) AS cost_before, sum(b.total) AS cost_after,
       sum(b.drugs) AS drugs_after, avg(a.conditions::float8) AS conditions, sum(a.emergencies) AS emergencies
FROM (SELECT * FROM ranked WHERE year = ${year}) a
FULL JOIN (SELECT * FROM ranked WHERE year = ${year} + 1) b ON b.member_id = a.member_id
GROUP BY a.band, b.band
ORDER BY a.band NULLS LAST, b.band NULLS LAST;
