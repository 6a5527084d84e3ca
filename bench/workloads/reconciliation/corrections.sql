-- The writer runs these inside each of its transactions, on the tables that the accountants are reading.
-- They cancel out, so an answer changes only if it saw part of a transaction, or a row twice, or not at all.
-- ${first} is drawn afresh, from 1 to a tenth of the rows.
UPDATE ledger_entry SET amount = amount + 1000 WHERE entry_id BETWEEN ${first} AND ${first} + 199;
UPDATE invoice_line SET amount = amount + 1000 WHERE line_id BETWEEN ${first} AND ${first} + 79;
UPDATE ledger_entry SET amount = amount - 1000 WHERE entry_id BETWEEN ${first} AND ${first} + 199;
UPDATE invoice_line SET amount = amount - 1000 WHERE line_id BETWEEN ${first} AND ${first} + 79;
