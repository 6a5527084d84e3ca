//! INSERT, UPDATE and DELETE.
//!
//! Invariant: if several rows of FROM match a row that is updated, they would all give it the same values.

use crate::from::parenthesized;
use crate::scope::Scope;
use crate::tables::{Relation, Table};

impl Scope<'_> {
    pub fn write(&self, table: &Table) -> String {
        let dice = self.dice;
        let target = self.aliased(&table.relation, None);
        // Most of a table is left alone, or soon there would be no variety in it.
        let some = format!("{} % 5 = {}", target.columns[0].sql, dice.below(5));
        match dice.below(10) {
            0..2 => format!("DELETE FROM {}{}", target.sql, self.over(&target).filter(Some(some))),
            2..4 => {
                let (source, filter) = self.joined_to(&target, self.source(), &some);
                format!("DELETE FROM {} USING {}{filter}", target.sql, source.sql)
            }
            4..6 => {
                let scope = self.over(&target);
                format!("UPDATE {} SET {}{}", target.sql, scope.assignments(table), scope.filter(Some(some)))
            }
            6 => {
                let (source, filter) = self.joined_to(&target, self.source(), &some);
                format!(
                    "UPDATE {} SET {} FROM {}{filter}",
                    target.sql,
                    self.over(&target).assignments(table),
                    source.sql
                )
            }
            7 => self.update_from_unique_rows(table, &target),
            _ => self.insert(table),
        }
    }

    fn insert(&self, table: &Table) -> String {
        let Relation { sql: name, columns, rows } = &table.relation;
        let query = self.query(&columns.iter().map(|column| column.kind).collect::<Vec<_>>());
        let value = |position: usize| table.storable(position, &query.columns[position].sql, self);
        let values: Vec<_> = (0..columns.len()).map(value).collect();
        let order: Vec<_> = (1..=columns.len()).map(|position| position.to_string()).collect();
        let limit = format!(" ORDER BY {} LIMIT {}", order.join(", "), (rows / 5.0).ceil());
        let limit = if query.rows > rows / 2.0 { limit.as_str() } else { "" };
        format!("INSERT INTO {name} SELECT {} FROM ({}) new{limit}", values.join(", "), query.sql)
    }

    fn update_from_unique_rows(&self, table: &Table, target: &Relation) -> String {
        let query = self.query(&self.kinds());
        let order = crate::scope::list(&query.columns);
        let sql = format!("SELECT DISTINCT ON (c1) * FROM ({}) candidates ORDER BY {order}", query.sql);
        let source = self.aliased(&parenthesized(Relation { sql, ..query }), None);
        let key = format!("{} = {}", target.columns[self.dice.below(3)].sql, source.columns[0].sql);
        let scope = self.over(target).with_columns([&source.columns[..], &target.columns].concat());
        format!("UPDATE {} SET {} FROM {}{}", target.sql, scope.assignments(table), source.sql, scope.filter(Some(key)))
    }

    /// The source, and a WHERE clause that joins it to the target.
    fn joined_to(&self, target: &Relation, source: Relation, some: &str) -> (Relation, String) {
        let links = (0..8).filter_map(|_| self.link(&target.columns, &source.columns));
        let quick = links.into_iter().find(|link| link.share * target.rows * source.rows <= 10.0 * self.most_rows);
        let link = quick.map_or(format!("{} = {}", target.columns[0].sql, source.columns[0].sql), |link| link.sql);
        let scope = self.over(target).with_columns([&target.columns[..], &source.columns].concat());
        let filter = scope.filter(Some(format!("{some} AND {link}")));
        (source, filter)
    }

    /// They include distribution keys as often as any other column.
    fn assignments(&self, table: &Table) -> String {
        let columns = &table.relation.columns;
        let mut positions = self.dice.several(3, || self.dice.below(columns.len()));
        positions.sort_unstable();
        positions.dedup();
        let assignment = |&position: &usize| {
            let value = table.storable(position, &self.value(columns[position].kind), self);
            format!("{} = {value}", columns[position].sql)
        };
        positions.iter().map(assignment).collect::<Vec<_>>().join(", ")
    }
}

impl Table {
    /// Adjusts a value so that the column will probably accept it.
    fn storable(&self, position: usize, value: &str, scope: &Scope) -> String {
        let (column, ty) = (&self.relation.columns[position], self.types[position]);
        let value = match ty {
            "smallint" | "int" => format!("{value} % 30000"),
            "varchar(60)" | "text" => format!("left({value}, 60)"),
            _ => column.kind.canonical(value),
        };
        let is_required = self.definition.contains(&format!("{} {ty} NOT NULL", column.sql));
        if is_required { format!("coalesce({value}, {})", column.kind.literal(scope.dice)) } else { value }
    }
}
