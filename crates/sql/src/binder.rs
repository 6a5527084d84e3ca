//! The state of binding one statement.
//!
//! [`DeferredColumns`], [`Locks`], [`OutputNames`], [`Recorder`], [`RowShapes`] and [`StatementSize`] keep their fields private, so
//! each one's file shows all the ways in which it can change. Give new state such a type, rather than adding a plain field.

use std::sync::Arc;

use expr::system::FunctionId;
use expr::{Column, ColumnId, Expr};
use model::catalog::{Catalog, PolicyCommand, Table, View};
use model::{LockMode, ObjectId, Result, SqlError, SqlState, Type, Value};
use plan::Columns;
use plan::logical::CteId;

use crate::calls::Calls;
use crate::collation::Collations;
use crate::deferred::DeferredColumns;
use crate::earlier_writes::EarlierWrites;
use crate::feed::Feed;
use crate::locks::Locks;
use crate::modifiers::Modifiers;
use crate::node_id::NodeId;
use crate::orphans::Referrers;
use crate::output_names::OutputNames;
use crate::parameters::{ParameterUses, Parameters};
use crate::prepared_literals::PreparedLiterals;
use crate::recorder::Recorder;
use crate::relation::{Guarded, Usage};
use crate::row_shapes::RowShapes;
use crate::scope::{Clause, Cte, Level};
use crate::sequence_uses::SequenceUses;
use crate::size_limits::StatementSize;
use crate::syntax::ast;
use crate::{Environment, Target};

pub(crate) struct Binder<'a> {
    pub environment: &'a dyn Environment,
    /// The environment's catalog, with the changes that the statement has made so far.
    pub catalog: Catalog,
    pub columns: Columns,
    /// The queries that are being bound, outermost first.
    pub levels: Vec<Level>,
    /// The level at which each column reference so far was found.
    pub referenced_levels: Vec<usize>,
    /// Those in scope, outermost first.
    pub ctes: Vec<Cte>,
    pub deferred: DeferredColumns,
    /// The SELECT of the innermost EXISTS that is being bound.
    pub only_exists: Option<NodeId>,
    /// The operand whose field or element is being taken.
    pub taken_apart: Option<NodeId>,
    pub row_reading: crate::scope::RowReading,
    /// How many calls of aggregates and window functions have been given a column that no equal call shares.
    pub unshared_calls: usize,
    /// Set for the keys of a query with DISTINCT, which must be found equal to its outputs or to each other.
    pub shares_volatile_calls: bool,
    pub output_names: OutputNames,
    /// Whether a query is being bound that no row may come to need: that of an expression, a WITH or a function.
    may_be_unneeded: bool,
    /// The views that are being expanded, outermost first.
    pub views: Vec<Arc<View>>,
    /// The tables whose policies are being bound, outermost first. Those `views` are within the last.
    pub policies: Vec<Guarded>,
    /// Set for the statements within a CREATE SCHEMA: its name, which leads the search path, and its owner, who runs them.
    pub new_schema: Option<(String, model::RoleId)>,
    pub usage: Usage,
    pub calls: Calls,
    pub writes: Writes,
    pub relied_on: Vec<ObjectId>,
    pub locks_rows: bool,
    /// How many tables it reads at another moment than its own.
    pub past_reads: u32,
    /// Set while a part is bound that is of another moment than the statement. `catalog` is then of that one.
    pub other_moment: Option<crate::past::OtherMoment>,
    pub enums_of_pasts: Vec<model::catalog::Enums>,
    pub sequence_uses: SequenceUses,
    /// The outputs of queries that have one value in all their rows.
    pub constant_columns: std::collections::HashSet<ColumnId>,
    /// The columns in which arms of set operations give arrays that start at 0 as plain ones.
    pub united_vectors: Vec<ColumnId>,
    pub recorder: Recorder,
    pub modifiers: Modifiers,
    pub collations: Collations,
    pub shapes: RowShapes,
    /// The first right to a relation's rows that the plan needs and lacks.
    pub denial: Option<SqlError>,
    /// Set if the plan will be thrown away, as that of a view which is being defined is.
    pub is_only_checked: bool,
    pub prepared_literals: PreparedLiterals,
    pub parameters: Parameters<'a>,
    pub parameter_uses: ParameterUses,
    pub locks: Locks,
    pub notices: Vec<SqlError>,
    pub size: StatementSize,
}

