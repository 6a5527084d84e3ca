"""A partition's own check may have the name of one of its table's. Once detached it has both, and its dump restores neither it nor its rows.

Cause: DETACH and EXCHANGE copied the inherited checks without looking at their names.
"""

import _dump

_dump.compare(
    """CREATE TABLE scan (id int, day int, weight int) PARTITION BY LIST (day);
    CREATE TABLE first PARTITION OF scan (CONSTRAINT positive CHECK (weight > 0)) FOR VALUES IN (1);
    CREATE TABLE second PARTITION OF scan (CONSTRAINT positive CHECK (weight > 0)) FOR VALUES IN (2);
    INSERT INTO scan VALUES (1, 1, 1), (2, 2, 2);
    ALTER TABLE scan ADD CONSTRAINT positive CHECK (id > 0);
    ALTER TABLE scan ADD UNIQUE (id, day), ADD CONSTRAINT first_idx1 CHECK (day > 0);
    ALTER TABLE scan DETACH PARTITION first;
    CREATE TABLE staging (LIKE scan);
    ALTER TABLE scan EXCHANGE PARTITION FOR (2) WITH TABLE staging""",
    "TABLE first",
    "TABLE staging",
    "INSERT INTO first VALUES (0, 1, 1)",
    "INSERT INTO first VALUES (1, 1, 0)",
)
