-- A week's volume and risk, labelled by day.
-- order: total
-- class: short
-- weight: 7
-- $day: 0..170
SELECT CAST(event_date AS text) AS day, service, count(*) AS events, sum(freight_charge) AS charges, avg(late_risk) AS risk, avg(delay_minutes) AS delay
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 6
GROUP BY 1, 2
ORDER BY 1, 2;
