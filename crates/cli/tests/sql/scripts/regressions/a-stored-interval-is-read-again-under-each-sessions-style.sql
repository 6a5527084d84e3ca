-- An interval literal in a generated column, a default, a view, a CHECK, an index's condition or a policy means something else to a
-- session with IntervalStyle = sql_standard, where a leading minus covers every field. `interval '-1 day 2 hours'` is -22 hours when the
-- table is made, and -26 hours when that session writes. So equal inputs get different generated values, and the view gives another answer.
-- PostgreSQL reads a literal once, when the definition is made.
CREATE TABLE sailing (
    id int,
    departs timestamp,
    cut_off timestamp GENERATED ALWAYS AS (departs + interval '-1 day 2 hours') STORED,
    notice interval DEFAULT '-1 day 2 hours'
);
CREATE VIEW reminder AS SELECT id, departs + interval '-1 day 2 hours' AS at FROM sailing;

-- The control.
INSERT INTO sailing (id, departs) VALUES (1, '2027-01-10 12:00');
SELECT * FROM reminder;

SET IntervalStyle = sql_standard;
INSERT INTO sailing (id, departs) VALUES (2, '2027-01-10 12:00');
SELECT * FROM reminder;
RESET IntervalStyle;
SELECT * FROM sailing;
