//! Binds a *feed*, which is one write with many rows of parameters, as one write.
//!
//! An INSERT of one row becomes an INSERT of them all. Any other write must be [keyed](crate::keyed_feed). A feed outputs a statement's
//! number, from 0, if it counts any rows, and then how many if that may be several. A plain INSERT stores them all, and outputs nothing.
//!
//! Invariant: if it succeeds, it has done what the statements would have done one by one. Where one could have seen
//! another's work otherwise than by its key, binding fails with 0A000, and the session runs them so.

use expr::{Column, Context, Expr, Meaning};
use itertools::Itertools;
use model::catalog::{Definition, Table, Volatility};
use model::{Result, SqlError, SqlState, Type, Value};
use plan::Columns;
use plan::logical::{Logical, Series};

use crate::Parsed;
use crate::binder::Binder;
use crate::refusal::refuse;
use crate::syntax::{Command, ast};

/// Larger lists are left to the planner, which sends them as rows and not in every segment's plan.
const MAX_PACKED_BYTES: usize = 512 << 10;

/// The statement's parameters are those of all its rows, one row after another.
pub(crate) struct Feed {
    pub rows: usize,
    /// Which row's parameters a `$1` means here.
    pub row: FeedRow,
    pub has_subquery: bool,
    /// Whether it calls a user's function, other than [one that only computes](Binder::of_row_alone).
    pub has_call: bool,
}

pub(crate) enum FeedRow {
    At(usize),
    /// Any whose parameters are in these columns.
    In(Vec<Column>),
}

/// Unlike a refusal, it has the session try a shorter feed.
pub(crate) fn needs_fewer_statements() -> SqlError {
    SqlError::new(SqlState::CARDINALITY_VIOLATION, "these statements cannot be run as one")
}

/// Whether it has an effect, or a value that depends on which statement evaluates it.
pub(crate) fn tells_statements_apart(expr: &Expr) -> bool {
    let mut reads_start = false;
    expr.visit(&mut |part| reads_start |= part.meaning() == Some(Meaning::StatementStart));
    reads_start || expr.has_effect() || expr.sets_sequence() || expr.reads_sequence()
}

/// Whether two calls in one statement may take from the same sequence. A feed makes each call for all its statements in
/// turn, so a later statement would get a lower number.
fn may_share_sequence(plan: &Logical) -> bool {
    // Each call by its place, which is the same in every row of a list. A sequence that is computed is `None`.
    let mut calls = Vec::new();
    let mut nodes = 0;
    plan.visit(&mut |node| {
        nodes += 1;
        let exprs = match node {
            Logical::Values { rows, .. } => rows.iter().flat_map(|row| row.iter().enumerate()).collect_vec(),
            _ => node.exprs().into_iter().enumerate().collect(),
        };
        for (position, expr) in exprs {
            let mut nth = 0;
            expr.visit(&mut |part| {
                if let Some([sequence, ..]) = part.arguments_of(Meaning::NextValue) {
                    nth += 1;
                    let sequence = if let Expr::Literal(id, _) = sequence { id.as_int() } else { None };
                    calls.push((sequence, (nodes, position, nth)));
                }
            });
        }
    });
    let calls = calls.into_iter().unique().collect_vec();
    let has_computed = calls.iter().any(|(sequence, _)| sequence.is_none());
    !calls.iter().map(|(sequence, _)| sequence).all_unique()
        || has_computed && !calls.iter().map(|(_, place)| place).all_equal()
}

fn is_one_row(query: &ast::Query) -> bool {
    let is_one = match &query.body {
        ast::Body::Values(rows) => rows.len() == 1,
        ast::Body::Select(select) => select.from.is_empty(),
        _ => false,
    };
    is_one && query.with.is_none() && query.ordering.is_empty()
}

impl Parsed {
    /// The statement, if its form allows a feed.
    fn write_to_feed(&self) -> Option<&ast::Write> {
        let Command::Write(write) = self.command() else { return None };
        let has_form = match &write.action {
            ast::WriteAction::Insert { rows, .. } => {
                rows.as_ref().is_some_and(|query| is_one_row(query) && matches!(query.body, ast::Body::Values(_)))
            }
            ast::WriteAction::Update { search, .. } | ast::WriteAction::Delete(search) => {
                search.others.is_empty() && search.condition.is_some()
            }
            ast::WriteAction::Merge(ast::Merge { source, clauses, .. }) => {
                matches!(&source.source, ast::FromSource::Subquery { query, .. } if is_one_row(query))
                    && clauses.iter().all(|when| when.rows != ast::MergeRows::OnlyInTarget)
                    && clauses.iter().any(|when| when.action != ast::MergeAction::Nothing)
            }
        };
        (has_form && write.with.is_none() && write.returning.is_none()).then_some(write)
    }

    /// Whether a feed of it would be an INSERT.
    pub fn feeds_new_rows(&self) -> bool {
        self.write_to_feed().is_some_and(|write| matches!(write.action, ast::WriteAction::Insert { .. }))
    }

