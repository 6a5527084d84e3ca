-- Both columns of a key cascade from one table, and three foreign keys to it share columns. One UPDATE gives each parent another's old
-- number. A shared column is renumbered twice, without an error.
--
-- Promise: foreign keys and their actions mean what they do in PostgreSQL.
-- Cause: the key changes in two writes. The rows of an earlier cascade were known by its whole new key, which a later
-- cascade had changed again.
-- Control: PostgreSQL.
-- Such a statement is now refused, and keeps nothing.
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
-- expect: 0A000
UPDATE port SET id = id - 1;
SELECT * FROM tour;

-- A row gets a key's second column from another foreign key, before the cascade of that key's first column comes.
CREATE TABLE detour (
    origin int, stop int, destination int,
    FOREIGN KEY (destination, stop) REFERENCES lane ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
    FOREIGN KEY (stop, destination) REFERENCES lane ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
    FOREIGN KEY (origin, stop) REFERENCES lane ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED
);
INSERT INTO detour VALUES (1, 1, 2);
-- expect: 0A000
UPDATE port SET id = id - 1;
SELECT * FROM detour;
