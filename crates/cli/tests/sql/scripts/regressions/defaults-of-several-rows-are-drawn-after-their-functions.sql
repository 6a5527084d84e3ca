-- In VALUES of several rows, every PL/pgSQL call is made before any row's default, so all of them see the same `currval`.
-- Cause: `in_column_order` in crates/sql/src/write/insert.rs orders the calls of only a single row.
CREATE TABLE t (id serial, previous bigint);
CREATE FUNCTION drawn() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN currval('t_id_seq'); END $$;
INSERT INTO t (previous) VALUES (0);
INSERT INTO t (previous) VALUES (drawn()), (drawn()) RETURNING id, previous;
