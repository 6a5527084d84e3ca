//! What the names and literals of a syntax tree turned out to mean, noted while it is bound.
//!
//! Nodes are told apart by their addresses, so the tree must stay where it is until it has been written.
//!
//! A quoted literal takes its type from the construct around it. If reading it then needs the session, `expr` leaves a
//! cast of the untyped text. So when such a construct has been bound, the casts in it are evaluated, and matched by
//! their text with the literals that were still untyped.

use std::collections::HashMap;
use std::ptr::from_ref;

use expr::{Column, Expr};
use itertools::Itertools;
use model::{Registry, Result, SqlError, Type, Value};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::query::{Rows, returns_set};
use crate::scope::{Field, Source};
use crate::syntax::ast;

#[derive(Default)]
pub(crate) struct Recorder {
    pub(super) columns: HashMap<*const ast::Expr, Column>,
    /// The columns that each `*` stands for.
    pub(super) stars: HashMap<*const ast::Expr, Vec<Field>>,
    pub(super) labels: HashMap<*const ast::Expr, String>,
    /// The items of ORDER BY, DISTINCT ON and GROUP BY that mean an output, with its position.
    pub(super) outputs: HashMap<*const ast::Expr, usize>,
    /// Each FROM item, before its alias is applied.
    pub(super) sources: HashMap<*const ast::FromItem, Source>,
    pub(super) usings: HashMap<*const ast::JoinConstraint, Using>,
    /// Each OVER clause, with what it takes from named windows filled in.
    pub(super) windows: HashMap<*const ast::Window, ast::Window>,
    pub(super) constants: HashMap<*const ast::Expr, (Value, Type)>,
    /// The literals that the expression around them may yet give a type.
    untyped: Vec<Untyped>,
    /// The literals whose casts are in the plan of their query rather than in the expression around them.
    in_plan: Vec<Untyped>,
    readings: Vec<Reading>,
}

/// What USING or NATURAL stands for.
pub(super) struct Using {
    pub equal: Vec<(Column, Column)>,
    /// The merged columns that are not simply one side's.
    pub computed: Vec<(Column, Expr)>,
}

struct Untyped {
    node: *const ast::Expr,
    text: String,
    /// Whether it is a whole output of the query that is being bound, which gives it no type but text.
    is_output: bool,
}

/// How much had been noted when a construct began to be bound.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    untyped: usize,
    in_plan: usize,
    readings: usize,
}

/// A text, and the value and type that it was read as.
type Reading = (String, (Value, Type));

/// The text and the type, if this is a literal that cannot be read without the session.
fn session_literal(expr: &Expr) -> Option<(&str, Type)> {
    let Expr::Cast { input, to, .. } = expr else { return None };
    let Expr::Literal(Value::Text(text), Type::Unknown) = &**input else { return None };
    let is_moment =
        matches!(to.element().unwrap_or(*to), Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz);
    (is_moment || *to == Type::Reg(Registry::Class)).then_some((text, *to))
}

/// The operands that a comparison reads more than once, each as many times as it is read again at least.
fn repeated_operands(node: &ast::Expr) -> Vec<&ast::Expr> {
    // In ordering two rows, each field but the last is compared twice.
    fn leading_fields(row: &ast::Expr) -> &[ast::Expr] {
        if let ast::Expr::Row(fields) = row { &fields[..fields.len().saturating_sub(1)] } else { &[] }
    }
    match node {
        ast::Expr::Between { value, low, high, symmetric, .. } => {
            let mut repeated = if *symmetric { vec![&**value, value, value, low, high] } else { vec![&**value] };
            repeated.extend([value, low, high].into_iter().flat_map(|row| leading_fields(row)));
            repeated
        }
        ast::Expr::InList { value, items, .. } => {
            items.iter().filter(|item| matches!(item, ast::Expr::Column(_))).skip(1).map(|_| &**value).collect()
        }
        ast::Expr::Infix(left, operator, right) if matches!(operator.as_str(), "<" | "<=" | ">" | ">=") => {
            leading_fields(left).iter().chain(leading_fields(right)).collect()
        }
        _ => Vec::new(),
    }
}

