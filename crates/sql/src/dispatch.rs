//! Binds one statement: hands its command to the code for that kind, and collects what the session needs to run it.

use std::sync::Arc;

use model::catalog::{Sequence, Table};
use model::{LockMode, ObjectId, Result, SqlError, SqlState, Type, Value};
use plan::logical::{Logical, Query};

use crate::ast::MAX_DEPTH;
use crate::column_names::column_positions;
use crate::define::Definer;
use crate::invocation::Invocation;
use crate::parameters::Parameters;
use crate::parsed::Parsed;
use crate::scope::Clause;
use crate::syntax::{Command, Name, too_complex};
use crate::{Environment, Statement, Vacancy, Write, WriteVerb};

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
    pub vacancy: Option<Vacancy>,
    /// The table that it loads with COPY FREEZE, which must be new.
    pub frozen: Option<Arc<Table>>,
    /// Whether an inlined function reads a table, and should see what the statement's other calls have written.
    pub has_volatile_reads: bool,
    /// The tables that it reads, and those that its plan reads for a VOLATILE function.
    /// A partition counts as its table, and all that is no plain table as [`crate::SYSTEM_STATE`].
    pub tables_read: Vec<ObjectId>,
    pub read_by_volatile: Vec<(ObjectId, crate::Repeats)>,
    /// What its VOLATILE calls that are made once have read, apart from tables. They may themselves have changed it.
    pub read_by_made_calls: Vec<(ObjectId, crate::Repeats)>,
    /// Whether one of its constants, such as an OFFSET, may have another value the next time that it is bound.
    pub has_volatile_constant: bool,
    /// Whether its own `set_config` must not change the search path, since a function that it calls would miss that.
    pub relies_on_search_path: bool,
    /// Nor may its functions change these settings, which its plan has as constants.
    pub settings_read_early: Vec<String>,
    /// The names of the functions that it calls, without their schemas.
    pub called_names: Vec<String>,
    /// Whether one of those is a built-in function with an effect, though the call may have left only its result in the plan.
    pub names_effect: bool,
    /// A call that must be made first. The statement is then of no use, and must be bound again with the result.
    pub call: Option<Box<Invocation>>,
    /// Any number of the first of these may be made after it, in their order, before the statement is bound again.
    pub later_calls: Vec<(crate::CallKey, Invocation)>,
}

impl Bound {
    /// Its own query, and those that compute what its call needs.
    pub fn queries(&self) -> impl Iterator<Item = &Query> {
        let procedure = if let Statement::Call(call) = &self.statement { Some(call) } else { None };
        let calls = self.call.iter().chain(procedure);
        let effects = calls.clone().flat_map(|call| &call.earlier_effect).map(|effect| &effect.query);
        let values = calls.clone().flat_map(|call| &call.earlier_values).map(|values| &values.query);
        let arguments = calls.map(|call| &call.arguments);
        self.statement.query().into_iter().chain(arguments).chain(effects).chain(values)
    }
}

pub fn bind(parsed: &Parsed, environment: &dyn Environment, parameters: Parameters) -> Result<Bound> {
    if let Parameters::Types(declared) = parameters
        && declared.iter().any(|ty| ty.enum_id().is_some())
    {
        let resolve = |ty: &Type| crate::user_types::parameter_type(environment.catalog(), *ty);
        let types = declared.iter().map(resolve).collect::<Result<Vec<_>>>()?;
        if types != declared {
            return bind(parsed, environment, Parameters::Types(&types));
        }
    }
    let first = Attempt::new(parsed, Definer::new(environment, parameters));
    let Parameters::Types(given) = parameters else { return first.bound };
    let mut types = first.bound.as_ref().map(|bound| bound.parameter_types.clone()).ok();
    if first.may_depend_on_order {
        let mut definer = Definer::new(environment, parameters);
        definer.parameter_uses.is_in_postgres_order = true;
        match Attempt::new(parsed, definer).bound {
            Ok(bound) => types = Some(bound.parameter_types),
            Err(error) if error.state == SqlState::AMBIGUOUS_PARAMETER => return Err(error),
            // Where PostgreSQL's order gives types that do not fit, those of the first attempt stand.
            Err(_) => {}
        }
    }
    match types {
        // A use that came before the deciding one has had no type.
        Some(types) if types != given => {
            Attempt::new(parsed, Definer::new(environment, Parameters::Types(&types))).bound
        }
        _ => first.bound,
    }
}

/// One binding of a statement.
struct Attempt {
    bound: Result<Bound>,
    may_depend_on_order: bool,
}

impl Attempt {
    fn new(parsed: &Parsed, mut definer: Definer) -> Self {
        let _inference = expr::ParameterInference::begin();
        let statement = definer.statement(parsed);
        let may_depend_on_order = definer.parameter_uses.may_depend_on_order(statement.is_err());
        Self { bound: definer.into_bound(parsed, statement), may_depend_on_order }
    }
}

