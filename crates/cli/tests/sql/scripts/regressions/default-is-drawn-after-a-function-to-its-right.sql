-- A PL/pgSQL call in VALUES is made before the default of an earlier column, so its `currval` is that of the row before.
-- Cause: crates/sql/src/routine/earlier_effects.rs sees only the calls that the statement spells out.
CREATE TABLE t (id serial, same bigint);
CREATE FUNCTION drawn() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN currval('t_id_seq'); END $$;
INSERT INTO t (same) VALUES (0);
INSERT INTO t (same) VALUES (drawn()) RETURNING id = same;
