//! What the names and literals of a syntax tree turned out to mean, noted while it is bound.
//!
//! Nodes are told apart by their ids, so the tree that is written must be the one that was bound, and not a copy.
//!
//! A quoted literal takes its type from the construct around it. If reading it then needs the session, `expr` leaves a
//! cast of the untyped text. So when such a construct has been bound, the casts in it are evaluated, and matched by
//! their text with the literals that were still untyped. Each use of a text, copies included, must have a cast to one
//! and the same type. Otherwise there is no telling which literal is the moment, and the definition is refused.

use expr::{Column, Expr};
use itertools::Itertools;
use model::{Registry, Result, SqlError, Type, Value};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::node_id::NodeId;
use crate::query::Rows;
use crate::recorder::{Recorder, Untyped, Using};
use crate::refusal::refuse;
use crate::scope::{Clause, Field, Source, WholeRow};
use crate::set_functions::returns_set;
use crate::syntax::ast;

/// How much had been noted when a construct began to be bound.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    untyped: usize,
    in_plan: usize,
    readings: usize,
}

/// The text and the type, if this is a literal that cannot be read without the session.
fn session_literal(expr: &Expr) -> Option<(&str, Type)> {
    let Expr::Cast { input, to, .. } = expr else { return None };
    let text = untyped_text(input)?;
    let is_of_session = match to.element().unwrap_or(*to) {
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => true,
        Type::Reg(registry) => is_stored_by_oid(registry),
        _ => false,
    };
    is_of_session.then_some((text, *to))
}

/// The parts of the name in the text of a `regproc` or a `regprocedure`.
fn function_name_in(text: &str) -> Option<Vec<String>> {
    crate::syntax::parse_name(text.split('(').next()?).ok()
}

/// Whether the name of such an object may come to find another, by a rename, a drop or the search path.
fn is_stored_by_oid(registry: Registry) -> bool {
    match registry {
        Registry::Class | Registry::Type | Registry::Role | Registry::Namespace => true,
        // A function's name is kept, since a later release may give a built-in one another oid.
        Registry::Proc | Registry::Procedure => false,
    }
}

/// The text, if this is a quoted literal that has no type yet.
fn untyped_text(expr: &Expr) -> Option<&str> {
    if let Expr::Literal(Value::Text(text), Type::Unknown) = expr { Some(text) } else { None }
}

/// COLLATE leaves a literal untyped.
pub(super) fn without_collation(mut node: &ast::Expr) -> &ast::Expr {
    while let ast::ExprKind::Collate(operand, _) = &node.kind {
        node = operand;
    }
    node
}

impl Untyped {
    fn of(node: &ast::Expr) -> Option<Self> {
        let ast::ExprKind::Literal(ast::Literal::Text(text)) = &node.kind else { return None };
        Some(Self { node: node.id(), text: text.clone(), column: None, is_output: false, is_copy: false })
    }

    fn key(&self) -> (String, Option<usize>) {
        (self.text.clone(), self.column)
    }
}

/// Whether binding moves the node's operands out of its expression, into the plan.
fn has_operands_in_plan(node: &ast::Expr) -> bool {
    match &node.kind {
        ast::ExprKind::Call(call) => returns_set(&call.name),
        ast::ExprKind::Quantified { set: ast::QuantifiedSet::Array(_), .. } => true,
        _ => false,
    }
}

impl Recorder {
    /// Gives the readings since `first` to these literals, and returns the literals that got none.
    fn settle(&mut self, literals: Vec<Untyped>, first: usize) -> Result<Vec<Untyped>> {
        let readings = self.readings.split_off(first).into_iter().into_group_map();
        let (read, others): (Vec<_>, Vec<_>) = literals.into_iter().partition(|it| readings.contains_key(&it.key()));
        for (key, nodes) in read.into_iter().map(|literal| (literal.key(), literal.node)).into_group_map() {
            let readings = &readings[&key];
            if readings.len() < nodes.len() || !readings.iter().all_equal() {
                let (text, _) = key;
                let feature = format!("storing an expression that reads the literal '{text}' as more than one type");
                return Err(SqlError::unsupported(feature).hint("Cast each use of the literal to its type."));
            }
            self.constants.extend(nodes.into_iter().map(|node| (node, readings[0].clone())));
        }
        Ok(others)
    }

