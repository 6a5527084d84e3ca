# CREATE TABLE LIKE an external table failed

The search for a partitioned model used the look-up that refuses external tables. It now uses `any_table`. Test: the reproduction. It cost nothing.
