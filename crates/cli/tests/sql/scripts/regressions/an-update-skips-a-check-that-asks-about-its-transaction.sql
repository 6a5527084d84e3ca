-- An UPDATE of another column passes a CHECK that has become false, since the check calls txid_current().
-- Cause: the call is bound as a constant, so row_checks in crates/sql/src/write/store.rs took the check for plain arithmetic.
CREATE TABLE stamped (id int PRIMARY KEY, stamp numeric CHECK (stamp * 1 >= txid_current()), note text);
INSERT INTO stamped VALUES (1, txid_current(), 'a');
UPDATE stamped SET note = 'b';
INSERT INTO stamped (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET note = 'c';
MERGE INTO stamped USING (VALUES (1)) s (id) ON stamped.id = s.id WHEN MATCHED THEN UPDATE SET note = 'd';
SELECT note FROM stamped;
