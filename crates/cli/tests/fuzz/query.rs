//! Whole queries: SELECT, set operations, WITH, DISTINCT and LIMIT.
//!
//! Invariant: wherever order decides which rows are kept, it is by all the columns, so tied rows are alike.

use std::rc::Rc;

use crate::from::parenthesized;
use crate::kind::Kind;
use crate::scope::{Scope, list};
use crate::tables::{Column, Relation};

const SET_OPERATIONS: [&str; 8] =
    ["UNION ALL", "UNION ALL", "UNION ALL", "UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"];
/// Becomes `OFFSET 0` for PostgreSQL alone.
pub const FENCE: &str = "/* fence */";
/// Larger results are mostly compared by their digests.
const ROWS_WORTH_SENDING: f64 = 3000.0;

impl Scope<'_> {
    /// A statement that reads.
    pub fn report(&self) -> String {
        let query = match self.dice.chance(35) {
            true => self.everything(),
            false => self.query(&self.dice.several(6, || Kind::random(self.dice))),
        };
        if self.dice.chance(2) {
            return format!(
                "SELECT count(*) FROM (SELECT * FROM ({}) q LIMIT {}) some_rows",
                query.sql,
                self.dice.below(30)
            );
        }
        if query.rows > ROWS_WORTH_SENDING && self.dice.chance(90) {
            return digest(&parenthesized(query));
        }
        let order = self.dice.clause(25, || self.total_order(query.columns.len()));
        let needs_trimming = query.columns.iter().any(|column| matches!(column.kind, Kind::Numeric | Kind::Jsonb));
        if order.is_empty() && !needs_trimming {
            return query.sql;
        }
        format!("SELECT {} FROM ({}) report{order}", canonical(&query.columns), query.sql)
    }

    /// All the columns of a join with a query, so that no part of that query can be left out as unused.
    fn everything(&self) -> Relation {
        let inner = self.aliased(&parenthesized(self.nested().query(&self.kinds())), None);
        let source = self.dice.maybe(85, || self.join(&inner)).flatten().unwrap_or(inner);
        let ((items, columns), filter) = (named(&source.columns), self.over(&source).filter(None));
        Relation { sql: format!("SELECT {items} FROM {}{filter}", source.sql), columns, ..source }
    }

    /// Its columns are of these kinds, and are named `c1`, `c2` and so on.
    pub fn query(&self, kinds: &[Kind]) -> Relation {
        self.dice.part(|| match self.dice.below(100) {
            80..91 if self.depth > 0 => self.set_operation(kinds),
            91.. if self.depth > 0 => self.with(kinds),
            78..80 => self.best_of_each(kinds),
            _ => self.select(kinds),
        })
    }

    fn select(&self, kinds: &[Kind]) -> Relation {
        let dice = self.dice;
        let has_sets = dice.maybe(5, || ()).is_some();
        let (mut clauses, mut scope) = if has_sets { self.fenced_source() } else { self.filtered_source() };
        let percent = if scope.rows > ROWS_WORTH_SENDING { 55 } else { 28 };
        if let Some((grouping, grouped)) =
            dice.maybe(if has_sets { 100 } else { percent }, || scope.grouped(kinds, has_sets))
        {
            (clauses, scope) = (clauses + &grouping, grouped);
        }
        let outputs = dice.maybe(18, || scope.windowed(kinds));
        // PostgreSQL 15 pushes a correlated test of a rank or count into the window, and then keeps the first outer row's result.
        let needs_fence = outputs.is_some();
        let outputs = outputs.unwrap_or_else(|| kinds.iter().map(|&kind| scope.operand(kind)).collect());
        let (items, columns) = named(&outputs);
        let (distinct, ending, rows) = dice.part(|| match dice.below(100) {
            76..84 => ("DISTINCT ", String::new(), scope.rows),
            84..88 => ("DISTINCT ON (1) ", format!(" ORDER BY 1, {}", self.positions(kinds.len())), scope.rows),
            88.. => {
                let (limit, rows) = self.limit(kinds.len(), scope.rows);
                (dice.pick(&["", "", "", "DISTINCT "]), limit, rows)
            }
            _ => ("", String::new(), scope.rows),
        });
        let is_limited = ["LIMIT", "OFFSET", "FETCH"].iter().any(|word| ending.contains(word));
        let fence = if needs_fence && !is_limited { format!(" {FENCE}") } else { String::new() };
        Relation { sql: format!("SELECT {distinct}{items} {clauses}{ending}{fence}"), columns, rows }
    }

    /// The first few rows of each group, by a filter on their rank.
    fn best_of_each(&self, kinds: &[Kind]) -> Relation {
        let (dice, query) = (self.dice, self.select(kinds));
        let order = self.over(&query).order(dice.shuffled(query.columns.clone()));
        let partition = dice.clause(80, || format!("PARTITION BY {}", dice.pick(&query.columns).sql));
        let place = format!("{}() OVER ({partition} {order})", dice.pick(&["row_number", "rank", "dense_rank"]));
        let ranked = format!("SELECT *, {place} AS place FROM ({}) candidates", query.sql);
        let test = format!("place {} {}", dice.pick(&["<=", "<", "=", ">"]), dice.below(4));
        Relation { sql: format!("SELECT {} FROM ({ranked}) ranked WHERE {test}", list(&query.columns)), ..query }
    }

    /// A query of exactly one row and column.
    pub fn total(&self, kind: Kind) -> String {
        let (clauses, scope) = self.filtered_source();
        let aggregate = scope.aggregate(kind);
        let value = self.dice.maybe(20, || format!("coalesce({aggregate}, {})", self.value(kind)));
        let having = self.dice.clause(8, || format!("HAVING count(*) {} 1", self.dice.pick(&["<", ">", "="])));
        format!("SELECT {} {clauses}{having}", value.unwrap_or(aggregate))
    }

    /// FROM and WHERE.
    fn filtered_source(&self) -> (String, Self) {
        let source = self.source();
        let (source, link) = self.dice.maybe(12, || self.listed(&source)).flatten().unwrap_or((source, None));
        let scope = self.over(&source);
        (format!("FROM {}{}", source.sql, scope.filter(link)), scope)
    }

    /// PostgreSQL 15 thinks that columns which were equal beneath grouping sets still are above them, and so sorts
    /// wrongly. A fence keeps it from knowing.
    fn fenced_source(&self) -> (String, Self) {
        let (clauses, scope) = self.filtered_source();
        let kinds = self.kinds();
        let (items, columns) = named(&kinds.iter().map(|&kind| scope.operand(kind)).collect::<Vec<_>>());
        let fenced = Relation { sql: format!("(SELECT {items} {clauses} {FENCE})"), columns, rows: scope.rows };
        let source = self.aliased(&fenced, None);
        (format!("FROM {}", source.sql), self.over(&source))
    }

    /// A WHERE clause, or nothing.
    pub fn filter(&self, required: Option<String>) -> String {
        let dice = self.dice;
        let correlation = || self.link(&self.columns, &self.outer).map(|link| link.sql);
        let conditions = [
            required,
            dice.maybe(80, correlation).flatten(),
            dice.maybe(15, correlation).flatten(),
            dice.maybe(35, || self.condition()),
            dice.maybe(10, || self.condition()),
            dice.maybe(12, || (self.depth > 0).then(|| self.subquery_condition())).flatten(),
            dice.maybe(8, || (self.repeats == 1.0).then(|| self.semi_join()).flatten()).flatten(),
        ];
        let conditions: Vec<_> = conditions.into_iter().flatten().collect();
        if conditions.is_empty() { String::new() } else { format!(" WHERE {}", conditions.join(" AND ")) }
    }

    fn set_operation(&self, kinds: &[Kind]) -> Relation {
        let (left, right) = (self.nested().query(kinds), self.nested().query(kinds));
        let sql = format!("({}) {} ({})", left.sql, self.dice.pick(&SET_OPERATIONS), right.sql);
        let merged = |(a, b): (&Column, &Column)| Column { commonest: a.commonest.max(b.commonest), ..a.clone() };
        let rows = left.rows + right.rows;
        let (limit, rows) = self.dice.maybe(12, || self.limit(kinds.len(), rows)).unwrap_or((String::new(), rows));
        Relation { sql: sql + &limit, columns: left.columns.iter().zip(&right.columns).map(merged).collect(), rows }
    }

    fn with(&self, kinds: &[Kind]) -> Relation {
        let (name, is_recursive) = (self.dice.name("w"), self.dice.chance(20));
        let body = if is_recursive { self.nested().recursion(&name) } else { self.nested().query(&self.kinds()) };
        let mut scope = self.clone();
        Rc::make_mut(&mut scope.tables).push(Relation { sql: name.clone(), ..body.clone() });
        let user = if self.dice.chance(25) { scope.set_operation(kinds) } else { scope.select(kinds) };
        let recursive = if is_recursive { "RECURSIVE " } else { "" };
        let hint = self.dice.pick(&["", "", "MATERIALIZED ", "NOT MATERIALIZED "]);
        Relation { sql: format!("WITH {recursive}{name} AS {hint}({}) {}", body.sql, user.sql), ..user }
    }

    /// Follows a few steps from one row's value to another's id.
    fn recursion(&self, name: &str) -> Relation {
        let (start, table) = (self.query(&[Kind::Integer]), self.stored_table());
        let (scope, id) = (self.over(&table).without_subqueries(), &table.columns[0]);
        let filter = scope.filter(Some(format!("{name}.c2 < 3")));
        let sql = format!(
            "SELECT c1::bigint, 0 AS c2 FROM ({}) start {} SELECT {}::bigint, {name}.c2 + 1 FROM {name} {} {} ON {} = {name}.c1{filter}",
            start.sql,
            if id.commonest * table.rows < 2.0 { self.dice.pick(&["UNION ALL", "UNION"]) } else { "UNION" },
            scope.value(Kind::Integer),
            self.dice.pick(&["JOIN", "LEFT JOIN"]),
            table.sql,
            id.sql,
        );
        let columns = ["c1", "c2"].map(|name| Column::computed(name.to_owned(), Kind::Integer)).to_vec();
        Relation { sql, columns, rows: start.rows * 3.0 }
    }

    /// The clauses, and how many rows they leave.
    fn limit(&self, columns: usize, rows: f64) -> (String, f64) {
        let dice = self.dice;
        let count = dice.pick(&[1, 1, 2, 3, 5, 10, 10, 40, 0, rows as usize / 2]);
        let offset = dice.clause(25, || format!("OFFSET {}", dice.pick(&[1, 2, 7, rows as usize / 3])));
        let order = self.total_order(columns);
        match dice.below(12) {
            10 => (format!(" {order}{offset}"), rows),
            11 => (format!(" {order} FETCH FIRST {count} ROWS WITH TIES"), rows),
            _ => (format!(" {order} LIMIT {count}{offset}"), rows.min(count as f64)),
        }
    }

    fn total_order(&self, columns: usize) -> String {
        format!("ORDER BY {}", self.positions(columns))
    }

    fn positions(&self, columns: usize) -> String {
        let positions = self.dice.shuffled((1..=columns).collect());
        positions.iter().map(|position| format!("{position}{}", self.direction())).collect::<Vec<_>>().join(", ")
    }
}

/// A select list, and its columns.
fn named(outputs: &[Column]) -> (String, Vec<Column>) {
    let rename = |(output, n): (&Column, u32)| Column { sql: format!("c{n}"), ..output.clone() };
    let columns: Vec<_> = outputs.iter().zip(1..).map(rename).collect();
    let items: Vec<_> = outputs.iter().zip(&columns).map(|(a, b)| format!("{} AS {}", a.sql, b.sql)).collect();
    (items.join(", "), columns)
}

fn canonical(columns: &[Column]) -> String {
    let shown = |column: &Column| Column::computed(column.kind.canonical(&column.sql), column.kind);
    list(&columns.iter().map(shown).collect::<Vec<_>>())
}

/// A query of one row, which almost surely changes if any row of the relation does.
pub fn digest(relation: &Relation) -> String {
    let values: Vec<_> = relation.columns.iter().map(|column| column.kind.canonical(&column.sql)).collect();
    let hash = format!("md5(concat({}))", values.join(", '|', "));
    let number = "translate(left(hash, 8), 'abcdef', '123456')::int";
    format!(
        "SELECT count(*), sum({number}) FROM (SELECT {hash} AS hash FROM {} digested OFFSET 0) hashes",
        relation.sql
    )
}
