"""A dump forgets the column names of a view of VALUES, and those that ALTER gave to a materialized view's columns.

Views that read them are not restored, and if names were traded, a query reads the other column.
Cause: pg_dump writes no list of columns, and the printed query had only the labels that it was stored with.
"""

import _dump

_dump.compare(
    """CREATE VIEW hub (code, city) AS VALUES ('ham', 'Hamburg'), ('rtm', 'Rotterdam') ORDER BY 1 DESC LIMIT 1;
    CREATE VIEW city AS SELECT city FROM hub;
    CREATE VIEW traded (column2, column1) AS VALUES (1, 2) UNION ALL SELECT 3, 4;
    CREATE MATERIALIZED VIEW rate ("Per kg") AS WITH base AS (SELECT 5 AS n) VALUES ((SELECT n FROM base), 7);
    CREATE TABLE trip (origin text, destination text);
    INSERT INTO trip VALUES ('ham', 'rtm');
    CREATE MATERIALIZED VIEW back AS WITH all_trips AS (TABLE trip)
        (SELECT origin, (SELECT destination AS inner_name) AS destination FROM all_trips ORDER BY origin) UNION ALL SELECT 'x', 'y';
    ALTER MATERIALIZED VIEW back RENAME origin TO spare;
    ALTER MATERIALIZED VIEW back RENAME destination TO origin;
    ALTER MATERIALIZED VIEW back RENAME spare TO destination""",
    "SELECT code, city FROM hub",
    "TABLE city",
    "SELECT column1 FROM traded ORDER BY 1",
    'SELECT "Per kg", column2 FROM rate',
    "SELECT origin FROM back ORDER BY 1",
    "SELECT pg_get_viewdef(name) FROM unnest(ARRAY['hub', 'traded', 'rate', 'back']) name ORDER BY name",
)