impl Untyped {
    fn of(node: &ast::Expr) -> Option<Self> {
        let ast::Expr::Literal(ast::Literal::Text(text)) = node else { return None };
        Some(Self { node, text: text.clone(), is_output: false })
    }
}

/// Whether binding moves the node's operands out of its expression, into the plan.
fn has_operands_in_plan(node: &ast::Expr) -> bool {
    match node {
        ast::Expr::Call(call) => returns_set(&call.name),
        ast::Expr::Quantified { .. } => true,
        _ => false,
    }
}

impl Recorder {
    /// Gives the readings since `first` to these literals, and returns the literals that got none.
    fn settle(&mut self, literals: Vec<Untyped>, first: usize) -> Result<Vec<Untyped>> {
        let readings = self.readings.split_off(first).into_iter().into_group_map();
        let (read, others): (Vec<_>, Vec<_>) = literals.into_iter().partition(|it| readings.contains_key(&it.text));
        for (text, nodes) in read.into_iter().map(|literal| (literal.text, literal.node)).into_group_map() {
            let readings = &readings[&text];
            if readings.len() < nodes.len() || !readings.iter().all_equal() {
                let feature = format!("storing an expression that reads the literal '{text}' as more than one type");
                return Err(SqlError::unsupported(feature).hint("Cast each use of the literal to its type."));
            }
            self.constants.extend(nodes.into_iter().map(|node| (node, readings[0].clone())));
        }
        Ok(others)
    }
}

