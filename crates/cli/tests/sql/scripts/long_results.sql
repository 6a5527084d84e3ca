-- A function in FROM may return more rows than fit in memory. They keep their order and their types.
CREATE TABLE entry AS SELECT i AS id, 'account ' || i % 7 AS account, (i / 4.0)::numeric(12,2) AS amount, ARRAY[i] AS tags FROM generate_series(1, 9000) i;
CREATE FUNCTION entries(most int) RETURNS SETOF entry LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN QUERY SELECT * FROM entry WHERE id <= most ORDER BY id DESC; END $$;
CREATE FUNCTION mixed() RETURNS TABLE (id int, amount numeric, label text) LANGUAGE plpgsql AS $$
BEGIN
    id := -1; amount := 0.5; RETURN NEXT;
    RETURN QUERY SELECT e.id, e.amount, e.account FROM entry e ORDER BY 1;
    id := -2; RETURN NEXT;
    RETURN QUERY SELECT 0, 1.250, NULL::text;
END $$;
CREATE FUNCTION counted(most int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..most LOOP RETURN NEXT i; END LOOP; END $$;
CREATE FUNCTION guarded() RETURNS SETOF bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM entries(5000); SELECT id FROM entries(6000)';
SELECT count(*), sum(amount), max(account), max(tags) FROM entries(9000);
SELECT * FROM entries(9000) LIMIT 3;
SELECT * FROM mixed() WITH ORDINALITY WHERE ordinality IN (1, 2, 9001, 9002, 9003);
SELECT * FROM mixed() OFFSET 9000;
SELECT sum(n), (array_agg(n))[4097] FROM counted(4200) n;
SELECT account, count(*) FROM entries(5000) a JOIN entry USING (id, account) JOIN entries(8000) b USING (id, account) GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM entry WHERE id IN (SELECT id FROM entries(5000)) AND id NOT IN (SELECT id FROM entries(4500));
SELECT count(*), min(g) FROM guarded() g;
SELECT count(*) FROM (SELECT counted(4100) FROM counted(4100) n WHERE n = 1) q;
CREATE TABLE kept (LIKE entry) DISTRIBUTED REPLICATED;
INSERT INTO kept SELECT * FROM entries(7000);
DELETE FROM kept USING entries(5000) e WHERE kept.id = e.id;
SELECT count(*), sum(amount) FROM kept;
BEGIN;
DECLARE reader CURSOR FOR SELECT id FROM entries(9000);
FETCH 2 FROM reader;
SELECT count(*) FROM entries(4100);
FETCH 2 FROM reader;
COMMIT;
