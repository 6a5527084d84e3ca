-- The choices of a drop-down list.
-- order: total
-- class: short
-- weight: 8
SELECT DISTINCT channel, status FROM sale ORDER BY 1, 2;
