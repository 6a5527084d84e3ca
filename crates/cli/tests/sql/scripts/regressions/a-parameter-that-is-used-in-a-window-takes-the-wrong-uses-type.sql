-- A cut-off of 18:30 becomes a date if a window also compares it with one, and the rows of that day are then left out.
-- Promise: an untyped parameter takes its type from its first use, in PostgreSQL's order.
-- Cause: with `is_in_postgres_order`, windows are still bound within the select list (query/select.rs), where PostgreSQL reads them last.
-- It also reads FILTER before an aggregate's ORDER BY, and the subquery of IN or ANY before its left side.
-- Control: the first statement, whose window has no parameter.
CREATE TABLE halt (id int, at timestamp, day date);
INSERT INTO halt VALUES (1, '2024-01-31 09:00', '2024-01-31'), (2, '2024-01-31 20:00', '2024-01-31');

PREPARE no_second_use AS SELECT id, count(*) OVER w, at <= $1 FROM halt WINDOW w AS (PARTITION BY day);
EXECUTE no_second_use ('2024-01-31 18:30');
PREPARE named_window AS SELECT id, count(*) OVER w, at <= $1 FROM halt WINDOW w AS (PARTITION BY day <= $1);
EXECUTE named_window ('2024-01-31 18:30');
PREPARE window_and_where AS SELECT id, count(*) OVER (PARTITION BY day <= $1) FROM halt WHERE at <= $1;
EXECUTE window_and_where ('2024-01-31 18:30');
PREPARE filter_and_order AS SELECT array_agg(id ORDER BY day <= $1, id) FILTER (WHERE at <= $1) FROM halt;
EXECUTE filter_and_order ('2024-01-31 18:30');
PREPARE subquery_and_left_side AS SELECT id, (day <= $1) IN (SELECT at <= $1 FROM halt) FROM halt;
EXECUTE subquery_and_left_side ('2024-01-31 18:30');
