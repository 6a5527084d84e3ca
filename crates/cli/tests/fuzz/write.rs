//! INSERT, UPDATE, DELETE, MERGE, ON CONFLICT and writes inside WITH.
//!
//! Invariant: the outcome does not depend on the order in which rows are taken. If several rows of FROM match a row that
//! is updated, they would all give it the same values. No key is updated, since PostgreSQL checks it row by row.

use crate::from::parenthesized;
use crate::scope::Scope;
use crate::tables::{Column, Relation, Table};

impl Scope<'_> {
    pub fn write(&self, table: &Table) -> String {
        let dice = self.dice;
        let target = self.aliased(&table.relation, None);
        // Most of a table is left alone, or soon there would be no variety in it.
        let some = format!("{} % 5 = {}", target.columns[0].sql, dice.below(5));
        match dice.below(17) {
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
            8..10 => self.insert(table),
            10..13 => self.merge(table, &target),
            13 => {
                let deleted = format!("DELETE FROM {}{}", target.sql, self.over(&target).filter(Some(some)));
                let moved = self.aliased(&Relation { sql: "gone".to_owned(), ..table.relation.clone() }, None);
                let kept = self.over(&moved).filter(None);
                format!(
                    "WITH gone AS ({deleted} RETURNING *) INSERT INTO {} SELECT {} FROM {}{kept}",
                    table.relation.sql,
                    crate::scope::list(&moved.columns[..table.writable().len()]),
                    moved.sql
                )
            }
            _ if table.key.is_empty() => self.merge(table, &target),
            _ => self.upsert(table),
        }
    }

    /// The source has one row for each value that it is joined by, and a new row's `id` is that value or is unused.
    fn merge(&self, table: &Table, target: &Relation) -> String {
        let dice = self.dice;
        let source = self.unique_rows();
        let both = self.over(target).with_columns([&source.columns[..], &target.columns].concat());
        let only_source = self.over(&source);
        let mut clauses = Vec::new();
        for (scope, is_matched) in [(&both, true), (&only_source, false)] {
            let count = dice.below(3) + usize::from(!is_matched && clauses.is_empty());
            for position in 0..count {
                let action = match dice.below(6) {
                    0 => "DO NOTHING".to_owned(),
                    1 if is_matched => "DELETE".to_owned(),
                    _ if is_matched => format!("UPDATE SET {}", scope.assignments(table)),
                    _ => {
                        let value =
                            |(at, column): (usize, &Column)| table.storable(at, &scope.value(column.kind), scope);
                        let mut values: Vec<_> = table.writable().iter().enumerate().map(value).collect();
                        values[0] = table.storable(0, &source.columns[0].sql, scope);
                        format!("INSERT VALUES ({})", values.join(", "))
                    }
                };
                // Most of a table is left alone.
                let needs_condition = position + 1 < count || action == "DELETE";
                let some = needs_condition.then(|| format!("{} % 3 = {}", source.columns[0].sql, dice.below(3)));
                let condition = scope.filter(some).replacen(" WHERE ", " AND ", 1);
                let is_last = condition.is_empty();
                clauses.push(format!("WHEN {}MATCHED{condition} THEN {action}", if is_matched { "" } else { "NOT " }));
                if is_last {
                    break;
                }
            }
        }
        let on = format!("{} = {}", target.columns[dice.pick(&[0, 0, 1, 2])].sql, source.columns[0].sql);
        format!("MERGE INTO {} USING {} ON {on} {}", target.sql, source.sql, clauses.join(" "))
    }

    /// Proposes some of the table's own keys, perhaps shifted. The rows are in a total order, since the first of a key wins.
    fn upsert(&self, table: &Table) -> String {
        let dice = self.dice;
        let Relation { sql: name, columns, .. } = &table.relation;
        let stored = self.aliased(&table.relation, None);
        let scope = self.over(&stored);
        let value = |(at, column): (usize, &Column)| match at {
            0 => format!("{} {}", column.sql, dice.pick(&["+ 0", "+ 0", "+ 7", "/ 2"])),
            _ if table.key.contains(&at) => column.sql.clone(),
            _ => table.storable(at, &scope.value(column.kind), &scope),
        };
        let values: Vec<_> = stored.columns[..table.writable().len()].iter().enumerate().map(value).collect();
        let order: Vec<_> = (1..=values.len()).map(|position| position.to_string()).collect();
        let filter = scope.filter(Some(format!("{} % 5 < 2", stored.columns[0].sql)));
        let rows = format!("SELECT {} FROM {}{filter} ORDER BY {}", values.join(", "), stored.sql, order.join(", "));
        let key: Vec<_> = table.key.iter().map(|at| columns[*at].sql.as_str()).collect();
        let action = if dice.chance(35) {
            "NOTHING".to_owned()
        } else {
            let of = |row: &str, column: &Column| Column { sql: format!("{row}.{}", column.sql), ..column.clone() };
            let visible = columns.iter().flat_map(|column| [of("old", column), of("excluded", column)]).collect();
            let scope = scope.with_columns(visible);
            format!("UPDATE SET {}{}", scope.assignments(table), scope.filter(None))
        };
        format!("INSERT INTO {name} AS old {rows} ON CONFLICT ({}) DO {action}", key.join(", "))
    }

    /// A query whose first column is an integer that no two rows share.
    fn unique_rows(&self) -> Relation {
        let query = self.query(&self.kinds());
        let order = crate::scope::list(&query.columns);
        let sql = format!("SELECT DISTINCT ON (c1) * FROM ({}) candidates ORDER BY {order}", query.sql);
        self.aliased(&parenthesized(Relation { sql, ..query }), None)
    }

    fn insert(&self, table: &Table) -> String {
        let Relation { sql: name, rows, .. } = &table.relation;
        let columns = table.writable();
        let query = self.query(&columns.iter().map(|column| column.kind).collect::<Vec<_>>());
        let value = |position: usize| table.storable(position, &query.columns[position].sql, self);
        let values: Vec<_> = (0..columns.len()).map(value).collect();
        let order: Vec<_> = (1..=columns.len()).map(|position| position.to_string()).collect();
        let limit = format!(" ORDER BY {} LIMIT {}", order.join(", "), (rows / 5.0).ceil());
        let limit = if query.rows > rows / 2.0 { limit.as_str() } else { "" };
        format!("INSERT INTO {name} SELECT {} FROM ({}) new{limit}", values.join(", "), query.sql)
    }

    fn update_from_unique_rows(&self, table: &Table, target: &Relation) -> String {
        let source = self.unique_rows();
        let key = format!("{} = {}", target.columns[self.dice.below(3)].sql, source.columns[0].sql);
        let scope = self.over(target).with_columns([&source.columns[..], &target.columns].concat());
        format!("UPDATE {} SET {} FROM {}{}", target.sql, scope.assignments(table), source.sql, scope.filter(Some(key)))
    }

    /// The source, and a WHERE clause that joins it to the target.
    fn joined_to(&self, target: &Relation, source: Relation, some: &str) -> (Relation, String) {
        let links = (0..8).filter_map(|_| self.link(&target.columns, &source.columns));
        let quick = links.into_iter().find(|link| link.share * target.rows * source.rows <= 10.0 * self.max_rows);
        let link = quick.map_or(format!("{} = {}", target.columns[0].sql, source.columns[0].sql), |link| link.sql);
        let scope = self.over(target).with_columns([&target.columns[..], &source.columns].concat());
        let filter = scope.filter(Some(format!("{some} AND {link}")));
        (source, filter)
    }

    /// They include distribution keys as often as any other column.
    fn assignments(&self, table: &Table) -> String {
        let columns = table.writable();
        let free: Vec<_> = (0..columns.len()).filter(|position| !table.key.contains(position)).collect();
        let mut positions = self.dice.several(3, || self.dice.pick(&free));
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
        if self.is_required(position) {
            format!("coalesce({value}, {})", column.kind.literal(scope.dice))
        } else {
            value
        }
    }
}
