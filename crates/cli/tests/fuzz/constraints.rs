//! CHECK constraints that some writes break, and keys that Ledgerline must refuse.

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

/// Equal documents may be written differently, so a `jsonb` cannot say where the rows of a key or a partition lie.
pub fn refused_keys(table: &Table) -> Vec<String> {
    let name = &table.relation.sql;
    let columns = &table.relation.columns;
    let Some(Column { sql: json, .. }) = columns.iter().find(|column| column.kind == Kind::Jsonb) else {
        return Vec::new();
    };
    let value = Kind::Jsonb.of_number("3");
    let mut statements = vec![
        format!("CREATE TABLE refused (LIKE {name}, UNIQUE (id, {json})) DISTRIBUTED BY ({json})"),
        format!(
            "CREATE TABLE refused (LIKE {name}) PARTITION BY LIST ({json}) (VALUES ({value}), DEFAULT PARTITION rest)"
        ),
        format!("CREATE TABLE refused (LIKE {name}) PARTITION BY RANGE ({json})"),
    ];
    let all = crate::scope::list(columns);
    let distribute = format!("ALTER TABLE {name} SET DISTRIBUTED BY ({json})");
    if !table.key.is_empty() {
        statements.push(distribute);
    } else if table.distribution.split(['(', ')', ',', ' ']).any(|word| word == json) {
        statements.push(format!("ALTER TABLE {name} ADD UNIQUE ({all})"));
        statements.push(format!("CREATE UNIQUE INDEX ON {name} ({all})"));
    }
    statements
}