    /// The entry of a node that has just been bound, if it is an untyped literal.
    fn just_bound(&mut self, node: &ast::Expr) -> Option<&mut Untyped> {
        self.untyped.last_mut().filter(|literal| literal.node == without_collation(node).id())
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
        self.record(|recorder| drop(recorder.stars.insert(star.id(), fields.to_vec())));
    }

    pub fn record_whole_row(&mut self, node: &ast::Expr, source: &Source) -> Result<()> {
        let has_own_names =
            source.row != WholeRow::OfJoin && source.fields.iter().map(|field| &field.name).all_unique();
        refuse(self.recorder.is_some() && !has_own_names, "storing a whole row of a join, or of repeated columns,")?;
        refuse(
            self.recorder.is_some() && self.levels.iter().any(|level| level.clause == Clause::Check),
            "a whole row in a check",
        )?;
        self.record(|recorder| drop(recorder.whole_rows.insert(node.id(), source.clone())));
        Ok(())
    }

    pub fn record_expansion(&mut self, node: &ast::Expr, fields: &[(String, Expr)]) {
        let names = || fields.iter().map(|(name, _)| name.clone()).collect();
        self.record(|recorder| drop(recorder.expansions.insert(node.id(), names())));
    }

    /// Notes the type of a value whose fields a step takes.
    pub fn record_row_type(&mut self, step: &ast::Access, row: &Expr) {
        if let Some(relation) = self.shape_of(row.ty()).and_then(|shape| shape.relation) {
            self.record(|recorder| {
                if !recorder.aliased_rows.contains(&row.ty()) {
                    recorder.row_types.extend(step.id().map(|step| (step, relation)));
                }
            });
        }
    }

    pub fn record_aliased_row(&mut self, ty: model::Type) {
        self.record(|recorder| recorder.aliased_rows.push(ty));
    }

    /// Notes that a definition shows a column, which may be one that only a primary key allows beside a grouping.
    pub fn record_shown(&mut self, value: &Expr) {
        self.record(|recorder| {
            let table = value.as_column().and_then(|column| recorder.determined.get(&column.id));
            recorder.keyed_tables.extend(table);
        });
    }

    pub fn record_label(&mut self, output: &ast::Expr, position: usize, label: &str) {
        let Some(recorder) = &mut self.recorder else { return };
        recorder.labels.insert(output.id(), label.to_owned());
        if let Some(literal) = recorder.just_bound(output) {
            literal.column = Some(position);
            literal.is_output = true;
        }
    }

    /// Notes where a value stands in its row of VALUES.
    pub fn record_position(&mut self, value: &ast::Expr, position: usize) {
        if let Some(literal) = self.recorder.as_mut().and_then(|recorder| recorder.just_bound(value)) {
            literal.column = Some(position);
        }
    }

