//! The state of binding one statement, and the limits that keep a hostile one from exhausting the process.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use expr::system::FunctionId;
use expr::{Column, ColumnId, Expr};
use model::catalog::{Catalog, CatalogChange, Sequence, Table, View};
use model::{LockMode, ObjectId, Result, SqlError, SqlState, Type, Value};
use plan::Columns;
use plan::logical::Logical;

use crate::ast::MAX_DEPTH;
use crate::calls::Calls;
use crate::column_names::column_positions;
use crate::deferred::Deferred;
use crate::earlier_writes::EarlierWrites;
use crate::invocation::Invocation;
use crate::letter_case::LetterCases;
use crate::mentions::Mention;
use crate::modifiers::Modifiers;
use crate::orphans::Referrers;
use crate::prepared_literals::PreparedLiterals;
use crate::recorder::Recorder;
use crate::relation::Usage;
use crate::scope::{Clause, Cte, Level, Shape};
use crate::sequence_uses::SequenceUses;
use crate::syntax::{Command, Name, Parsed, ast, too_complex};
use crate::{Environment, Statement, Target, Write, WriteVerb};

/// Views and BETWEEN can each double a statement with a few more words. These bound what it may grow to.
const MAX_JOINS: usize = 5000;
const MAX_COLUMNS: usize = 1_000_000;
const MAX_COPIED_NODES: usize = 2_000_000;

