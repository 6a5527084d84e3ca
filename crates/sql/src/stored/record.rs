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
use crate::scalar::is_aggregate;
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

/// The operand that BETWEEN or IN compares several times, and how many more times than once at least.
fn repeated_operand(node: &ast::Expr) -> Option<(&ast::Expr, usize)> {
    match node {
        ast::Expr::Between { value, symmetric, .. } => Some((value, if *symmetric { 3 } else { 1 })),
        ast::Expr::InList { value, items, .. } => {
            Some((value, items.iter().filter(|item| matches!(item, ast::Expr::Column(_))).count().saturating_sub(1)))
        }
        _ => None,
    }
}

/// Whether binding moves the node's operands out of its expression, into the plan.
fn has_operands_in_plan(node: &ast::Expr) -> bool {
    match node {
        ast::Expr::Call(call) => call.over.is_some() || is_aggregate(&call.name) || returns_set(&call.name),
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
        self.record(|recorder| drop(recorder.labels.insert(output, label.to_owned())));
    }

    pub fn record_output(&mut self, item: &ast::Expr, position: usize) {
        self.record(|recorder| recorder.outputs.extend([(from_ref(item), position)]));
    }

    pub fn record_source(&mut self, item: &ast::FromItem, source: &Source) {
        self.record(|recorder| drop(recorder.sources.insert(item, source.clone())));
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
        let Some(recorder) = &self.recorder else { return bind(self) };
        let first_literal = recorder.untyped.len();
        let first_reading = recorder.readings.len();
        let mut bound = bind(self)?;
        let recorder = self.recorder();
        match (node, &bound) {
            (ast::Expr::Column(_), Expr::Column(column)) => recorder.columns.extend([(from_ref(node), *column)]),
            (ast::Expr::Literal(ast::Literal::Text(text)), _) => {
                recorder.untyped.push(Untyped { node, text: text.clone() });
            }
            _ => {}
        }
        if bound.ty() == Type::Unknown || recorder.untyped.len() == first_literal {
            return Ok(bound);
        }
        let mut literals = recorder.untyped.split_off(first_literal);
        if let Some((operand @ ast::Expr::Literal(ast::Literal::Text(text)), repeats)) = repeated_operand(node) {
            literals.extend((0..repeats).map(|_| Untyped { node: operand, text: text.clone() }));
        }
        self.read_literals(&mut bound)?;
        let recorder = self.recorder();
        let others = recorder.settle(literals, first_reading)?;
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
        let Some(recorder) = &self.recorder else { return bind(self) };
        let first_literal = recorder.untyped.len();
        let first_in_plan = recorder.in_plan.len();
        let first_reading = recorder.readings.len();
        let mut rows = bind(self)?;
        self.read_literals_in_plan(&mut rows.plan)?;
        rows.outputs.iter_mut().try_for_each(|(_, output)| self.read_literals(output))?;
        let recorder = self.recorder();
        let mut literals = recorder.untyped.split_off(first_literal);
        literals.extend(recorder.in_plan.split_off(first_in_plan));
        let others = recorder.settle(literals, first_reading)?;
        // A set operation around the query gives these their types.
        let is_output = |literal: &Untyped| {
            let untyped = Expr::Literal(Value::Text(literal.text.clone()), Type::Unknown);
            rows.outputs.iter().any(|(_, output)| *output == untyped)
        };
        recorder.untyped.extend(others.into_iter().filter(is_output));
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
