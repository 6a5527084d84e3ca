-- A query that sorts or groups has tested all its rows by the first fetch, so its WHERE cannot miss a later write.
CREATE TABLE account AS SELECT generate_series(1, 4) AS id;
CREATE TABLE entry AS SELECT id AS account, 10 * id AS amount FROM account;
CREATE FUNCTION balance(wanted int) RETURNS bigint LANGUAGE sql AS 'SELECT sum(amount) FROM entry WHERE account = wanted';
CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT sum(amount) FROM entry' INTO n; RETURN n; END $$;
CREATE FUNCTION owing(lowest int) RETURNS int STABLE LANGUAGE sql AS 'SELECT id FROM account WHERE balance(id) > lowest ORDER BY id LIMIT 1';
CREATE PROCEDURE charge(query text, INOUT ids int[] DEFAULT '{}') LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
    FOR r IN EXECUTE query LOOP
        ids := ids || r.id;
        UPDATE entry SET amount = amount + 7;
    END LOOP;
END $$;
CALL charge('SELECT id FROM account WHERE balance(id) < 35 ORDER BY id');
CALL charge('SELECT id FROM account WHERE total() < 190 ORDER BY id DESC');
CALL charge('SELECT count(*)::int AS id FROM account WHERE balance(id) > 0 GROUP BY account.id % 2');
CALL charge('SELECT id FROM (SELECT id, balance(id) FROM account) s ORDER BY balance');

-- These calls still come later.
-- expect: 0A000
CALL charge('SELECT id, total() FROM account WHERE total() > 0 ORDER BY id');
-- expect: 0A000
CALL charge('SELECT * FROM (SELECT id FROM account ORDER BY id) s WHERE balance(id) > 0');
-- expect: 0A000
CALL charge('SELECT (SELECT b.id FROM account b WHERE balance(b.id) > a.id ORDER BY 1 LIMIT 1) FROM account a');
-- expect: 0A000
CALL charge('SELECT owing(id) AS id FROM account');
-- expect: 0A000
CALL charge('SELECT 0 AS id UNION ALL (SELECT id FROM account WHERE balance(id) > 0 ORDER BY id)');
TABLE entry;

-- The first fetch must not follow a write.
BEGIN;
DECLARE sorted CURSOR FOR SELECT id FROM account WHERE balance(id) > 0 ORDER BY id;
DELETE FROM entry;
-- expect: 0A000
FETCH sorted;
ROLLBACK;