impl Definer<'_> {
    fn statement(&mut self, parsed: &Parsed) -> Result<Statement> {
        let command = parsed.command();
        self.begin_calls(parsed);
        self.writes.feed = parsed.feed_rows.map(crate::feed::Feed::new);
        self.parameter_uses.domains = parsed.parameter_domains.clone();
        self.prepared_literals.context = parsed.prepared_in.clone();
        self.command(command).or_else(|error| self.stand_in_for(command).ok_or(error))
    }

    fn into_bound(self, parsed: &Parsed, statement: Result<Statement>) -> Result<Bound> {
        let Definer { mut binder, continued_sequences, dropped_at_commit, vacancy, .. } = self;
        let mut statement = statement.map_err(|error| binder.with_type_names(binder.refuse_row_type(error)))?;
        binder.check_volatile_reads(&statement)?;
        binder.settle_pending_from_item(&statement);
        if let Some(denial) = binder.denial.take().filter(|_| !binder.is_describing()) {
            return Err(denial);
        }
        if let Some(query) = statement.query_mut() {
            check_depth(&query.root, 0)?;
            binder.read_enum_literals(&mut query.root)?;
            binder.sequence_uses.check_order(query)?;
        }
        if let Statement::Query(query) | Statement::Write(Write { verb: WriteVerb::Select, query, .. }) = &mut statement
            && let Some(max_rows) = parsed.max_rows
        {
            crate::sequence_uses::spare_unread_rows(&mut query.root, max_rows);
        }
        let parameter_types = binder.parameter_types();
        if binder.locks_rows
            && matches!(&statement, Statement::Query(it) if crate::search_for_locked_rows(it).is_some())
        {
            binder.locks.weaken_to_rows();
        }
        let locks = binder.locks.take_in_order(binder.environment.catalog());
        Ok(Bound {
            statement,
            parameter_types,
            relies_on_search_path: binder.relies_on_search_path(),
            names_effect: binder.names_effect(),
            locks_rows: binder.locks_rows && !locks.is_empty(),
            locks,
            relied_on: binder.relied_on,
            continued_sequences,
            notices: binder.notices,
            dropped_at_commit,
            vacancy,
            frozen: binder.writes.frozen,
            has_volatile_reads: !binder.calls.volatile_reads.is_empty(),
            has_volatile_constant: binder.calls.has_volatile_constant,
            settings_read_early: match binder.calls.has_setting_routine {
                true => binder.calls.settings_read_early,
                false => Vec::new(),
            },
            tables_read: binder.calls.tables_read,
            read_by_volatile: binder.calls.read_by_volatile,
            read_by_made_calls: binder.calls.read_by_made_calls,
            called_names: binder.calls.names.into_iter().collect(),
            call: binder.calls.pending.map(Box::new),
            later_calls: binder.calls.later.wanted,
        })
    }

    pub fn command(&mut self, command: &Command) -> Result<Statement> {
        Ok(match command {
            Command::Query(query) if let Some(statement) = self.truncate_error_log(query)? => statement,
            Command::Query(query) => {
                self.writes.are_allowed_in_with = true;
                let mut rows = self.query(query)?;
                for (_, output) in rows.outputs.iter_mut().filter(|_| self.calls.variables.list.is_empty()) {
                    *output = list_of_type_names(std::mem::replace(output, expr::Expr::TRUE))?;
                }
                // The fields of a PL/pgSQL record are those of a plan, too.
                if !self.calls.variables.list.is_empty() {
                    self.fold_modifiers(rows.outputs.iter().filter_map(|(_, output)| output.as_column()));
                }
                match self.writes.targets.first().map(|target| target.table.clone()) {
                    Some(table) => Statement::Write(self.finish_write(WriteVerb::Select, table, rows, true)?),
                    None => Statement::Query(self.finish(rows)?),
                }
            }
            Command::Write(write) => self.write(write)?,
            Command::Refused(error) => return Err(error.clone()),
            Command::Session(statement) => Statement::clone(statement),
            Command::Explain { command, analyze, style } => {
                let statement = Box::new(self.command(command)?);
                if statement.query().is_none() && statement.as_owner().is_none() && !self.is_describing() {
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
            Command::CreateSchema { name, owner, if_not_exists, elements } => {
                self.create_schema(name.as_deref(), owner, *if_not_exists, elements)?
            }
            Command::RenameSchema { old, new } => self.rename_schema(old, new)?,
            Command::Type(command) => self.type_command(command)?,
            Command::Prepare(prepare) => self.prepare(prepare)?,
            Command::DropNothing { tag, notices } => {
                notices.iter().for_each(|notice| self.notice(SqlState::SUCCESSFUL_COMPLETION, notice.clone()));
                Statement::Define { tag, changes: Vec::new() }
            }
            Command::GiveSchema { name, owner } => self.give_schema(name, owner)?,
            Command::CreateTable(create) => self.create_table(create)?,
            Command::CloneTable(command) => self.clone_table(command)?,
            Command::Undrop(name) => self.undrop_table(name)?,
            Command::Partition(command) => self.partition_command(command)?,
            Command::CreateIndex { name, if_not_exists, table, columns, key, method, predicate } => {
                self.create_index(name.as_deref(), *if_not_exists, table, columns, (*key, *method), predicate.as_ref())?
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
            Command::ResourceGroup(command) => self.resource_group_command(command)?,
            Command::Subscription(name, command) => self.subscription_command(name, command)?,
            Command::Role(command) => self.role_command(command)?,
            Command::Grant(command) => self.grant_command(command)?,
            Command::Policy(statement) => self.policy_statement(statement)?,
            Command::Database(name, action) => self.database_statement(name, action)?,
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
}

fn check_depth(plan: &Logical, depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        return Err(too_complex());
    }
    plan.inputs().into_iter().try_for_each(|input| check_depth(input, depth + 1))
}

/// Tools list a function's types as `COALESCE(proallargtypes::regtype[], proargtypes::regtype[])::text[]`. The second array
/// starts at 0 and the first at 1, which no one type here can hold. Drivers drop the bounds, so a client is sent none.
fn list_of_type_names(output: expr::Expr) -> Result<expr::Expr> {
    Ok(match output {
        expr::Expr::Cast { input, to, explicit } if input.ty() == model::Type::TYPE_ARRAY => {
            expr::Expr::Cast { input: Box::new(expr::ignoring_subscripts(*input)?), to, explicit }
        }
        other => other,
    })
}
