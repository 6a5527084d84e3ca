"""Reads metadata through psqlODBC, as Tableau, Excel and Access do, and prints it."""

import sys

import psycopg
import pyodbc

info = psycopg.connect(sys.argv[1]).info
address = f"Server={info.host};Port={info.port};Database={info.dbname};Uid={info.user}"
cursor = pyodbc.connect(f"Driver={{PostgreSQL Unicode}};{address}", autocommit=True).cursor()
cursor.execute("CREATE TABLE lane (note text, origin int, destination int, name varchar(20) UNIQUE, PRIMARY KEY (destination, origin))")
cursor.execute("ALTER TABLE lane DROP note")
cursor.execute("CREATE TABLE trip (id serial PRIMARY KEY, a int, b int, miles numeric(8,1), FOREIGN KEY (b, a) REFERENCES lane)")
cursor.executemany("INSERT INTO lane VALUES (?, ?, ?)", [(1, 2, "Århus"), (2, 1, "Zug")])
print(cursor.execute("SELECT * FROM lane WHERE origin < ? ORDER BY 1", 5).fetchall())
print([row[1:] for row in cursor.tables(schema="public")])
for table in "lane", "trip":
    print([row[1:] for row in cursor.primaryKeys(table)])
    print([row[1:18] for row in cursor.columns(table)])
    print([(row.index_name, row.column_name, row.non_unique) for row in cursor.statistics(table)])
    print([row[1:4] for row in cursor.rowIdColumns(table)])
print([row[1:4] + row[5:] for row in cursor.foreignKeys(foreignTable="trip")])
print([row[1:4] + row[5:] for row in cursor.foreignKeys(table="lane")])
