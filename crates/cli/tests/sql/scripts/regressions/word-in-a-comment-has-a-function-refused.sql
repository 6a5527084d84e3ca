-- A PL/pgSQL function that only computes is refused with 0A000 in a correlated subquery that chooses a replicated table's rows to change,
-- if a comment or string in its body has a word such as `update`.
-- Cause: `may_draw` (crates/sql/src/routine/interpreted.rs) searches the body's words, and not its statements.
CREATE TABLE r (id int, v int) DISTRIBUTED REPLICATED;
INSERT INTO r VALUES (1, 1), (2, 2);
CREATE TABLE t AS SELECT id FROM generate_series(1, 3) id;
CREATE FUNCTION doubled(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN /* update yearly */ RETURN n * 2; END $$;
UPDATE r SET v = 0 WHERE EXISTS (SELECT FROM t WHERE t.id = r.id AND doubled(t.id) > 2);
