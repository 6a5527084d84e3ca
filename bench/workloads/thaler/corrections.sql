-- The writer's corrections, which cancel out as in kestrel/corrections.sql. Neither table lies on the key that they use.
UPDATE posting SET amount = amount + 1000 WHERE posting_id BETWEEN ${first} * 10 - 9 AND ${first} * 10 + 40;
UPDATE balance SET amount = amount + 1000 WHERE branch_id = 1 + ${first} % 1000 AND account_no = 100007;
UPDATE posting SET amount = amount - 1000 WHERE posting_id BETWEEN ${first} * 10 - 9 AND ${first} * 10 + 40;
UPDATE balance SET amount = amount - 1000 WHERE branch_id = 1 + ${first} % 1000 AND account_no = 100007;