#[derive(Clone, Copy)]
pub enum Parameters<'a> {
    /// Only describing. Types that are `Unknown`, or beyond the end, are inferred; any still unknown become text.
    Types(&'a [Type]),
    Values(&'a [(Value, Type)]),
}

pub struct Bound {
    pub statement: Statement,
    pub parameter_types: Vec<Type>,
    /// The session takes these, then takes its snapshot, and binds again if the catalog moved meanwhile.
    pub locks: Vec<(ObjectId, LockMode)>,
    /// The functions, views and foreign keys that gave it its meaning. It does not lock those.
    pub relied_on: Vec<ObjectId>,
    /// The sequences that it gives new counters, which must go on from where the old ones stand.
    pub continued_sequences: Vec<Arc<Sequence>>,
    /// Some are for FOR UPDATE or FOR SHARE.
    pub locks_rows: bool,
    /// Such as `table "t" does not exist, skipping`.
    pub notices: Vec<SqlError>,
    /// A table that it creates ON COMMIT DROP.
    pub dropped_at_commit: Option<ObjectId>,
    /// The table that it loads with COPY FREEZE, which must be new.
    pub frozen: Option<Arc<Table>>,
    /// Whether an inlined function reads a table, and should see what the statement's other calls have written.
    pub has_volatile_reads: bool,
    /// The names of the functions that it calls, without their schemas.
    pub called_names: Vec<String>,
    /// A call that must be made first. The statement is then of no use, and must be bound again with the result.
    pub call: Option<Box<Invocation>>,
}

pub fn bind(parsed: &Parsed, environment: &dyn Environment, parameters: Parameters) -> Result<Bound> {
    let bound = Binder::new(environment, parameters).bind(parsed)?;
    match parameters {
        // Each use of a parameter inferred its type alone. Now they must all agree.
        Parameters::Types(given) if given != bound.parameter_types => {
            Binder::new(environment, Parameters::Types(&bound.parameter_types)).bind(parsed)
        }
        _ => Ok(bound),
    }
}

pub(crate) struct Binder<'a> {
    pub environment: &'a dyn Environment,
    /// The environment's, after `changes`.
    pub catalog: Catalog,
    pub changes: Vec<CatalogChange>,
    pub columns: Columns,
    /// The queries that are being bound, outermost first.
    pub levels: Vec<Level>,
    /// The level at which each column reference so far was found.
    pub referenced_levels: Vec<usize>,
    /// Those in scope, outermost first.
    pub ctes: Vec<Cte>,
    pub deferred: HashMap<ColumnId, Deferred>,
    /// The SELECT of the innermost EXISTS that is being bound.
    pub only_exists: Option<*const ast::Select>,
    /// The operand whose field or element is being taken.
    pub taken_apart: Option<*const ast::Expr>,
    pub row_reading: crate::scope::RowReading,
    /// How many calls of aggregates and window functions have been given a column that no equal call shares.
    pub unshared_calls: usize,
    /// Set for the keys of a query with DISTINCT, which must be found equal to its outputs or to each other.
    pub shares_volatile_calls: bool,
    /// The name of the column of each scalar subquery that has been bound.
    pub subquery_names: HashMap<*const ast::Query, String>,
    /// Whether a query is being bound that no row may come to need: that of an expression, a WITH or a function.
    may_be_unneeded: bool,
    /// The views that are being expanded, outermost first.
    pub views: Vec<Arc<View>>,
    pub usage: Usage,
    pub calls: Calls,
    /// The tables that the statement writes to.
    pub targets: Vec<Target>,
    /// Set until the statement's first WITH, or the place where that would be, has been reached.
    pub may_write_in_with: bool,
    pub has_writes_in_with: bool,
    pub earlier_writes: EarlierWrites,
    pub referrers: Vec<Referrers>,
    /// For each update, the columns of its new rows and of its old.
    pub updated_rows: Vec<(Vec<Column>, Vec<Column>)>,
    /// Whether the write that is being bound changes one row at most, and has made all of its calls by then.
    pub writes_one_row: bool,
    pub relied_on: Vec<ObjectId>,
    pub continued_sequences: Vec<Arc<Sequence>>,
    pub locks_rows: bool,
    pub sequence_uses: SequenceUses,
    /// Set while a view, default or check is being defined.
    pub recorder: Option<Box<Recorder>>,
    pub modifiers: Modifiers,
    pub dropped_at_commit: Option<ObjectId>,
    pub frozen: Option<Arc<Table>>,
    /// The one collation that the statement's COLLATE clauses name.
    pub collation: Option<String>,
    /// Those that the views, defaults and checks which it reads name.
    pub stored_collations: BTreeSet<String>,
    pub letter_cases: LetterCases,
    /// The fields of the records that the statement makes. A [`model::RowShape`] is a position here.
    pub shapes: Vec<Shape>,
    /// The first right to a relation's rows that the plan needs and lacks.
    pub denial: Option<SqlError>,
    /// Set if the plan will be thrown away, as that of a view which is being defined is.
    pub is_only_checked: bool,
    pub prepared_literals: PreparedLiterals,
    parameters: Parameters<'a>,
    inferred_types: Vec<Type>,
    pub locks: Vec<(ObjectId, LockMode)>,
    notices: Vec<SqlError>,
    depth: usize,
    joins: usize,
    copied_nodes: usize,
}

impl<'a> Binder<'a> {
    pub fn new(environment: &'a dyn Environment, parameters: Parameters<'a>) -> Self {
        Self {
            environment,
            catalog: environment.catalog().clone(),
            changes: Vec::new(),
            columns: Columns::default(),
            levels: Vec::new(),
            referenced_levels: Vec::new(),
            ctes: Vec::new(),
            deferred: HashMap::new(),
            only_exists: None,
            taken_apart: None,
            row_reading: Default::default(),
            unshared_calls: 0,
            shares_volatile_calls: false,
            subquery_names: HashMap::new(),
            may_be_unneeded: false,
            views: Vec::new(),
            usage: Usage::default(),
            calls: Calls::default(),
            targets: Vec::new(),
            may_write_in_with: false,
            has_writes_in_with: false,
            earlier_writes: EarlierWrites::default(),
            referrers: Vec::new(),
            updated_rows: Vec::new(),
            writes_one_row: false,
            relied_on: Vec::new(),
            continued_sequences: Vec::new(),
            sequence_uses: SequenceUses::default(),
            recorder: None,
            modifiers: Modifiers::default(),
            dropped_at_commit: None,
            frozen: None,
            collation: None,
            stored_collations: BTreeSet::new(),
            letter_cases: LetterCases::default(),
            shapes: Vec::new(),
            denial: None,
            is_only_checked: false,
            prepared_literals: PreparedLiterals::default(),
            parameters,
            inferred_types: Vec::new(),
            locks: Vec::new(),
            locks_rows: false,
            notices: Vec::new(),
            depth: 0,
            joins: 0,
            copied_nodes: 0,
        }
    }

