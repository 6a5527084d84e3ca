-- PostgreSQL takes a vertical tab for white space around a number, a boolean or a date. Ledgerline refuses the value.
-- Cause: the readers in crates/expr/src trim by Rust's notion of ASCII white space, which leaves it out.
CREATE TABLE t (id int, pad text) DISTRIBUTED BY (id);
INSERT INTO t VALUES (1, chr(11)), (2, ' ' || chr(11) || chr(12)), (3, ''), (4, chr(9) || chr(10) || chr(13));
SELECT id, (pad || '12' || pad)::smallint, (pad || '-12' || pad)::int, (pad || '+12' || pad)::bigint, (pad || '12' || pad)::oid FROM t;
SELECT id, (pad || '1.5' || pad)::real, (pad || '1.5' || pad)::float8, (pad || '1.5' || pad)::numeric, (pad || '1.5' || pad)::numeric(4, 2) FROM t;
SELECT id, (pad || 'on' || pad)::boolean, (pad || '2025-03-01' || pad)::date, (pad || '-' || pad || '1 day' || pad)::interval FROM t;
SELECT E'\x0b'::int;
SELECT E'1\x0b2'::int;
SELECT E'\x0e1'::int;
SELECT E'\x0b'::boolean;
SELECT E'\x0b1'::json;
