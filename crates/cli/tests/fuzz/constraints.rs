//! Checks, keys and foreign keys that some writes break, and partition keys that Ledgerline must refuse.

use crate::dice::Dice;
use crate::kind::Kind;
use crate::scope::Scope;
use crate::tables::{Column, Table};

/// Statements that give a table a CHECK, and the condition on `id` under which it applies. That holds for few rows, so
/// that most writes succeed.
pub fn check(table: &Table, dice: &Dice) -> (String, String) {
    let name = &table.relation.sql;
    // A CHECK that read the time zone could fail later for a row that had passed it.
    let typed = table.relation.columns.iter().zip(&table.types);
    let columns = typed.filter(|(_, ty)| **ty != "timestamptz").map(|(column, _)| column.clone()).collect();
    let scope = Scope::new(dice, Vec::new(), 1.0).without_subqueries().with_columns(columns);
    let first = dice.below(12);
    let rows = format!("id BETWEEN {first} AND {}", first + dice.below(8));
    let condition = format!("CASE WHEN {rows} THEN {} END", scope.condition());
    let add = format!("ALTER TABLE {name} ADD CHECK ({condition})");
    let sql = match dice.below(5) {
        0..3 => format!("DELETE FROM {name} WHERE NOT {condition}; {add}"),
        3 => format!("{add} NOT VALID"),
        _ => add,
    };
    (sql, rows)
}

/// Equal documents may be written differently, so a `jsonb` cannot say where the rows of a partition lie.
pub fn refused_keys(table: &Table) -> Vec<String> {
    let name = &table.relation.sql;
    let columns = &table.relation.columns;
    let Some(Column { sql: json, .. }) = columns.iter().find(|column| column.kind == Kind::Jsonb) else {
        return Vec::new();
    };
    let value = Kind::Jsonb.of_number("3");
    vec![
        format!(
            "CREATE TABLE refused (LIKE {name}) PARTITION BY LIST ({json}) (VALUES ({value}), DEFAULT PARTITION rest)"
        ),
        format!("CREATE TABLE refused (LIKE {name}) PARTITION BY RANGE ({json})"),
    ]
}

/// So many tables refer to each other, named `related_0` and so on.
pub const RELATED_TABLES: usize = 4;
/// Their values are below this, so that they often meet.
const VALUES: usize = 16;

/// The definition of one such table, and its DISTRIBUTED clause. The first refers to itself, and each other to one earlier
/// table. With two paths to a row, PostgreSQL's answer would depend on the order of its triggers.
pub fn related_table(number: usize, dice: &Dice) -> (String, String) {
    let action = || dice.pick(&["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"]);
    let parent = format!("related_{} ({})", dice.below(number.max(1)), dice.pick(&["id", "code"]));
    let timing = dice.pick(&["", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"]);
    let foreign = format!("REFERENCES {parent} ON DELETE {} ON UPDATE {} {timing}", action(), action());
    let columns = format!("id int PRIMARY KEY, code bigint UNIQUE, parent int DEFAULT 1 {foreign}");
    let distribution = dice.pick(&["BY (id)", "BY (code)", "BY (parent)", "RANDOMLY", "REPLICATED"]);
    (format!("CREATE TABLE related_{number} ({columns})"), format!("DISTRIBUTED {distribution}"))
}

/// A transaction of writes to those tables.
pub fn related_writes(dice: &Dice) -> String {
    let mut statements = dice.several(2, || related_write(dice));
    if dice.chance(30) {
        statements.insert(0, format!("SET CONSTRAINTS ALL {}", dice.pick(&["DEFERRED", "IMMEDIATE"])));
    }
    statements.join("; ")
}

/// None takes a key that another of its rows gives up, which PostgreSQL allows only in some orders of the rows.
fn related_write(dice: &Dice) -> String {
    let table = format!("related_{}", dice.below(RELATED_TABLES));
    let value = || dice.below(VALUES);
    let nullable = || if dice.chance(20) { "NULL::int".to_owned() } else { value().to_string() };
    let key = dice.pick(&["id", "code"]);
    let row = format!("({}, {}, {})", value(), nullable(), nullable());
    let some = format!("id % 7 = {}", dice.below(7));
    match dice.below(9) {
        0 => format!("INSERT INTO {table} VALUES {row}"),
        1 => format!("INSERT INTO {table} VALUES {row} ON CONFLICT ({key}) DO UPDATE SET parent = excluded.parent"),
        2 => format!(
            "INSERT INTO {table} SELECT i, i, NULL FROM generate_series(0, {}) i ON CONFLICT DO NOTHING",
            value()
        ),
        3 => format!("UPDATE {table} SET parent = {} WHERE {some}", nullable()),
        4 => format!("UPDATE {table} SET {key} = {} WHERE id = {}", value(), value()),
        5 => format!("UPDATE {table} SET {key} = -{key} WHERE {key} > 0 AND {some}"),
        6 => format!(
            "MERGE INTO {table} USING (VALUES {row}) s (a, b, c) ON id = a \
             WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (a, b, c)"
        ),
        _ => format!("DELETE FROM {table} WHERE {some}"),
    }
}
