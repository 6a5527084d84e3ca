-- Integer arithmetic only, so that every engine makes the same rows. Consignments span the 360 days from 2025-01-01.

INSERT INTO country
SELECT 'K' || (10 + i), CASE i % 4 WHEN 0 THEN 'americas' WHEN 1 THEN 'asia' WHEN 2 THEN 'europe' ELSE 'africa' END
FROM generate_series(0, 39) AS g(i);

INSERT INTO depot SELECT 'D' || (100 + i), 'K' || (10 + (i * 7 + ${seed}) % 40), 1 + i % 12 FROM generate_series(0, 599) AS g(i);

INSERT INTO entity SELECT i, 'Freight company ' || (10 + i) FROM generate_series(1, 12) AS g(i);

INSERT INTO carrier
SELECT 'CAR' || (100 + i), CASE i % 6 WHEN 0 THEN 'air' WHEN 2 THEN 'sea' WHEN 4 THEN 'rail' ELSE 'road' END
FROM generate_series(0, 149) AS g(i);

INSERT INTO charge_type VALUES ('FREIGHT', false, 4000), ('FUEL', true, 4010), ('HANDLING', true, 4020);

INSERT INTO account VALUES (1200, 'receivables', 'asset'), (2100, 'payables', 'liability'), (4000, 'freight revenue', 'income'),
    (4010, 'fuel surcharges', 'income'), (4020, 'handling fees', 'income'), (5000, 'haulage', 'expense'), (9999, 'suspense', 'asset');

INSERT INTO fx_rate
SELECT DATE '2025-01-01' + CAST(i AS integer), m.currency, m.usd + (i * 53 + ${seed}) % 97 * m.drift
FROM generate_series(0, 499) AS g(i)
CROSS JOIN (VALUES ('USD', 1.0000, 0.0000), ('EUR', 1.0500, 0.0007), ('GBP', 1.2200, 0.0009)) AS m(currency, usd, drift);

INSERT INTO customer
SELECT 'C' || i, CASE WHEN r % 3 = 0 THEN 'C' || (1 + r / 3 % (${rows} / 2000)) END,
       CASE r / 7 % 6 WHEN 0 THEN 'apparel' WHEN 1 THEN 'automotive' WHEN 2 THEN 'chemicals' WHEN 3 THEN 'food' WHEN 4 THEN 'pharma' ELSE 'retail' END,
       'K' || (10 + r / 100 % 40), 15 * (1 + r / 5000 % 4)
FROM (SELECT i, (CAST(i AS bigint) + ${seed}) * 1583458089 % 2147483647 AS r FROM generate_series(1, ${rows} / 100) AS g(i)) s;

-- Multiplying modulo a prime gives keys that are unique, sparse and in no order. A carrier's references are unique only to that carrier.
INSERT INTO consignment
SELECT i, 'WB' || (10000000000 + i * 950706376 % 2147483647), i * 1226874159 % 2147483647 * 4099 + r % 4099,
       'C' || CASE WHEN r % 100 < 20 THEN 1 ELSE 2 + u * u / 1000000 * (${rows} / 100 - 1) / 1000000 END,
       'D' || (100 + v * v / 1000000 * 600 / 1000000), 'D' || (100 + r / 100 % 600),
       'CAR' || (100 + i * 7 % 150), (i / 150 + 1) * 630360016 % 2147483647,
       shipped, CASE WHEN r / 7 % 40 > 0 THEN shipped + CAST(1 + r / 300 % 9 AS integer) END,
       (50 + r * 784588716 % 2147483647 % 200000) * 0.01
FROM (SELECT i, r, r * 742938285 % 2147483647 % 1000000 AS u, r * 1343714438 % 2147483647 % 1000000 AS v,
             DATE '2025-01-01' + CAST((i - 1) * 360 / (${rows} / 6) AS integer) AS shipped
      FROM (SELECT i, (x * x % 2147483647 * x + i) % 2147483647 AS r
            FROM (SELECT CAST(i AS bigint) AS i, (CAST(i AS bigint) * 397204094 + ${seed} * 7368787) % 2147483647 AS x
                  FROM generate_series(1, ${rows} / 6) AS g(i)) a) b) c;

-- One consignment in 89 is never billed, one in 499 is billed under a mistyped waybill, and a few are charged for freight twice.
INSERT INTO invoice_line
SELECT consignment_id * 4 + line, 1 + consignment_id % 12, (consignment_id / 12 + 1) * 62089911 % 2147483647,
       CASE WHEN order_ref % 499 = 0 THEN waybill || 'X' ELSE waybill END,
       CASE WHEN line = 1 OR order_ref % 307 = 0 THEN 'FREIGHT' WHEN line = 2 THEN 'FUEL' ELSE 'HANDLING' END,
       shipped_date + CAST(2 + order_ref % 13 AS integer), (2000 + order_ref / 17 % 300000) / (line * line) * 0.01
