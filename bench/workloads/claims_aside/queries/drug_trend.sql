-- Spending on each class of drug by month, against the year before.
-- order: total
-- class: medium
-- weight: 4
-- $pharmacy: % | WellMart% | Mail% | %Pharmacy%
-- $year: 2024..2025
WITH monthly AS (
    SELECT d.drug_class, CAST(date_trunc('month', f.filled) AS date) AS month, count(*) AS fills, count(DISTINCT f.member_id) AS members,
           sum(f.cost) AS cost, sum(f.quantity * d.unit_price) FILTER (WHERE NOT d.is_generic) AS brand_cost, sum(f.days_supply) AS days
    FROM pharmacy_fill f JOIN drug d ON d.ndc = f.ndc
    WHERE f.pharmacy LIKE '${pharmacy}' AND f.filled BETWEEN make_date(${year} - 1, 1, 1) AND make_date(${year}, 12, 31)
    GROUP BY 1, 2
)
SELECT this.drug_class, this.month, this.fills, this.members, round(this.cost, 2) AS cost, this.brand_cost, this.cost / this.days AS cost_per_day,
       this.cost - prior.cost AS change, sum(this.cost) OVER (PARTITION BY this.drug_class ORDER BY this.month) AS year_to_date
FROM monthly this
LEFT JOIN monthly prior ON prior.drug_class = this.drug_class AND prior.month = this.month - INTERVAL '1 year'
WHERE this.month >= make_date(${year}, 1, 1)
ORDER BY 1, 2;