    /// A binder for text that the catalog keeps, which has no parameters and nothing of this statement in scope.
    /// Its denial is not the statement's, so what it binds must need no right, or never run.
    pub fn for_stored_text(&self) -> Binder<'a> {
        let binder = Binder::new(self.environment, Parameters::Values(&[]));
        Binder { catalog: self.catalog.clone(), is_only_checked: true, ..binder }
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

    fn bind(mut self, parsed: &Parsed) -> Result<Bound> {
        let command = parsed.command();
        self.begin_calls(parsed);
        self.prepared_literals.context = parsed.prepared_in.clone();
        let statement = self.command(command).or_else(|error| self.stand_in_for(command).ok_or(error));
        let mut statement = statement.map_err(|error| self.refuse_row_type(error))?;
        self.check_volatile_reads(&statement)?;
        if let Some(denial) = self.denial.take().filter(|_| !self.is_describing()) {
            return Err(denial);
        }
        if let Some(query) = statement.query_mut() {
            check_depth(&query.root, 0)?;
            self.sequence_uses.check_order(query)?;
            if self.is_describing() {
                query.root.visit(&mut |node| node.exprs().into_iter().for_each(|expr| self.infer_from(expr)));
            }
        }
        if let Statement::Query(query) | Statement::Write(Write { verb: WriteVerb::Select, query, .. }) = &mut statement
            && let Some(most_rows) = parsed.most_rows
        {
            crate::sequence_uses::spare_unread_rows(&mut query.root, most_rows);
        }
        let parameter_types = match self.parameters {
            Parameters::Values(values) => values.iter().map(|(_, ty)| *ty).collect(),
            Parameters::Types(given) => (0..given.len().max(self.inferred_types.len()))
                .map(|n| given.get(n).into_iter().chain(self.inferred_types.get(n)).find(|ty| **ty != Type::Unknown))
                .map(|ty| ty.copied().unwrap_or(Type::Text))
                .collect(),
        };
        // One order for all statements, so that two of them alone cannot deadlock. Sequences come last, since a write
        // locks one only when it draws from it.
        let catalog = self.environment.catalog();
        self.locks.sort_by_key(|(object, mode)| (catalog.sequence(*object).is_some(), *object, mode.rank()));
        self.locks.dedup();
        Ok(Bound {
            statement,
            parameter_types,
            locks_rows: self.locks_rows && !self.locks.is_empty(),
            locks: self.locks,
            relied_on: self.relied_on,
            continued_sequences: self.continued_sequences,
            notices: self.notices,
            dropped_at_commit: self.dropped_at_commit,
            frozen: self.frozen,
            has_volatile_reads: !self.calls.volatile_reads.is_empty(),
            called_names: self.calls.names.into_iter().collect(),
            call: self.calls.pending.map(Box::new),
        })
    }

