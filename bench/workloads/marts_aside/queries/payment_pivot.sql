-- Payments by size and method, in forty measures.
-- order: total
-- class: short
-- weight: 22
-- $day: 0..600
WITH payment_source AS (SELECT * FROM payment),
payments AS (SELECT payment_id, order_key, method, amount, coalesce(fee, 0) AS fee, paid_at FROM payment_source WHERE status = 'success')
SELECT CAST(date_trunc('week', paid_at) AS date) AS week,
       sum(CASE WHEN method = 'card' AND amount >= 0 AND amount < 180 THEN amount - fee ELSE 0 END) AS card_0_net,
       sum(CASE WHEN method = 'card' AND amount >= 0 AND amount < 180 THEN 1 ELSE 0 END) AS card_0_count,
       sum(CASE WHEN method = 'card' AND amount >= 180 AND amount < 360 THEN amount - fee ELSE 0 END) AS card_180_net,
       sum(CASE WHEN method = 'card' AND amount >= 180 AND amount < 360 THEN 1 ELSE 0 END) AS card_180_count,
       sum(CASE WHEN method = 'card' AND amount >= 360 AND amount < 540 THEN amount - fee ELSE 0 END) AS card_360_net,
       sum(CASE WHEN method = 'card' AND amount >= 360 AND amount < 540 THEN 1 ELSE 0 END) AS card_360_count,
       sum(CASE WHEN method = 'card' AND amount >= 540 AND amount < 720 THEN amount - fee ELSE 0 END) AS card_540_net,
       sum(CASE WHEN method = 'card' AND amount >= 540 AND amount < 720 THEN 1 ELSE 0 END) AS card_540_count,
       sum(CASE WHEN method = 'card' AND amount >= 720 AND amount < 900 THEN amount - fee ELSE 0 END) AS card_720_net,
       sum(CASE WHEN method = 'card' AND amount >= 720 AND amount < 900 THEN 1 ELSE 0 END) AS card_720_count,
       sum(CASE WHEN method = 'wallet' AND amount >= 0 AND amount < 180 THEN amount - fee ELSE 0 END) AS wallet_0_net,
       sum(CASE WHEN method = 'wallet' AND amount >= 0 AND amount < 180 THEN 1 ELSE 0 END) AS wallet_0_count,
       sum(CASE WHEN method = 'wallet' AND amount >= 180 AND amount < 360 THEN amount - fee ELSE 0 END) AS wallet_180_net,
       sum(CASE WHEN method = 'wallet' AND amount >= 180 AND amount < 360 THEN 1 ELSE 0 END) AS wallet_180_count,
       sum(CASE WHEN method = 'wallet' AND amount >= 360 AND amount < 540 THEN amount - fee ELSE 0 END) AS wallet_360_net,
       sum(CASE WHEN method = 'wallet' AND amount >= 360 AND amount < 540 THEN 1 ELSE 0 END) AS wallet_360_count,
       sum(CASE WHEN method = 'wallet' AND amount >= 540 AND amount < 720 THEN amount - fee ELSE 0 END) AS wallet_540_net,
       sum(CASE WHEN method = 'wallet' AND amount >= 540 AND amount < 720 THEN 1 ELSE 0 END) AS wallet_540_count,
       sum(CASE WHEN method = 'wallet' AND amount >= 720 AND amount < 900 THEN amount - fee ELSE 0 END) AS wallet_720_net,
       sum(CASE WHEN method = 'wallet' AND amount >= 720 AND amount < 900 THEN 1 ELSE 0 END) AS wallet_720_count,
       sum(CASE WHEN method = 'transfer' AND amount >= 0 AND amount < 180 THEN amount - fee ELSE 0 END) AS transfer_0_net,
       sum(CASE WHEN method = 'transfer' AND amount >= 0 AND amount < 180 THEN 1 ELSE 0 END) AS transfer_0_count,
       sum(CASE WHEN method = 'transfer' AND amount >= 180 AND amount < 360 THEN amount - fee ELSE 0 END) AS transfer_180_net,
       sum(CASE WHEN method = 'transfer' AND amount >= 180 AND amount < 360 THEN 1 ELSE 0 END) AS transfer_180_count,
       sum(CASE WHEN method = 'transfer' AND amount >= 360 AND amount < 540 THEN amount - fee ELSE 0 END) AS transfer_360_net,
       sum(CASE WHEN method = 'transfer' AND amount >= 360 AND amount < 540 THEN 1 ELSE 0 END) AS transfer_360_count,
       sum(CASE WHEN method = 'transfer' AND amount >= 540 AND amount < 720 THEN amount - fee ELSE 0 END) AS transfer_540_net,
       sum(CASE WHEN method = 'transfer' AND amount >= 540 AND amount < 720 THEN 1 ELSE 0 END) AS transfer_540_count,
       sum(CASE WHEN method = 'transfer' AND amount >= 720 AND amount < 900 THEN amount - fee ELSE 0 END) AS transfer_720_net,
       sum(CASE WHEN method = 'transfer' AND amount >= 720 AND amount < 900 THEN 1 ELSE 0 END) AS transfer_720_count,
       sum(CASE WHEN method = 'voucher' AND amount >= 0 AND amount < 180 THEN amount - fee ELSE 0 END) AS voucher_0_net,
       sum(CASE WHEN method = 'voucher' AND amount >= 0 AND amount < 180 THEN 1 ELSE 0 END) AS voucher_0_count,
       sum(CASE WHEN method = 'voucher' AND amount >= 180 AND amount < 360 THEN amount - fee ELSE 0 END) AS voucher_180_net,
       sum(CASE WHEN method = 'voucher' AND amount >= 180 AND amount < 360 THEN 1 ELSE 0 END) AS voucher_180_count,
       sum(CASE WHEN method = 'voucher' AND amount >= 360 AND amount < 540 THEN amount - fee ELSE 0 END) AS voucher_360_net,
       sum(CASE WHEN method = 'voucher' AND amount >= 360 AND amount < 540 THEN 1 ELSE 0 END) AS voucher_360_count,
       sum(CASE WHEN method = 'voucher' AND amount >= 540 AND amount < 720 THEN amount - fee ELSE 0 END) AS voucher_540_net,
       sum(CASE WHEN method = 'voucher' AND amount >= 540 AND amount < 720 THEN 1 ELSE 0 END) AS voucher_540_count,
       sum(CASE WHEN method = 'voucher' AND amount >= 720 AND amount < 900 THEN amount - fee ELSE 0 END) AS voucher_720_net,
       sum(CASE WHEN method = 'voucher' AND amount >= 720 AND amount < 900 THEN 1 ELSE 0 END) AS voucher_720_count
FROM payments
WHERE paid_at >= DATE '2025-01-01' + ${day} AND paid_at < DATE '2025-01-01' + ${day} + 100
GROUP BY 1
ORDER BY 1;
