-- What a transaction drew under an identity column's new options outlived their rollback, so values were given twice.
CREATE TABLE ticket (id int GENERATED ALWAYS AS IDENTITY, note text);
INSERT INTO ticket (note) VALUES ('a'), ('b'), ('c'), ('d');
BEGIN;
ALTER TABLE ticket ALTER id SET INCREMENT BY -1;
INSERT INTO ticket (note) VALUES ('e'), ('f') RETURNING id;
ROLLBACK;
INSERT INTO ticket (note) VALUES ('g') RETURNING id;

CREATE TABLE seat (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 4), note text);
INSERT INTO seat (note) VALUES ('a'), ('b'), ('c');
BEGIN;
ALTER TABLE seat ALTER id SET CYCLE;
INSERT INTO seat (note) VALUES ('d'), ('e') RETURNING id;
ROLLBACK;
INSERT INTO seat (note) VALUES ('f') RETURNING id;

-- One that commits goes on from the old count.
ALTER TABLE ticket ALTER id SET INCREMENT BY 10 SET START WITH 3, ALTER note SET NOT NULL;
INSERT INTO ticket (note) VALUES ('h') RETURNING id;