/// What is known so far about the statement's writes.
#[derive(Default)]
pub(crate) struct Writes {
    /// The tables that the statement writes to.
    pub targets: Vec<Target>,
    /// Set until the statement's first WITH, or the place where that would be, has been reached.
    pub are_allowed_in_with: bool,
    pub has_any_in_with: bool,
    /// The WITH queries that write, and whether any of them has been read.
    pub in_with: Vec<CteId>,
    pub has_read_one_in_with: bool,
    pub earlier: EarlierWrites,
    pub referrers: Vec<Referrers>,
    /// For each update, the columns of its new rows and of its old.
    pub updated_rows: Vec<(Vec<Column>, Vec<Column>)>,
    /// Whether the write that is being bound changes one row at most, and has made all of its calls by then.
    pub is_one_row: bool,
    /// The table that is loaded with COPY FREEZE.
    pub frozen: Option<Arc<Table>>,
    pub feed: Option<Feed>,
    /// Whether each value that is stored already is of its column's domain. As in PostgreSQL, it is then not checked again.
    pub has_values_of_domains: bool,
    /// Whether the write that is being bound looks at its target's values.
    pub reads_target: bool,
    /// Set while `excluded` is in scope, after the target.
    pub has_excluded: bool,
    /// The row id of the scan in which it looks for rows, and what it does to them all. MERGE does no one thing.
    pub search: Option<(Column, Option<PolicyCommand>)>,
}

impl<'a> Binder<'a> {
    pub fn new(environment: &'a dyn Environment, parameters: Parameters<'a>) -> Self {
        Self {
            environment,
            catalog: environment.catalog().clone(),
            columns: Columns::default(),
            levels: Vec::new(),
            referenced_levels: Vec::new(),
            ctes: Vec::new(),
            deferred: DeferredColumns::default(),
            only_exists: None,
            united_vectors: Vec::new(),
            taken_apart: None,
            row_reading: Default::default(),
            unshared_calls: 0,
            shares_volatile_calls: false,
            output_names: OutputNames::default(),
            may_be_unneeded: false,
            views: Vec::new(),
            policies: Vec::new(),
            new_schema: None,
            usage: Usage::default(),
            calls: Calls::default(),
            writes: Writes::default(),
            relied_on: Vec::new(),
            sequence_uses: SequenceUses::default(),
            constant_columns: Default::default(),
            recorder: Recorder::default(),
            modifiers: Modifiers::default(),
            collations: Collations::new(environment.catalog().locale()),
            shapes: RowShapes::default(),
            denial: None,
            is_only_checked: false,
            prepared_literals: PreparedLiterals::default(),
            parameters,
            parameter_uses: ParameterUses::default(),
            locks: Locks::default(),
            locks_rows: false,
            past_reads: 0,
            other_moment: None,
            enums_of_pasts: Vec::new(),
            notices: Vec::new(),
            size: StatementSize::default(),
        }
    }

