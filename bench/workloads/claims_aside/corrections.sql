-- The writer's corrections, which cancel out as in kestrel/corrections.sql.
UPDATE claim_line SET paid = paid + 1000 WHERE claim_id BETWEEN 4100000000 + ${first} * 2 AND 4100000000 + ${first} * 2 + 12;
UPDATE coverage SET monthly_premium = monthly_premium + 1000 WHERE member_id = ${first} / 6;
UPDATE claim_line SET paid = paid - 1000 WHERE claim_id BETWEEN 4100000000 + ${first} * 2 AND 4100000000 + ${first} * 2 + 12;
UPDATE coverage SET monthly_premium = monthly_premium - 1000 WHERE member_id = ${first} / 6;
