//! What a piece of a statement can refer to, and how much work it may ask for.

use std::rc::Rc;

use model::RuleSet;

use crate::dice::Dice;
use crate::kind::Kind;
use crate::tables::{Column, Relation};

/// PostgreSQL runs a correlated subquery once for each outer row. This bounds the rows that it visits in doing so.
pub const NESTED_LOOP_ROWS: f64 = 60_000.0;

#[derive(Clone)]
pub struct Scope<'a> {
    pub dice: &'a Dice,
    /// Stored tables, then WITH queries.
    pub tables: Rc<Vec<Relation>>,
    pub columns: Vec<Column>,
    /// Those of enclosing queries.
    pub outer: Vec<Column>,
    /// How often an expression here is evaluated, each time that its query is.
    pub rows: f64,
    /// How often the query is.
    pub repeats: f64,
    /// No relation here should have more rows.
    pub max_rows: f64,
    /// How many more levels of queries there may be.
    pub depth: u32,
    /// Whether a subquery here is kept from the rows that do not reach it.
    pub guards_subqueries: bool,
    /// The rules that the statement will run without.
    pub disabled: RuleSet,
}

impl<'a> Scope<'a> {
    pub fn new(dice: &'a Dice, tables: Vec<Relation>, max_rows: f64) -> Self {
        let (tables, depth) = (Rc::new(tables), dice.pick(&[1, 1, 2, 2, 3]));
        Scope {
            dice,
            tables,
            columns: Vec::new(),
            outer: Vec::new(),
            rows: 1.0,
            repeats: 1.0,
            max_rows,
            depth,
            guards_subqueries: true,
            disabled: RuleSet::default(),
        }
    }

    pub fn over(&self, relation: &Relation) -> Self {
        Scope { rows: relation.rows, ..self.with_columns(relation.columns.clone()) }
    }

    pub fn with_columns(&self, columns: Vec<Column>) -> Self {
        Scope { columns, ..self.clone() }
    }

    pub fn without_subqueries(&self) -> Self {
        Scope { depth: 0, ..self.clone() }
    }

    pub fn without_outer(&self) -> Self {
        Scope { outer: Vec::new(), ..self.clone() }
    }

    /// For a query in FROM or WITH.
    pub fn nested(&self) -> Self {
        Scope { depth: self.depth.saturating_sub(1), rows: 1.0, ..self.with_columns(Vec::new()) }
    }

    /// For a query that is run for each row, and sees its columns.
    pub fn correlated(&self) -> Self {
        let outer = self.columns.iter().filter(|column| column.is_named()).chain(&self.outer).cloned().collect();
        let repeats = self.repeats * self.rows.max(1.0);
        Scope { outer, repeats, max_rows: self.max_rows.min(NESTED_LOOP_ROWS / repeats), ..self.nested() }
    }

    pub fn column(&self, is_wanted: impl Fn(Kind) -> bool) -> Option<Column> {
        let from = |columns: &[Column]| self.dice.try_pick(columns.iter().filter(|c| is_wanted(c.kind))).cloned();
        self.dice.chance(12).then(|| from(&self.outer)).flatten().or_else(|| from(&self.columns))
    }

    /// Mostly the kind of some column.
    pub fn kind(&self) -> Kind {
        self.column(|_| true).map_or_else(|| Kind::random(self.dice), |column| column.kind)
    }
}

pub fn list(columns: &[Column]) -> String {
    columns.iter().map(|column| column.sql.as_str()).collect::<Vec<_>>().join(", ")
}