    /// A binder for text that the catalog keeps, which has no parameters and nothing of this statement in scope.
    /// It has this one's role, search path, catalog, moment and locale. Its denial is not the statement's, so what it binds must need no right, or never run.
    pub fn for_stored_text(&self) -> Binder<'a> {
        let binder = Binder::new(self.environment, Parameters::Values(&[]));
        let calls = Calls { frame: self.calls.frame.clone(), ..Calls::default() };
        Binder {
            catalog: self.catalog.clone(),
            is_only_checked: true,
            calls,
            new_schema: self.new_schema.clone(),
            other_moment: self.other_moment.clone(),
            collations: self.collations.of_same_locale(),
            ..binder
        }
    }

    /// The same, for text that is only checked.
    pub fn describing(&self) -> Binder<'a> {
        Binder { parameters: Parameters::Types(&[]), ..self.for_stored_text() }
    }

    /// Binds with nothing of the queries around it in scope.
    pub fn apart<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer = (
            std::mem::take(&mut self.levels),
            std::mem::take(&mut self.ctes),
            std::mem::take(&mut self.referenced_levels),
        );
        let bound = bind(self);
        (self.levels, self.ctes, self.referenced_levels) = outer;
        bound
    }

    pub fn perhaps_unneeded<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer = std::mem::replace(&mut self.may_be_unneeded, true);
        let bound = bind(self);
        self.may_be_unneeded = outer;
        bound
    }

    /// Whether the failure of a constant is left to the running query, which fails only if a row needs that part of it.
    pub fn leaves_to_query(&self, error: &SqlError) -> bool {
        let is_about_value = !matches!(&error.state.as_str()[..2], "08" | "0A" | "40" | "53" | "54" | "57" | "XX");
        self.may_be_unneeded && is_about_value
    }

    /// Like [`Self::constant`], for a value that the running query can compute too.
    pub fn constant_if_valid(&mut self, expr: &Expr) -> Result<Option<Value>> {
        self.constant(expr).or_else(|error| if self.leaves_to_query(&error) { Ok(None) } else { Err(error) })
    }

    pub fn lock(&mut self, object: ObjectId, mode: LockMode) {
        self.locks.add(&self.catalog, object, mode);
    }

    pub fn notice(&mut self, state: SqlState, message: String) {
        self.notices.push(SqlError::new(state, message));
    }

    /// A new column for the values of an expression.
    pub fn column_for(&mut self, name: impl Into<String>, expr: &Expr) -> Column {
        memory::checkpoint();
        let column = self.columns.add(name, expr.ty());
        self.columns.set_modifier(column, self.modifier_of_column(expr));
        self.collations.note(column, expr);
        let origin = expr.as_column().and_then(|copied| self.columns.origins.get(&copied.id).copied());
        self.columns.origins.extend(origin.map(|origin| (column.id, origin)));
        column
    }

    /// Whether the plan is meant to run, as far as is known yet.
    pub fn will_run(&self) -> bool {
        !self.is_describing() && !self.is_only_checked && self.denial.is_none()
    }

    /// The value of an expression that is the same for every row. While describing, parameters have none.
    ///
    /// The expression may be another role's, in a view. So it has none if it has an effect, or if it calls a user's
    /// function and the plan will not run.
    pub fn constant(&mut self, expr: &Expr) -> Result<Option<Value>> {
        let mut calls_routine = false;
        expr.visit(&mut |part| {
            calls_routine |=
                matches!(part, Expr::SystemFunctionCall { function, .. } if function.id == FunctionId::ROUTINE);
        });
        if expr.has_effect() || calls_routine && !self.will_run() {
            return self.record_evaluation(expr).map(|()| None);
        }
        self.evaluate(expr)
    }

    /// The same, for a value without which the statement cannot run. The statement's own text may have effects here.
    pub fn value_now(&mut self, expr: &Expr) -> Result<Option<Value>> {
        if !self.will_run() {
            return self.constant(expr);
        }
        if expr.has_effect() && (self.is_in_stored_text() || !self.calls.inlining.is_empty()) {
            return Err(SqlError::unsupported("a call with an effect where a view or a function needs a constant"));
        }
        self.evaluate(expr)
    }

    fn evaluate(&mut self, expr: &Expr) -> Result<Option<Value>> {
        let mut varies = false;
        expr.visit(&mut |part| varies |= matches!(part, Expr::Column(_) | Expr::Parameter(..)));
        match expr {
            Expr::Literal(value, _) => Ok(Some(value.clone())),
            _ if !varies => {
                self.record_evaluation(expr)?;
                self.calls.has_volatile_constant |= expr.is_volatile();
                let mut expr = expr.clone();
                self.prepared_literals.read(&mut expr)?;
                self.evaluate_constant(expr).map(Some).map_err(|error| self.without_hidden_values(error))
            }
            _ => Ok(None),
        }
    }

    /// A `regclass` literal may name a relation that this statement has made, which the session does not yet know.
    pub fn evaluate_constant(&self, mut expr: Expr) -> Result<Value> {
        expr.replace(&mut |part| {
            let Expr::Cast { input, to: to @ Type::Reg(model::Registry::Class), .. } = part else { return None };
            let Expr::Literal(Value::Text(text), Type::Unknown) = &**input else { return None };
            let relation = self.find_relation(&crate::syntax::parse_name(text).ok()?).ok()??;
            let is_new = self.environment.catalog().get(relation.id()).is_none();
            is_new.then(|| Expr::Literal(expr::reg_value(relation.id().0, &relation.name().name), *to))
        });
        self.read_enums_of_moment(&mut expr)?;
        self.evaluate_in_place(&expr)
    }

    /// Binds an expression that may use the rows of outer queries, but not those of its own. As in PostgreSQL, an
    /// aggregate or a type that `convert` rejects is reported before a variable.
    pub fn without_variables(
        &mut self,
        clause: Clause,
        expr: &ast::Expr,
        convert: impl FnOnce(Expr) -> Result<Expr>,
    ) -> Result<Expr> {
        let first_reference = self.referenced_levels.len();
        let bound = convert(self.in_clause(clause, |binder| binder.standalone(clause, expr))?)
            .map_err(|error| expr.blame_value(error))?;
        if self.referenced_levels[first_reference..].contains(&(self.levels.len() - 1)) {
            let message = format!("a limit or an offset in {} must not contain variables", clause.name());
            return Err(expr.blame_value(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)));
        }
        Ok(bound)
    }

    /// Goes one level deeper into the statement.
    pub fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        // Enough to drop a plan with as many joins as `StatementSize` allows, which takes over 2 MiB in an optimised build.
        const RED_ZONE_BYTES: usize = 4 << 20;
        memory::checkpoint();
        self.size.descend(self.columns.count())?;
        let bound = stacker::maybe_grow(RED_ZONE_BYTES, 8 * RED_ZONE_BYTES, || bind(self));
        self.size.ascend();
        bound
    }

    pub fn copy_of(&mut self, expr: &Expr) -> Result<Expr> {
        self.recorder.note_copy(expr);
        self.size.count_copy(expr)?;
        Ok(expr.clone())
    }
}

/// Whether a schema's name is one of those that are kept for the system.
pub(crate) fn is_reserved(schema: &str) -> bool {
    schema.starts_with("pg_") || schema == "information_schema"
}
