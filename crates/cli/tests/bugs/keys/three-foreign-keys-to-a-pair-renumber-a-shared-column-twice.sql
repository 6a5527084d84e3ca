-- Both columns of a key cascade from one table, and three foreign keys to it share columns. One UPDATE gives each parent another's old
-- number. A shared column is renumbered twice, without an error.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: the key changes in two writes. `join_to_changes` knows the rows of an earlier cascade by its whole new key, which a later
-- cascade has changed again, and `Agenda::cascades` keeps only each foreign key's last.
-- Control: PostgreSQL.
CREATE TABLE port (id int PRIMARY KEY);
CREATE TABLE lane (
    origin int REFERENCES port ON UPDATE CASCADE, destination int REFERENCES port ON UPDATE CASCADE, PRIMARY KEY (origin, destination)
);
CREATE TABLE tour (
    name text, origin int, stop int, destination int,
    FOREIGN KEY (stop, destination) REFERENCES lane ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
    FOREIGN KEY (origin, stop) REFERENCES lane ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
    FOREIGN KEY (origin, destination) REFERENCES lane ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED
);
INSERT INTO port VALUES (1), (2), (3);
INSERT INTO lane SELECT a.id, b.id FROM port a, port b ORDER BY 1, 2;
INSERT INTO tour VALUES ('round', 1, 3, 1);
UPDATE port SET id = id - 1;
SELECT * FROM tour;