impl Binder<'_> {
    fn recorder(&mut self) -> &mut Recorder {
        self.recorder.as_mut().expect("a definition is being bound")
    }

    fn record(&mut self, note: impl FnOnce(&mut Recorder)) {
        if let Some(recorder) = &mut self.recorder {
            note(recorder);
        }
    }

    pub fn record_star(&mut self, star: &ast::Expr, fields: &[Field]) {
        self.record(|recorder| drop(recorder.stars.insert(star, fields.to_vec())));
    }

    pub fn record_label(&mut self, output: &ast::Expr, label: &str) {
        let Some(recorder) = &mut self.recorder else { return };
        recorder.labels.insert(output, label.to_owned());
        if let Some(literal) = recorder.untyped.last_mut().filter(|literal| literal.node == from_ref(output)) {
            literal.is_output = true;
        }
    }

    pub fn record_output(&mut self, item: &ast::Expr, position: usize) {
        self.record(|recorder| recorder.outputs.extend([(from_ref(item), position)]));
    }

    pub fn recorded_so_far(&self) -> Mark {
        self.recorder.as_ref().map_or_else(Mark::default, |recorder| Mark {
            untyped: recorder.untyped.len(),
            in_plan: recorder.in_plan.len(),
            readings: recorder.readings.len(),
        })
    }

    /// Notes a FROM item that was begun at `start`. No literal in it is left untyped.
    pub fn record_source(
        &mut self,
        start: Mark,
        item: &ast::FromItem,
        plan: &mut Logical,
        source: &Source,
    ) -> Result<()> {
        let Some(recorder) = &mut self.recorder else { return Ok(()) };
        recorder.sources.insert(item, source.clone());
        let literals = recorder.untyped.split_off(start.untyped);
        if !literals.is_empty() {
            self.read_literals_in_plan(plan)?;
        }
        self.recorder().settle(literals, start.readings).map(drop)
    }

    /// Notes the literals in an operand that has its type, and that is about to move into the plan.
    pub fn record_operand(&mut self, operand: &mut Expr) -> Result<()> {
        if self.recorder.is_some() { self.read_literals(operand) } else { Ok(()) }
    }

    pub fn record_using(
        &mut self,
        join: &ast::JoinConstraint,
        equal: &[(Column, Column)],
        computed: &[(Column, Expr)],
    ) {
        let using = || Using { equal: equal.to_vec(), computed: computed.to_vec() };
        self.record(|recorder| drop(recorder.usings.insert(join, using())));
    }

    pub fn record_window(&mut self, written: &ast::Window, complete: &ast::Window) {
        self.record(|recorder| drop(recorder.windows.insert(written, complete.clone())));
    }

    /// Notes the literals in an expression that binding is about to replace by its value.
    pub fn record_evaluation(&mut self, expr: &Expr) -> Result<()> {
        if self.recorder.is_some() { self.read_literals(&mut expr.clone()) } else { Ok(()) }
    }

    pub fn record_scalar(&mut self, node: &ast::Expr, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        if self.recorder.is_none() {
            return bind(self);
        }
        let start = self.recorded_so_far();
        let mut bound = bind(self)?;
        let recorder = self.recorder();
        if let (ast::Expr::Column(_), Expr::Column(column)) = (node, &bound) {
            recorder.columns.insert(node, *column);
        }
        recorder.untyped.extend(Untyped::of(node));
        if bound.ty() == Type::Unknown || recorder.untyped.len() == start.untyped {
            return Ok(bound);
        }
        let mut literals = recorder.untyped.split_off(start.untyped);
        literals.extend(repeated_operands(node).into_iter().filter_map(Untyped::of));
        self.read_literals(&mut bound)?;
        let recorder = self.recorder();
        let others = recorder.settle(literals, start.readings)?;
        if has_operands_in_plan(node) {
            recorder.in_plan.extend(others);
        }
        Ok(bound)
    }

    /// Binds an expression together with the coercion that its place applies to it.
    pub(super) fn record_literals(&mut self, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<()> {
        let mut bound = bind(self)?;
        self.read_literals(&mut bound)?;
        let recorder = self.recorder();
        let literals = std::mem::take(&mut recorder.untyped);
        recorder.settle(literals, 0).map(drop)
    }

    pub fn record_query(&mut self, bind: impl FnOnce(&mut Self) -> Result<Rows>) -> Result<Rows> {
        if self.recorder.is_none() {
            return bind(self);
        }
        let start = self.recorded_so_far();
        let mut rows = bind(self)?;
        self.read_literals_in_plan(&mut rows.plan)?;
        rows.outputs.iter_mut().try_for_each(|(_, output)| self.read_literals(output))?;
        let recorder = self.recorder();
        let (mut others, mut literals): (Vec<_>, Vec<_>) =
            recorder.untyped.drain(start.untyped..).partition(|literal| literal.is_output);
        literals.extend(recorder.in_plan.split_off(start.in_plan));
        others.extend(recorder.settle(literals, start.readings)?);
        // A set operation around the query gives these their types.
        let is_still_untyped = |literal: &Untyped| {
            let untyped = Expr::Literal(Value::Text(literal.text.clone()), Type::Unknown);
            rows.outputs.iter().any(|(_, output)| *output == untyped)
        };
        recorder
            .untyped
            .extend(others.into_iter().filter(is_still_untyped).map(|literal| Untyped { is_output: false, ..literal }));
        Ok(rows)
    }

    /// Binds a view that the definition reads. Its names and literals are not the definition's.
    pub fn unrecorded<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<(Logical, T)>) -> Result<(Logical, T)> {
        let Some(recorder) = self.recorder.take() else { return bind(self) };
        let bound = bind(self);
        let first_reading = recorder.readings.len();
        self.recorder = Some(recorder);
        let (mut plan, rest) = bound?;
        self.read_literals_in_plan(&mut plan)?;
        self.recorder().readings.truncate(first_reading);
        Ok((plan, rest))
    }

    fn read_literals_in_plan(&mut self, plan: &mut Logical) -> Result<()> {
        let mut outcome = Ok(());
        plan.visit_mut(&mut |node| {
            if outcome.is_ok() {
                outcome = node.exprs_mut().into_iter().try_for_each(|expr| self.read_literals(expr));
            }
        });
        outcome
    }

    /// Replaces each literal that needs the session by its value, so that it is noted only once.
    fn read_literals(&mut self, expr: &mut Expr) -> Result<()> {
        let mut outcome = Ok(());
        expr.replace(&mut |part| {
            let (text, ty) = session_literal(part)?;
            let value = expr::evaluate_constant(part, self.environment.context());
            let value = value.map_err(|error| outcome = Err(error)).ok()?;
            self.recorder().readings.push((text.to_owned(), (value.clone(), ty)));
            Some(Expr::Literal(value, ty))
        });
        outcome
    }
}