    /// Whether both are the same statement, and one that a feed can have.
    pub fn feeds_with(&self, other: &Parsed) -> bool {
        let reading = |parsed: &Parsed| parsed.prepared_in.as_ref().map(|it| (it.time_zone.clone(), it.is_day_first));
        match (self.write_to_feed(), other.write_to_feed()) {
            (Some(own), Some(others)) => std::ptr::eq(own, others) || own == others && reading(self) == reading(other),
            _ => false,
        }
    }
}

impl Feed {
    pub fn new(rows: usize) -> Self {
        Self { rows, row: FeedRow::At(0), has_subquery: false, has_call: false }
    }

    /// `None` if there is no parameter of this index.
    pub fn parameter(&self, index: usize, all: &[(Value, Type)]) -> Option<Expr> {
        let width = all.len() / self.rows;
        match &self.row {
            FeedRow::At(row) => all[row * width..][..width].get(index).map(|(it, ty)| Expr::Literal(it.clone(), *ty)),
            FeedRow::In(columns) => columns.get(index).map(|column| (*column).into()),
        }
    }
}

impl Binder<'_> {
    pub fn set_feed_row(&mut self, row: impl FnOnce() -> FeedRow) {
        if let Some(feed) = &mut self.writes.feed {
            feed.row = row();
        }
    }

    /// Binds a check or a generated column. Its immutable functions cannot see other statements, unless they bring a subquery.
    pub fn of_row_alone(
        &mut self,
        definition: &Definition,
        bind: impl FnOnce(&mut Self) -> Result<Expr>,
    ) -> Result<Expr> {
        let had_call = self.writes.feed.as_ref().is_some_and(|feed| feed.has_call);
        let value = bind(self)?;
        let is_immutable = |id| self.catalog.routine(id).is_some_and(|it| it.volatility == Volatility::Immutable);
        if let Some(feed) = &mut self.writes.feed
            && definition.routines().all(is_immutable)
            && value.is_immutable()
        {
            feed.has_call = had_call;
        }
        Ok(value)
    }

    /// Fails if this is a feed whose statements could tell that they were run together. Otherwise [packs](pack) its values.
    pub fn finish_feed(&mut self, table: &Table, plan: &mut Logical) -> Result<()> {
        let Some(feed) = &self.writes.feed else { return Ok(()) };
        let mut can_tell = may_share_sequence(plan);
        plan.visit(&mut |node| can_tell |= node.exprs().into_iter().any(tells_statements_apart));
        let root = |id| self.catalog.root_table(id).map_or(id, |root| root.id);
        let refers_to_itself =
            self.catalog.foreign_keys_to(root(table.id)).any(|(from, _)| root(from.id) == root(table.id));
        let reads = feed.has_subquery || feed.has_call || refers_to_itself;
        refuse(
            can_tell || reads || table.external.is_some() || self.prepared_literals.has_any(),
            "this statement as a feed",
        )?;
        // Volatile calls are made in the order of a list, which a series need not keep. Which check fails first does not matter.
        let mut has_varying_call = false;
        plan.visit(&mut |node| has_varying_call |= node.exprs().into_iter().any(Expr::has_varying_call));
        if has_varying_call { Ok(()) } else { pack(plan, self.environment.context(), &mut self.columns) }
    }
}

/// Turns a VALUES list of constants into an `unnest` of one array for each column. Every pass of the planner visits each
/// expression, and every segment decodes and evaluates it, which cost more than all the rest of a small write.
fn pack(node: &mut Logical, context: &Context, names: &mut Columns) -> Result<()> {
    let Logical::Values { columns, rows } = node else {
        return node.inputs_mut().into_iter().try_for_each(|input| pack(input, context, names));
    };
    let array_of = |column: &Column| expr::array_type(column.ty).ok().filter(|it| it.element() == Some(column.ty));
    let Some(types) = columns.iter().map(array_of).collect::<Option<Vec<_>>>().filter(|_| rows.len() > 1) else {
        return Ok(());
    };
    let mut elements = Vec::new();
    let mut bytes = 0;
    for (position, (column, ty)) in columns.iter().zip(types).enumerate() {
        let mut values = Vec::new();
        for row in rows.iter() {
            let value = match &row[position] {
                Expr::Literal(value, _) => value.clone(),
                other if other.columns().is_empty() && !other.needs_coordinator() => {
                    expr::evaluate_constant(other, context)?
                }
                _ => return Ok(()),
            };
            bytes += size_of::<u64>() + value.heap_bytes();
            if bytes > MAX_PACKED_BYTES {
                return Ok(());
            }
            values.push(value);
        }
        elements.push((*column, Expr::Literal(expr::array_value(ty, &values), ty)));
    }
    let counting = Series::counting(names.add("subscript", Type::Int8), Expr::bigint(rows.len() as i64));
    let series = Logical::Series { input: Box::new(Logical::unit()), series: Series { elements, ..counting } };
    *node = series.keep(columns.clone());
    Ok(())
}
