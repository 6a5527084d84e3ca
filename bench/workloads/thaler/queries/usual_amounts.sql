-- The median and the tail of amounts, by channel.
-- order: total
-- class: heavy
-- weight: 1
-- $day: 0..330
SELECT channel, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median, percentile_disc(0.99) WITHIN GROUP (ORDER BY amount) AS high, stddev_samp(amount) AS spread
FROM posting
WHERE booked_at >= DATE '2025-01-01' + ${day} AND booked_at < DATE '2025-01-01' + ${day} + 120
GROUP BY channel
ORDER BY channel;
