-- A CASE over two columns makes most of the keys NULL.
-- class: medium
-- weight: 1
SELECT count(*), count(c.waybill), sum(c.weight_kg), max(e.document_no)
FROM ledger_entry e
LEFT JOIN consignment c ON c.order_ref = CASE WHEN e.account_no = 4000 THEN e.order_ref END;