    /// Notes the literals in a row of VALUES, or in the outputs of a set operation's arm, once they have their types.
    pub fn record_row<'e>(&mut self, row: impl IntoIterator<Item = &'e mut Expr>) -> Result<()> {
        if self.recorder.is_none() {
            return Ok(());
        }
        row.into_iter().enumerate().try_for_each(|(position, value)| self.read_literals_of(Some(position), value))
    }

    pub fn record_output(&mut self, item: &ast::Expr, position: usize) {
        self.record(|recorder| recorder.outputs.extend([(item.id(), position)]));
    }

    pub fn record_subquery(&mut self, node: &ast::Expr, value: &Expr) {
        let is_all = match &node.kind {
            ast::ExprKind::Subquery(_) | ast::ExprKind::ArraySubquery(_) | ast::ExprKind::Exists(_) => false,
            ast::ExprKind::Quantified { set: ast::QuantifiedSet::Query(_), all, .. } => *all,
            _ => return,
        };
        self.record(|recorder| {
            recorder.subqueries.extend(value.columns().into_iter().map(|id| (id, (node.id(), is_all))))
        });
    }

    /// Has the subqueries of these columns written alike, since PostgreSQL tells them apart by their aliases.
    pub fn record_equal_subqueries(&mut self, columns: [&Expr; 2]) {
        self.record(|recorder| {
            let nodes = columns.map(|column| recorder.subqueries.get(&column.as_column()?.id).copied());
            let [Some((copy, is_all)), Some((key, is_key_all))] = nodes else { return };
            if is_all == is_key_all {
                let [copy, key] = [copy, key].map(|node| *recorder.shared_keys.entry(node).or_insert(node));
                recorder.shared_keys.values_mut().filter(|first| **first == copy).for_each(|first| *first = key);
            }
        });
    }

    pub fn record_shared_key(&mut self, copy: &ast::Expr, first: NodeId) {
        self.record(|recorder| recorder.shared_keys.extend([(copy.id(), first)]));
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
        recorder.sources.insert(item.id(), source.clone());
        let literals = recorder.untyped.split_off(start.untyped);
        if !literals.is_empty() {
            self.read_literals_in_plan(plan)?;
        }
        self.recorder().settle(literals, start.readings).map(drop)
    }

    /// Notes the literals in an operand that has its type, before it is cloned or moves into the plan.
    pub fn record_operand(&mut self, operand: &mut Expr) -> Result<()> {
        if self.recorder.is_some() { self.read_literals(operand) } else { Ok(()) }
    }

    /// Notes that an operand is used once more. If it is an untyped literal, each use may give it another type.
    pub fn record_copy(&mut self, operand: &Expr) {
        let (Some(recorder), Some(text)) = (&mut self.recorder, untyped_text(operand)) else { return };
        if let Some(&Untyped { node, .. }) = recorder.untyped.iter().rfind(|literal| literal.text == text) {
            recorder.untyped.push(Untyped {
                node,
                text: text.to_owned(),
                column: None,
                is_output: false,
                is_copy: true,
            });
        }
    }

    /// Takes back one use of each operand: only its copies are given a type.
    pub fn record_unused<'e>(&mut self, operands: impl IntoIterator<Item = &'e Expr>) {
        let Some(recorder) = &mut self.recorder else { return };
        for text in operands.into_iter().filter_map(untyped_text) {
            if let Some(copy) = recorder.untyped.iter().rposition(|literal| literal.is_copy && literal.text == text) {
                recorder.untyped.remove(copy);
            }
        }
    }

    pub fn record_using(&mut self, join: &ast::Join, equal: &[(Column, Column)], computed: &[(Column, Expr)]) {
        let using = || Using { equal: equal.to_vec(), computed: computed.to_vec() };
        self.record(|recorder| drop(recorder.usings.insert(join.id(), using())));
    }

    pub fn record_used_windows(&mut self, select: &ast::Select) {
        let names = std::mem::take(&mut self.level().used_windows);
        self.record(|recorder| drop(recorder.used_windows.insert(select.id(), names)));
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
        if let (ast::ExprKind::Column(_), Expr::Column(column)) = (&node.kind, &bound) {
            recorder.columns.insert(node.id(), *column);
        }
        recorder.untyped.extend(Untyped::of(node));
        if bound.ty() == Type::Unknown || recorder.untyped.len() == start.untyped {
            return Ok(bound);
        }
        let literals = recorder.untyped.split_off(start.untyped);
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
            let output = literal.column.and_then(|position| rows.outputs.get(position));
            output.is_some_and(|(_, output)| untyped_text(output) == Some(&literal.text))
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

    fn read_literals(&mut self, expr: &mut Expr) -> Result<()> {
        self.read_literals_of(None, expr)
    }

    /// A `regproc` constant is stored by its name, which could later find another of the users' functions.
    fn names_users_function(&self, expr: &Expr) -> bool {
        let Expr::Cast { input, to: Type::Reg(Registry::Proc | Registry::Procedure), .. } = expr else { return false };
        let name = untyped_text(input).filter(|text| self.has_users_namesake(text)).and_then(function_name_in);
        name.is_some_and(|name| !self.candidate_routines(&name.join(".")).is_ok_and(|found| found.is_empty()))
    }

    /// Whether a user's function has the name in this text of a `regproc` or a `regprocedure`.
    pub(crate) fn has_users_namesake(&self, text: &str) -> bool {
        let name = function_name_in(text).and_then(|mut name| name.pop());
        name.is_some_and(|name| self.catalog.routines_named(&name).next().is_some())
    }

    /// Replaces each literal that needs the session by its value, so that it is noted only once.
    fn read_literals_of(&mut self, column: Option<usize>, expr: &mut Expr) -> Result<()> {
        let mut names_function = false;
        expr.visit(&mut |part| names_function |= self.names_users_function(part));
        refuse(names_function, "a regproc constant of a user's function in a view, a default or a check")?;
        let mut outcome = Ok(());
        expr.replace(&mut |part| {
            let (text, ty) = session_literal(part)?;
            let value = self.evaluate_constant(part.clone());
            let value = value.map_err(|error| outcome = Err(error)).ok()?;
            self.recorder().readings.push(((text.to_owned(), column), (value.clone(), ty)));
            Some(Expr::Literal(value, ty))
        });
        outcome
    }
}
