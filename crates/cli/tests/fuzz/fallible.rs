//! Subqueries that would divide by zero, or have a second row, if they were computed for a row that does not ask.
//!
//! Invariant: SQL itself keeps each from failing, whatever plan PostgreSQL chooses.

use crate::kind::Kind;
use crate::scope::Scope;
use crate::tables::Column;

impl Scope<'_> {
    pub fn fallible_subquery(&self, kind: Kind) -> String {
        let dice = self.dice;
        let column = self.column(|kind| kind == Kind::Integer).filter(Column::is_named);
        let Some(column) = column.filter(|_| self.guards_subqueries) else {
            return self.scalar_subquery(kind);
        };
        let remainder = format!("({} % {})", column.sql, 2 + dice.below(3));
        let literal = kind.literal(dice);
        let quotient = Column::computed(format!("(12 / {remainder})"), Kind::Integer);
        // Every subquery in this scope is correlated through the division, if it is correlated at all.
        let guarded = Scope { outer: vec![quotient], ..self.with_columns(Vec::new()) };
        let table = self.correlated().stored_table();
        let key = dice.pick(&table.columns.iter().filter(|column| column.kind == Kind::Integer).collect::<Vec<_>>());
        let (from, key) = (&table.sql, &key.sql);
        let condition = match dice.below(8) {
            0 => return format!("CASE WHEN {remainder} <> 0 THEN {} END", guarded.scalar_subquery(kind)),
            1 => format!("coalesce(nullif({remainder} <> 0, true), {})", guarded.subquery_condition()),
            2 => format!("{remainder} = 0 OR {}", guarded.subquery_condition()),
            3 => format!("{remainder} <> 0 AND {}", guarded.subquery_condition()),
            // No row reaches these two.
            4 => format!("coalesce({remainder}, 0) > 5 AND 1 < (SELECT {key} FROM {from})"),
            5 => format!("coalesce({remainder}, 0) > 5 AND 1 < (SELECT sum(12 / ({key} % 2)) FROM {from})"),
            // No row asks for the groups of even keys.
            6 => format!("0 < (SELECT sum(12 / ({key} % 2)) FROM {from} WHERE {key} = {remainder} * 2 + 1)"),
            _ => format!("0 < (SELECT 12 / ({key} % 2) FROM {from} WHERE {key} = {remainder} * 2 + 1 LIMIT 1)"),
        };
        format!("CASE WHEN {condition} THEN {literal} END")
    }
}
