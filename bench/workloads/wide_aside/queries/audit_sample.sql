-- An auditor's page, far down the list of declared values.
-- order: total
-- class: medium
-- weight: 3
-- $page: 0..20
SELECT * FROM parcel_event WHERE currency <> 'GBP' ORDER BY declared_value DESC, event_id LIMIT 20 OFFSET 15000 + ${page} * 500;