    pub fn command(&mut self, command: &Command) -> Result<Statement> {
        Ok(match command {
            Command::Query(query) if let Some(statement) = self.truncate_error_log(query)? => statement,
            Command::Query(query) => {
                self.may_write_in_with = true;
                let rows = self.query(query)?;
                // The fields of a PL/pgSQL record are those of a plan, too.
                if !self.calls.variables.list.is_empty() {
                    self.fold_modifiers(rows.outputs.iter().filter_map(|(_, output)| output.as_column()));
                }
                match self.targets.first() {
                    Some(target) => self.finish_write(WriteVerb::Select, target.table.clone(), rows, true)?,
                    None => Statement::Query(self.finish(rows)?),
                }
            }
            Command::Write(write) => self.write(write)?,
            Command::Refused(error) => return Err(error.clone()),
            Command::Session(statement) => Statement::clone(statement),
            Command::Explain { command, analyze, style } => {
                let statement = Box::new(self.command(command)?);
                if statement.query().is_none() && statement.as_owner().is_none() {
                    return Err(SqlError::unsupported("EXPLAIN of a statement without a plan"));
                }
                if !analyze {
                    self.locks.clear();
                }
                let expressions = !self.has_hidden_constants();
                Statement::Explain {
                    statement,
                    analyze: *analyze,
                    style: crate::ExplainStyle { expressions, ..*style },
                }
            }
            Command::Declare { cursor, query, hold } => {
                let rows = self.query(query)?;
                Statement::Declare { cursor: cursor.clone(), query: self.finish(rows)?, hold: *hold }
            }
            Command::Execute { name, arguments } => {
                let argument = |argument| {
                    let argument = self.standalone(Clause::Argument, argument)?;
                    Ok((self.value_now(&argument)?.unwrap_or(Value::Null), argument.ty()))
                };
                Statement::Execute {
                    name: name.clone(),
                    arguments: arguments.iter().map(argument).collect::<Result<_>>()?,
                }
            }
            Command::Copy(copy) => self.copy(copy)?,
            Command::CopyWithProgram if self.is_superuser() => {
                return Err(SqlError::unsupported("COPY with a program").hint("Use psql's \\copy instead."));
            }
            Command::CopyWithProgram => {
                let refusal = SqlError::denied("permission denied to COPY with a program");
                return Err(refusal.hint("Use psql's \\copy instead."));
            }
            Command::External(command) => self.external_command(command)?,
            Command::Analyze(names) => Statement::Analyze(self.tables_to_maintain(names, "analyze")?),
            Command::Vacuum(names) => Statement::Vacuum(self.tables_to_maintain(names, "vacuum")?),
            Command::Cluster { table, index } => self.cluster(table.as_deref(), index.as_deref())?,
            Command::Lock(names, mode, privileges) => {
                for name in names {
                    let table = self.table_for("LOCK", name)?;
                    self.require_on_rows(table.id, *privileges);
                    mode.inspect(|mode| self.lock(table.id, *mode));
                }
                Statement::Lock
            }
            Command::CreateSchema { name, owner, if_not_exists } => {
                self.create_schema(name.as_deref(), owner, *if_not_exists)?
            }
            Command::GiveSchema { name, owner } => self.give_schema(name, owner)?,
            Command::CreateTable(create) => self.create_table(create)?,
            Command::Partition(command) => self.partition_command(command)?,
            Command::CreateIndex { name, if_not_exists, table, columns, key } => {
                self.create_index(name.as_deref(), *if_not_exists, table, columns, *key)?
            }
            Command::CreateSequence { name, temporary, if_not_exists, clauses } => {
                self.create_sequence(name, *temporary, *if_not_exists, clauses)?
            }
            Command::AlterSequence { name, if_exists, clauses } => self.alter_sequence(name, *if_exists, clauses)?,
            Command::DropIndex { names, if_exists, cascade } => self.drop_indexes(names, *if_exists, *cascade)?,
            Command::CreateView(create) => self.create_view(create)?,
            Command::CreateMaterializedView(create) => self.create_materialized_view(create)?,
            Command::Refresh { name, with_data } => self.refresh(name, *with_data)?,
            Command::Validate(validation) => self.violations(validation)?,
            Command::ReferentialAction(changes) => self.referential_action(changes)?,
            Command::SetConstraints { names, is_deferred } => self.set_constraints(names, *is_deferred)?,
            Command::Refill(view) => self.refill_by_id(*view)?,
            Command::CreateRoutine(create) => self.create_routine(create)?,
            Command::AlterRoutine(name, alteration) => self.alter_routine(name, alteration)?,
            Command::GiveRoutine(name, owner) => self.give_routine(name, owner)?,
            Command::DropRoutines { names, if_exists, cascade } => {
                self.drop_named_routines(names, *if_exists, *cascade)?
            }
            Command::Call(call) => self.call_procedure(call)?,
            Command::Do(body) => self.anonymous_block(body)?,
            Command::Alter { kind, name, if_exists, only, actions } => {
                self.alter(*kind, name, *if_exists, *only, actions)?
            }
            Command::Drop { kind, names, if_exists, cascade } => {
                self.drop_objects(*kind, names, *if_exists, *cascade)?
            }
            Command::Comment(subject, text) => self.comment(subject, text)?,
            Command::Truncate { names, restarts_identity, cascade } => {
                self.truncate(names, *restarts_identity, *cascade)?
            }
            Command::Role(command) => self.role_command(command)?,
            Command::Grant(command) => self.grant_command(command)?,
        })
    }

