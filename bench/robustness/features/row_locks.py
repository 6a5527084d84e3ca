"""Writers that hold rows of one table at the same time, while it is compacted and patched.

Each adds its number to the rows that it changes, so an update that is lost or doubled shows in the sum, and a row that
two of them replaced shows in the count. They take their rows in one order, so none may fail without a fault.
"""

import time
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .clients import Write

ROWS = 12_000
# Half of all changes go to so many rows.
HOT_ROWS = 6
TABLES = ["accounts", "keyless"]

SCHEMA = f"""
    CREATE TABLE feature_accounts (id int PRIMARY KEY, amount bigint);
    INSERT INTO feature_accounts SELECT n, 0 FROM generate_series(1, {ROWS}) n;
    CREATE TABLE feature_keyless AS TABLE feature_accounts DISTRIBUTED RANDOMLY"""
FIGURES = {table: f"sum(amount) FROM feature_{table}" for table in TABLES} | {f"{table} rows": f"count(*) FROM feature_{table}" for table in TABLES}
PROMISES = dict.fromkeys(FIGURES, "writers that lock rows lose and double no update")


def add_to_row(write: "Write", table: str, row: int, how: str) -> None:
    if how == "FOR UPDATE":
        amount = write.value(f"SELECT amount FROM {table} WHERE id = {row} FOR UPDATE")
        write.run(f"UPDATE {table} SET amount = {amount + write.number} WHERE id = {row}")
    elif how == "DELETE":
        amount = write.value(f"DELETE FROM {table} WHERE id = {row} RETURNING amount")
        write.run(f"INSERT INTO {table} VALUES ({row}, {amount + write.number})")
    elif how == "MERGE":
        write.run(f"MERGE INTO {table} USING (SELECT {row} AS n) s ON id = n WHEN MATCHED THEN UPDATE SET amount = amount + {write.number}")
    else:
        write.run(f"UPDATE {table} SET amount = amount + {write.number} WHERE id = {row}")


def change_rows(write: "Write") -> None:
    figure = write.random.choice(TABLES)
    how = write.choose("UPDATE", "MERGE", "DELETE", "FOR UPDATE")
    rows = sorted({write.random.randint(1, write.random.choice([HOT_ROWS, ROWS])) for _ in range(3)})
    write.effects[figure] = 0
    with write.transaction():
        for row in rows:
            write.run("SAVEPOINT before")
            add_to_row(write, f"feature_{figure}", row, how)
            time.sleep(write.random.uniform(0, 0.15))
            if write.random.random() < 0.2:
                write.run("ROLLBACK TO before")
            else:
                write.effects[figure] += write.number


def change_ranges(write: "Write") -> None:
    """The largest range has too many rows to lock."""
    figure = write.random.choice(TABLES)
    last = write.random.choice([2, HOT_ROWS, HOT_ROWS, 200, ROWS])
    write.effects[figure] = last * write.number
    write.commit(f"UPDATE feature_{figure} SET amount = amount + {write.number} WHERE id <= {last}")


WRITERS = {change_rows: 0.2, change_ranges: 3}
