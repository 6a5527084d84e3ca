-- The largest postings of a week.
-- order: total
-- class: short
-- weight: 6
-- $day: 0..330
SELECT posting_id, booked_at, amount, reference
FROM posting
WHERE booked_at >= DATE '2025-01-01' + ${day} AND booked_at < DATE '2025-01-01' + ${day} + 7
ORDER BY abs(amount) DESC, posting_id LIMIT 20;