    /// As in PostgreSQL, a table that is another's is passed over, with a warning if it was named.
    fn tables_to_maintain(&mut self, names: &[(Name, Vec<String>)], verb: &str) -> Result<Vec<Arc<Table>>> {
        let named = |(name, columns): &(Name, Vec<String>)| {
            let table = self.table_for(&verb.to_uppercase(), name)?;
            column_positions(&table, columns)?;
            Ok(table)
        };
        let tables: Vec<_> = match names {
            [] => self.catalog.tables().cloned().collect(),
            // A system relation is computed when it is read, so there is nothing to do for it.
            _ => names.iter().filter(|(name, _)| !self.is_system_relation(name)).map(named).collect::<Result<_>>()?,
        };
        let (own, others): (Vec<_>, _) = tables.into_iter().partition(|table| self.catalog.owns(self.user(), table.id));
        for table in others.iter().filter(|_| !names.is_empty()) {
            let message = format!("skipping \"{}\" --- only table or database owner can {verb} it", table.name.name);
            self.notice(SqlState::WARNING, message);
        }
        Ok(own)
    }

    pub fn lock(&mut self, object: ObjectId, mode: LockMode) {
        let ancestors = self.catalog.ancestors(object);
        if !ancestors.iter().any(|ancestor| self.locks.contains(&(*ancestor, LockMode::Exclusive))) {
            self.locks.push((object, mode));
            self.locks.extend(ancestors.into_iter().map(|ancestor| (ancestor, mode.intention())));
        }
    }

    /// Has the statement begin by letting others add rows to a table that it would have locked exclusively. They may
    /// need its sequences for that, so it is not done if one of those must stand still.
    pub fn admit_appenders(&mut self, table: ObjectId) {
        if !self.continued_sequences.is_empty() {
            return;
        }
        let is_needed = |id| id == table || self.environment.catalog().sequence(id).is_some();
        let exclusive = self.locks.iter_mut().filter(|(id, mode)| *mode == LockMode::Exclusive && is_needed(*id));
        exclusive.for_each(|(_, mode)| *mode = LockMode::Modify);
    }

    pub fn notice(&mut self, state: SqlState, message: String) {
        self.notices.push(SqlError::new(state, message));
    }

    /// A new column for the values of an expression.
    pub fn column_for(&mut self, name: impl Into<String>, expr: &Expr) -> Column {
        memory::checkpoint();
        let column = self.columns.add(name, expr.ty());
        self.columns.set_modifier(column, self.modifier_of_column(expr));
        self.letter_cases.note(column, expr);
        let origin = expr.as_column().and_then(|copied| self.columns.origins.get(&copied.id).copied());
        self.columns.origins.extend(origin.map(|origin| (column.id, origin)));
        column
    }

