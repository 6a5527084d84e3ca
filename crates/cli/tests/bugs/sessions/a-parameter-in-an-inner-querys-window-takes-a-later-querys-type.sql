-- A parameter that is first used in the window of a subquery, a WITH query or a branch of a UNION takes its type from a later
-- query of the statement. Here a timestamp becomes a date and loses its time, so the rows are wrong.
-- Promise: a result equals PostgreSQL's, which reads windows last within their own SELECT only.
-- Cause: crates/expr/src/typing/parameters.rs keeps `of_last_parts` apart until the whole statement has been bound.
-- Control: the first statement, which has the comparison outside the window, agrees.
CREATE TABLE visit (id int, at timestamp, day date);
INSERT INTO visit VALUES (1, '2024-01-03 10:00', '2024-01-03'), (2, '2024-01-04 10:00', '2024-01-04');
PREPARE plain AS SELECT count(*) FROM visit WHERE at > $1 UNION ALL SELECT count(*) FROM visit WHERE day >= $1;
EXECUTE plain('2024-01-03 12:00');
PREPARE branch AS SELECT count(*) OVER (PARTITION BY at > $1) FROM visit UNION ALL SELECT count(*) FROM visit WHERE day >= $1;
EXECUTE branch('2024-01-03 12:00');
PREPARE nested AS SELECT id, n FROM (SELECT id, day, count(*) OVER (PARTITION BY at > $1) AS n FROM visit) v WHERE day >= $1;
EXECUTE nested('2024-01-03 12:00');
PREPARE shared AS WITH v AS (SELECT id, day, count(*) OVER (PARTITION BY at > $1) AS n FROM visit) SELECT id, n FROM v WHERE day < $1;
EXECUTE shared('2024-01-03 12:00');
