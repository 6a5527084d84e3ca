-- The writer runs these inside each of its transactions, on the table that the analysts are reading.
-- They cancel out, so an answer changes only if it saw part of a transaction, or a row twice, or not at all.
-- ${first} is drawn afresh, from 1 to a tenth of the rows.
UPDATE parcel_event SET freight_charge = freight_charge + 1000 WHERE event_id BETWEEN ${first} AND ${first} + 99;
UPDATE parcel_event SET freight_charge = freight_charge - 1000 WHERE event_id BETWEEN ${first} AND ${first} + 99;
