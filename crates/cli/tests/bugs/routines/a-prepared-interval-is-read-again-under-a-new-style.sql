-- An interval in a prepared statement changes its value when IntervalStyle changes.
-- Promise: a result equals PostgreSQL's.
-- Cause: only dates and times were read as of PREPARE.
-- This needs a server of its own, since PostgreSQL too reads the literal again after another session's DDL.
PREPARE span AS SELECT extract(epoch FROM interval '-1 2:03:04'), extract(epoch FROM ('{-1 2:03:04}'::interval[])[1]);
SET intervalstyle = sql_standard;
EXECUTE span;
PREPARE standard_span AS SELECT extract(epoch FROM interval '-1 2:03:04'), extract(epoch FROM interval '-1 2:03:04' day to second);
RESET intervalstyle;
EXECUTE standard_span;
