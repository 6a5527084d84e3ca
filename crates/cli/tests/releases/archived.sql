-- What scripts/make-release-archive commits after the archive's first copy, so that a restore also applies changes.
DELETE FROM books.entries WHERE id % 7 = 0 AND id > 20000;
UPDATE freight.charge SET price = price + 1 WHERE shipper <= 18;
INSERT INTO freight.shipper (name) VALUES ('shipper that came late');
ALTER TABLE counter ADD COLUMN remark text DEFAULT 'none';
INSERT INTO counter SELECT generate_series(2001, 2100);
TRUNCATE freight.sorted;
CREATE VIEW latest_view AS TABLE late_view;
REVOKE INSERT ON late FROM alice;
