-- A statement that is wrong in two ways gets the error that PostgreSQL finds first.
CREATE TABLE shelf (a int, b int);
ALTER TABLE shelf RENAME missing TO b;
ALTER TABLE shelf RENAME missing TO xmin;
ALTER TABLE shelf RENAME a TO b;
ALTER TABLE shelf RENAME a TO xmin;
CREATE TABLE averaged (id int DEFAULT avg(id));
CREATE TABLE averaged (id int DEFAULT avg(missing));
CREATE TABLE averaged (id int DEFAULT avg(1));