    pub fn is_describing(&self) -> bool {
        matches!(self.parameters, Parameters::Types(_))
    }

    pub fn parameter(&mut self, number: i32) -> Result<Expr> {
        let missing = || SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter ${number}"));
        let index = u16::try_from(number).ok().and_then(|number| number.checked_sub(1));
        let index = usize::from(index.ok_or_else(missing)?);
        let variables = self.calls.variables.clone();
        match self.parameters {
            _ if index < variables.numbered => self.variable(index, &[]),
            _ if !self.calls.inlining.is_empty() => Err(missing()),
            Parameters::Values(values) => {
                self.mention(|| Mention::Parameter(index));
                values.get(index).map(|(value, ty)| Expr::Literal(value.clone(), *ty)).ok_or_else(missing)
            }
            Parameters::Types(types) => {
                self.inferred_types.resize(self.inferred_types.len().max(index + 1), Type::Unknown);
                let given = types.get(index).copied().filter(|ty| *ty != Type::Unknown);
                let inferred = Some(self.inferred_types[index]).filter(|ty| *ty != Type::Text);
                Ok(Expr::Parameter(index as u16 + 1, given.or(inferred).unwrap_or(Type::Unknown)))
            }
        }
    }

    /// Notes the types that parameters took. Text is what one takes for want of a context, so any other type wins.
    pub fn infer_from(&mut self, expr: &Expr) {
        expr.visit(&mut |part| {
            if let Expr::Parameter(number, ty) = part
                && let inferred @ (Type::Unknown | Type::Text) = &mut self.inferred_types[usize::from(*number) - 1]
            {
                *inferred = ty.unconstrained();
            }
        });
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
            self.infer_from(expr);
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
        self.infer_from(expr);
        let mut varies = false;
        expr.visit(&mut |part| varies |= matches!(part, Expr::Column(_) | Expr::Parameter(..)));
        match expr {
            Expr::Literal(value, _) => Ok(Some(value.clone())),
            _ if !varies => {
                self.record_evaluation(expr)?;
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
        expr::evaluate_constant(&expr, self.environment.context())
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
        let bound = convert(self.in_clause(clause, |binder| binder.standalone(clause, expr))?)?;
        if self.referenced_levels[first_reference..].contains(&(self.levels.len() - 1)) {
            let message = format!("a limit or an offset in {} must not contain variables", clause.name());
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        Ok(bound)
    }

    /// Goes one level deeper into the statement.
    pub fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        const RED_ZONE_BYTES: usize = 512 << 10;
        if self.depth >= MAX_DEPTH || self.columns.count() > MAX_COLUMNS {
            return Err(too_complex());
        }
        memory::checkpoint();
        self.depth += 1;
        let bound = stacker::maybe_grow(RED_ZONE_BYTES, 8 * RED_ZONE_BYTES, || bind(self));
        self.depth -= 1;
        bound
    }

    /// Counts a step that makes the plan deeper without the statement's being nested.
    pub fn count_join(&mut self) -> Result<()> {
        self.joins += 1;
        if self.joins > MAX_JOINS { Err(too_complex()) } else { Ok(()) }
    }

    pub fn copy_of(&mut self, expr: &Expr) -> Result<Expr> {
        self.record_copy(expr);
        expr.visit(&mut |_| self.copied_nodes += 1);
        if self.copied_nodes > MAX_COPIED_NODES { Err(too_complex()) } else { Ok(expr.clone()) }
    }
}

fn check_depth(plan: &Logical, depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        return Err(too_complex());
    }
    plan.inputs().into_iter().try_for_each(|input| check_depth(input, depth + 1))
}

/// Whether a schema's name is one of those that are kept for the system.
pub(crate) fn is_reserved(schema: &str) -> bool {
    schema.starts_with("pg_") || schema == "information_schema"
}
