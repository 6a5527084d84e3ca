-- A statement that runs out of a sequence's values uses up the last of them, but leaves currval and lastval as they were.
CREATE SEQUENCE counter MAXVALUE 3;
SELECT nextval('counter');
SELECT nextval('counter') FROM generate_series(1, 9);
SELECT last_value FROM counter;
SELECT currval('counter'), lastval();
