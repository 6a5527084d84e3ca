-- Claims joined into episodes of care, which a gap ends, and what each kind costs.
-- order: total
-- class: heavy
-- weight: 1
-- $gap: 30..90
WITH visits AS (
    SELECT c.member_id, d.chapter, c.claim_id, c.served, coalesce(c.discharged, c.served) AS ended, c.setting, c.billing_npi, sum(l.allowed) AS allowed
    FROM claim c JOIN claim_line l ON l.claim_id = c.claim_id JOIN diagnosis d ON d.diagnosis_code = c.main_diagnosis
    WHERE c.status = 'paid'
    GROUP BY 1, 2, 3, 4, 5, 6, 7
), marked AS (
    SELECT *, CASE WHEN served - lag(ended) OVER (PARTITION BY member_id, chapter ORDER BY served, claim_id) <= ${gap} THEN 0 ELSE 1 END AS is_new FROM visits
), numbered AS (
    SELECT *, sum(is_new) OVER w AS episode FROM marked WINDOW w AS (PARTITION BY member_id, chapter ORDER BY served, claim_id ROWS UNBOUNDED PRECEDING)
), episodes AS (
    SELECT member_id, chapter, episode, max(ended) - min(served) + 1 AS days, count(*) AS claims, count(DISTINCT billing_npi) AS providers,
           bool_or(setting = 'inpatient') AS had_stay, sum(allowed) AS allowed
    FROM numbered
    GROUP BY member_id, chapter, episode
)
SELECT chapter, had_stay, CASE WHEN claims = 1 THEN 'single' WHEN claims <= 5 THEN 'short' ELSE 'long' END AS course, count(*) AS episodes,
       avg(days::float8) AS days, avg(providers::float8) AS providers, sum(allowed) AS allowed, max(allowed) AS costliest
FROM episodes
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
