-- A VOLATILE function in a cursor's select list would fail on the tables as they were at DECLARE. The transaction mends them,
-- and the fetch still fails. So does a portal's.
--
-- Promise: by docs/functions.md, such a function sees what its transaction has written by each fetch.
-- Cause: the query computes its late outputs ahead on its first view, and that error ends its rows. See crates/session/src/session/late_outputs.rs.
-- Control: the first cursor, whose function does not fail on the old rows.
CREATE TABLE account AS SELECT id, 1 AS parts FROM generate_series(1, 4) id;
CREATE FUNCTION share_of(wanted int) RETURNS int LANGUAGE sql AS 'SELECT 100 / parts FROM account WHERE id = wanted';
BEGIN;
DECLARE control CURSOR FOR SELECT id, share_of(id) FROM account ORDER BY id;
UPDATE account SET parts = 5;
FETCH ALL control;
UPDATE account SET parts = 0 WHERE id = 3;
DECLARE mended CURSOR FOR SELECT id, share_of(id) FROM account ORDER BY id;
UPDATE account SET parts = 5;
FETCH ALL mended;
ROLLBACK;
