-- SQLAlchemy on asyncpg writes `amount > $1::NUMERIC(10, 2)`, with one parameter for each use of the expression. A query that
-- groups by it gives 42803, and DISTINCT that sorts by it 42P10. Release 0.3.0 answered the last two of these statements.
-- Promise: a result equals PostgreSQL's, and SQLAlchemy and asyncpg work.
-- Cause: `coerce` in crates/expr/src/typing/coercion.rs makes the first use a parameter of the sized type, but notes the type without
-- its size. So each later use is a cast of that, and no longer the same expression.
-- Control: the first statement, whose cast has no size, agrees.
CREATE TABLE sale (id int, amount numeric(10, 2), lane varchar(9));
INSERT INTO sale VALUES (1, 50, 'north'), (2, 150, NULL), (3, 250, NULL);
PREPARE unsized AS SELECT amount > $1::numeric, count(*) FROM sale GROUP BY amount > $1::numeric;
EXECUTE unsized (100);
PREPARE by_size AS SELECT amount > $1::numeric(10, 2), count(*) FROM sale GROUP BY amount > $1::numeric(10, 2);
EXECUTE by_size (100);
PREPARE lanes AS SELECT DISTINCT coalesce(lane, $1::varchar(9)) FROM sale ORDER BY coalesce(lane, $1::varchar(9));
EXECUTE lanes ('other');
PREPARE firsts AS SELECT DISTINCT ON (amount > $1::numeric(10, 2)) id FROM sale ORDER BY amount > $1::numeric(10, 2), id;
EXECUTE firsts (100);
PREPARE counts AS SELECT count(*) FROM sale GROUP BY amount > $1::numeric(10, 2) ORDER BY amount > $1::numeric(10, 2);
EXECUTE counts (100);