FROM consignment CROSS JOIN generate_series(1, 3) AS g(line)
WHERE order_ref % 89 > 0 AND line <= 1 + order_ref / 5 % 3;

-- One total in 211 differs from the sum of its lines.
INSERT INTO invoice
SELECT consignment_id + 70000000, 1 + consignment_id % 12, invoice_no, 'INV-' || (11 + consignment_id % 12) || '-' || invoice_no, customer_no,
       shipped_date + CAST(2 + order_ref % 13 AS integer),
       CASE WHEN order_ref / 11 % 10 < 6 THEN 'USD' WHEN order_ref / 11 % 10 < 9 THEN 'EUR' ELSE 'GBP' END,
       (cents + CASE WHEN order_ref / 5 % 3 > 0 THEN cents / 4 ELSE 0 END + CASE WHEN order_ref / 5 % 3 > 1 THEN cents / 9 ELSE 0 END
              + CASE WHEN order_ref % 211 = 0 THEN 1000 ELSE 0 END) * 0.01
FROM (SELECT *, (consignment_id / 12 + 1) * 62089911 % 2147483647 AS invoice_no, 2000 + order_ref / 17 % 300000 AS cents FROM consignment) c
WHERE order_ref % 89 > 0;

-- Carriers forget some consignments, bill some twice, weigh some heavier and quote some references that we never had.
INSERT INTO carrier_bill
SELECT consignment_id * 2 + attempt, 'BILL-' || (consignment_id * 2 + attempt) * 1343714438 % 2147483647, carrier_code,
       CASE WHEN order_ref % 401 = 0 THEN carrier_ref + 2147483647 ELSE carrier_ref END,
       shipped_date + CAST(3 + order_ref / 3 % 20 + attempt * 6 AS integer),
       weight_kg + CASE WHEN order_ref % 23 = 0 THEN order_ref / 23 % 40 ELSE 0 END,
       (2000 + order_ref / 17 % 300000) * (60 + order_ref / 19 % 55) / 100 * 0.01
FROM consignment CROSS JOIN generate_series(0, 1) AS g(attempt)
WHERE order_ref % 53 > 0 AND (attempt = 0 OR order_ref % 157 = 0);

-- Most invoices are paid in full, some short, some in two parts and some never. Some references are missing or in lower case.
INSERT INTO bank_line
SELECT invoice_id * 2 + part, invoice_date + CAST(5 + r % 60 + part * 14 AS integer), customer_no,
       CASE WHEN r % 67 = 0 THEN NULL WHEN r % 19 = 0 THEN ' ' || lower(document_no) ELSE document_no END, currency,
       CASE WHEN part = 1 THEN 10.00 WHEN r % 29 = 0 THEN total - 10.00 WHEN r % 17 = 0 THEN total - 4.50 ELSE total END
FROM (SELECT *, (invoice_id + ${seed}) * 742938285 % 2147483647 / 3 AS r FROM invoice) i CROSS JOIN generate_series(0, 1) AS g(part)
WHERE r % 7 > 0 AND (part = 0 OR r % 29 = 0);

-- A journal for each invoice line. A few were never posted, a few are a cent out, and a few went to the suspense account.
INSERT INTO ledger_entry
SELECT line_id * 4 + leg, r * 1024 + 1, entity_id,
       CASE WHEN leg = 0 THEN 1200 WHEN r % 811 = 0 THEN 9999 WHEN charge_code = 'FREIGHT' THEN 4000 WHEN charge_code = 'FUEL' THEN 4010 ELSE 4020 END,
       'INV-' || (10 + entity_id) || '-' || invoice_no, order_ref, invoice_date + CAST(invoice_no % 3 AS integer), 1 + r / 9 % 400,
       CASE WHEN leg = 0 THEN amount WHEN r % 1009 = 0 THEN 0.01 - amount ELSE -amount END
FROM (SELECT l.*, c.order_ref, line_id * 397204094 % 2147483647 AS r FROM invoice_line l LEFT JOIN consignment c ON c.waybill = l.waybill) l
CROSS JOIN generate_series(0, 1) AS g(leg)
WHERE r % 331 > 0;

-- And one for each carrier's bill.
INSERT INTO ledger_entry
SELECT bill_id * 4 + 2 + leg, r * 1024 + 2, 1 + bill_id / 2 % 12, CASE leg WHEN 0 THEN 5000 ELSE 2100 END,
       document_no, order_ref, bill_date + CAST(r % 4 AS integer), 1 + r / 9 % 400, CASE leg WHEN 0 THEN amount ELSE -amount END
FROM (SELECT b.*, c.order_ref, bill_id * 784588716 % 2147483647 AS r
      FROM carrier_bill b LEFT JOIN consignment c ON c.carrier_code = b.carrier_code AND c.carrier_ref = b.carrier_ref) b
CROSS JOIN generate_series(0, 1) AS g(leg)
WHERE r % 283 > 0;
