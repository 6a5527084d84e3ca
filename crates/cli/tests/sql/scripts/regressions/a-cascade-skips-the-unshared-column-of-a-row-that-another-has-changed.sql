-- Two cascading foreign keys share a column. The first changes it, and the second has only its other column to change. The UPDATE
-- fails with 23503.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: for changes of one write, `join_to_changes` leaves the row out even if the second change keeps the shared column.
-- Control: PostgreSQL.
-- Such a statement is now refused, and keeps nothing.
CREATE TABLE lane (origin int, destination int, PRIMARY KEY (origin, destination));
CREATE TABLE tour (
    origin int, stop int, destination int,
    FOREIGN KEY (stop, destination) REFERENCES lane ON UPDATE CASCADE,
    FOREIGN KEY (origin, stop) REFERENCES lane ON UPDATE CASCADE
);
INSERT INTO lane VALUES (2, 1), (2, 2);
INSERT INTO tour VALUES (2, 2, 1);
-- expect: 0A000
UPDATE lane SET origin = 1;
SELECT * FROM tour;
