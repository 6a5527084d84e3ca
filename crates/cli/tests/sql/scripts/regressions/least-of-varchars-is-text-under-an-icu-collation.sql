-- Under an ICU collation, LEAST and GREATEST of `varchar` values are described as `text`. PostgreSQL says `varchar`, as Ledgerline does under any other collation. The values are right.
CREATE TABLE town (a varchar(20), b varchar(20), x varchar(20) COLLATE "en-x-icu", y varchar(20) COLLATE "en-x-icu");
INSERT INTO town VALUES ('apple', 'Berry', 'apple', 'Berry');
SELECT least(a, b), greatest(a, b) FROM town;
SELECT least(x, y), greatest(x, y) FROM town;
