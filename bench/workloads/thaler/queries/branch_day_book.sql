-- A branch's month by day and channel.
-- order: total
-- class: short
-- weight: 10
-- $month: 0..10
-- $branch: 2..1000
SELECT CAST(booked_at AS date) AS day, channel, count(*) AS postings, sum(amount) FILTER (WHERE amount > 0) AS paid_in, sum(-amount) FILTER (WHERE amount < 0) AS paid_out
FROM posting
WHERE branch_id = ${branch} AND date_trunc('month', booked_at) = DATE '2025-01-01' + ${month} * INTERVAL '1 month'
GROUP BY 1, 2
ORDER BY 1, 2;
