//! FROM clauses: tables, queries and lists of values, under every kind of join.

use crate::kind::Kind;
use crate::scalar::Link;
use crate::scope::{NESTED_LOOP_ROWS, Scope};
use crate::tables::{Column, Relation};

const JOINS: [&str; 8] = ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"];

impl Scope<'_> {
    pub fn source(&self) -> Relation {
        let mut joined = self.dice.part(|| if self.dice.chance(6) { self.join_using() } else { self.item() });
        let percents: &[usize] = match joined.rows {
            _ if !self.outer.is_empty() => &[20, 5],
            ..1000.0 => &[45, 20, 10, 5],
            _ => &[70, 40, 20],
        };
        for &percent in percents {
            joined = self.dice.maybe(percent, || self.join(&joined)).flatten().unwrap_or(joined);
        }
        joined
    }

    /// A table or WITH query, under a new name. Large ones are preferred where they are allowed.
    pub fn stored_table(&self) -> Relation {
        self.aliased(&self.table(), None)
    }

    fn table(&self) -> Relation {
        let fitting = self.tables.iter().filter(|table| table.rows <= self.max_rows.max(12.0));
        let weight = |table: &Relation| match table.rows {
            _ if table.sql.starts_with('w') => 12,
            ..4.0 => 1,
            ..1000.0 => 3,
            _ => 12,
        };
        let weighted = fitting.flat_map(|table| std::iter::repeat_n(table, weight(table)));
        self.dice.try_pick(weighted).unwrap_or(&self.tables[0]).clone()
    }

    fn item(&self) -> Relation {
        self.aliased(&self.unnamed_item(), None)
    }

    /// Its first column is an integer.
    fn unnamed_item(&self) -> Relation {
        self.dice.part(|| match self.dice.below(100) {
            62..97 if self.depth > 0 => parenthesized(self.nested().query(&self.kinds())),
            54..62 => parenthesized(self.nested().without_subqueries().query(&self.kinds())),
            97.. => parenthesized(self.nested().values()),
            52..54 if self.depth > 0 => parenthesized(self.nested().pattern()),
            _ => self.table(),
        })
    }

    /// The kinds of a query's columns.
    pub fn kinds(&self) -> Vec<Kind> {
        [vec![Kind::Integer], self.dice.several(4, || Kind::random(self.dice))].concat()
    }

    fn values(&self) -> Relation {
        let kinds = self.kinds();
        let row = || kinds.iter().map(|&kind| self.without_subqueries().value(kind)).collect::<Vec<_>>().join(", ");
        let rows = self.dice.several(6, || format!("({})", row()));
        let columns = kinds.iter().zip(1..).map(|(&kind, n)| Column::computed(format!("column{n}"), kind)).collect();
        Relation { sql: format!("VALUES {}", rows.join(", ")), columns, rows: rows.len() as f64 }
    }

    pub fn aliased(&self, relation: &Relation, first_column: Option<&str>) -> Relation {
        let (alias, mut columns) = (self.dice.name("r"), relation.columns.clone());
        let mut sql = format!("{} {alias}", relation.sql);
        if let Some(name) = first_column {
            sql += &format!("({name})");
            columns[0].sql = name.to_owned();
        }
        columns.iter_mut().for_each(|column| column.sql = format!("{alias}.{}", column.sql));
        Relation { sql, columns, rows: relation.rows }
    }

    fn join_using(&self) -> Relation {
        let key = self.dice.name("k");
        let [left, right] = [(); 2].map(|()| self.aliased(&self.unnamed_item(), Some(&key)));
        let share = left.columns[0].commonest.min(right.columns[0].commonest);
        let sql = format!("{} {} {} USING ({key})", left.sql, self.dice.pick(&JOINS), right.sql);
        let mut joined = joined(sql, &left, &right, share);
        joined.columns.splice(0..0, vec![Column::computed(key, Kind::Integer); 3]);
        if self.allows(&joined) { joined } else { left }
    }

    /// Nothing, if the join would be too large.
    pub fn join(&self, left: &Relation) -> Option<Relation> {
        let dice = self.dice;
        let right = match dice.below(100) {
            75..88 if self.depth > 0 => return self.join_laterally(left),
            88.. => parenthesized(self.join(&self.item())?),
            _ => self.item(),
        };
        let (kind, pairs) = (dice.pick(&JOINS), left.rows * right.rows);
        if dice.chance(5) {
            let product = joined(format!("{} CROSS JOIN {}", left.sql, right.sql), left, &right, 1.0);
            return self.allows(&product).then_some(product);
        }
        // PostgreSQL has no full join without an equality.
        let needs_equality = kind == "FULL JOIN" || pairs * self.repeats > 5.0 * NESTED_LOOP_ROWS;
        let is_fit = |link: &Link| (link.is_equality || !needs_equality) && pairs * link.share <= self.max_joined();
        let link = || self.link(&left.columns, &right.columns);
        let first = (0..12).filter_map(|_| link()).find(is_fit)?;
        let both = joined(String::new(), left, &right, first.share);
        let second = dice.maybe(18, link).flatten().map_or(String::new(), |link| format!(" AND {}", link.sql));
        let connective = if needs_equality || pairs > self.max_joined() || !dice.chance(20) { "AND" } else { "OR" };
        // Ledgerline refuses a full join on a subquery about both of its sides.
        let about_both = if kind == "FULL JOIN" { self.over(&both).without_subqueries() } else { self.over(&both) };
        let mut scope = dice.pick(&[&about_both, &about_both, &self.over(left), &self.over(&right)]).clone();
        // It computes one about one side for all of that side's rows, whether or not they are ever paired.
        scope.guards_subqueries &= kind != "FULL JOIN";
        let rest = dice.clause(30, || format!("{connective} {}", scope.condition()));
        Some(Relation { sql: format!("{} {kind} {} ON {}{second}{rest}", left.sql, right.sql, first.sql), ..both })
    }

    /// Adds an item after a comma, and gives the condition that WHERE must have for it.
    pub fn listed(&self, left: &Relation) -> Option<(Relation, Option<String>)> {
        let right = self.item();
        let both = |link: &Link| joined(format!("{}, {}", left.sql, right.sql), left, &right, link.share);
        let mut links = (0..12).filter_map(|_| self.link(&left.columns, &right.columns));
        links.find(|link| self.allows(&both(link))).map(|link| (both(&link), Some(link.sql)))
    }

    fn join_laterally(&self, left: &Relation) -> Option<Relation> {
        let right = if self.dice.chance(12) {
            let last = self.over(left).without_subqueries().value(Kind::Integer);
            let columns = vec![Column::computed(String::new(), Kind::Integer)];
            let sql = match self.dice.chance(30) {
                true => {
                    let jsonb = self.over(left).without_subqueries().value(Kind::Jsonb);
                    format!("(SELECT value::bigint FROM jsonb_array_elements_text({jsonb} -> 'a'))")
                }
                false => format!("generate_series(1, {last} % 4)"),
            };
            self.aliased(&Relation { sql, columns, rows: 3.0 }, Some("n"))
        } else if self.dice.chance(15) {
            let kind = self.dice.pick(&[Kind::Integer, Kind::Text, Kind::Money]);
            let [a, b] = [(); 2].map(|()| self.over(left).without_subqueries().value(kind));
            let sql = match self.dice.below(3) {
                0 => format!("(VALUES ({a}), ({b}))"),
                1 => format!("(SELECT {a} UNION ALL SELECT {b})"),
                _ => format!("unnest(ARRAY[{a}, {b}])"),
            };
            self.aliased(&Relation { sql, columns: vec![Column::computed(String::new(), kind)], rows: 2.0 }, Some("n"))
        } else {
            self.aliased(&parenthesized(self.over(left).correlated().query(&self.kinds())), None)
        };
        let both = joined(String::new(), left, &right, 0.5);
        let condition = self.dice.maybe(30, || self.over(&both).condition()).unwrap_or("true".to_owned());
        let sql = format!("{} {} LATERAL {} ON {condition}", left.sql, self.dice.pick(&JOINS[..6]), right.sql);
        self.allows(&both).then_some(Relation { sql, ..both })
    }

    fn max_joined(&self) -> f64 {
        self.max_rows * if self.max_rows < 1000.0 && self.repeats == 1.0 { 8.0 } else { 2.0 }
    }

    fn allows(&self, join: &Relation) -> bool {
        join.rows <= self.max_joined()
    }
}

pub fn parenthesized(relation: Relation) -> Relation {
    Relation { sql: format!("({})", relation.sql), ..relation }
}

fn joined(sql: String, left: &Relation, right: &Relation, share: f64) -> Relation {
    let rows = (left.rows * right.rows * share).max(left.rows).max(right.rows);
    // One side's value is repeated for each of its matches.
    let repeated = |side: &Relation| {
        let copies = rows / side.rows.max(1.0);
        let scaled = |column: &Column| Column { commonest: (column.commonest * copies).min(1.0), ..column.clone() };
        side.columns.iter().map(scaled).collect::<Vec<_>>()
    };
    Relation { sql, columns: [repeated(left), repeated(right)].concat(), rows }
}
