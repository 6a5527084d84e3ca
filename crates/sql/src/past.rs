//! Reads a table or a view as it was at an old commit, and lets a policy read the present from there.
//!
//! A table of another moment than its statement's gets an id and storages that nothing else has. So no rewrite, statistic
//! or shared scan can take it for the table of today, or of another moment.
//!
//! Invariant: old rows are read under today's grants. Today's policies choose among them, by today's rows of other tables.

use std::sync::Arc;

use expr::{Coercion, Expr};
use model::catalog::{Catalog, Drift, Moment, Past, PastUse, Relation, Table};
use model::{ObjectId, PastReads, Result, SqlError, SqlState, StorageId, Type, Value};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::refusal::refuse;
use crate::relation::{is_external, no_such_relation, without_partitions};
use crate::scope::{Clause, Source};
use crate::syntax::ast;

/// An old snapshot, with its position among those that the statement reads.
#[derive(Clone)]
pub(crate) struct NumberedPast {
    pub number: usize,
    pub past: Arc<Past>,
}

impl NumberedPast {
    pub fn storage(&self, storage: StorageId) -> Result<StorageId> {
        storage_at(storage, self.number)
    }
}

fn storage_at(storage: StorageId, moment: usize) -> Result<StorageId> {
    storage.at_moment(moment).ok_or_else(|| {
        let problem = format!("a statement may read at most {} moments", StorageId::MAX_MOMENTS);
        SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, problem)
    })
}

/// The moment of a part of a statement, where that is not the statement's own.
#[derive(Clone)]
pub(crate) enum OtherMoment {
    /// Within a view that is read FOR SYSTEM_TIME.
    Past(NumberedPast),
    /// Within a policy, under `ledgerline.as_of`.
    Present,
}

/// The system relations that are the same at every moment, since roles are always today's.
const ROLE_RELATIONS: [&str; 7] =
    ["pg_roles", "pg_user", "pg_group", "pg_authid", "pg_auth_members", "enabled_roles", "applicable_roles"];

/// The system functions that are, since they ask only about roles and settings.
const TIMELESS_FUNCTIONS: [&str; 5] = ["pg_has_role", "pg_get_userbyid", "to_regrole", "current_setting", "set_config"];

/// A text is a time if it can be read as one, and otherwise the name of a snapshot.
pub fn moment_of(text: &str, context: &expr::Context) -> Result<Moment> {
    let time =
        expr::coerce(Expr::Literal(Value::Text(text.to_owned()), Type::Text), Type::TimestampTz, Coercion::Explicit);
    match time.and_then(|time| expr::evaluate_constant(&time, context)) {
        Ok(Value::Int(time)) => Ok(Moment::Time(time as i64)),
        Err(error) if !error.state.is_caused_by_data() && error.state != SqlState::FEATURE_NOT_SUPPORTED => Err(error),
        _ => Ok(Moment::Named(text.to_owned())),
    }
}

impl Binder<'_> {
    pub fn read_past(&mut self, read: &ast::PastRead, alias: Option<&str>) -> Result<(Logical, Source)> {
        refuse(self.recorder.is_on(), "FOR SYSTEM_TIME in a view or a default")?;
        let is_cte = matches!(&read.name[..], [simple] if self.ctes.iter().any(|cte| cte.name == *simple));
        refuse(is_cte, "FOR SYSTEM_TIME of a WITH query")?;
        let Some(numbered) = self.past_at(&read.moment)? else { return self.read_relation(&read.name, alias) };
        let relation = self.relation_at(&read.name, &numbered.past)?;
        self.note_enums_of(&numbered.past.catalog);
        if matches!(relation, Relation::View(_)) {
            if numbered.past.catalog.locale() != self.catalog.locale() {
                return Err(SqlError::unsupported("FOR SYSTEM_TIME of a view from before the database had its locale")
                    .hint("SET ledgerline.as_of instead."));
            }
            if let Err(denial) = numbered.past.check_may_name(self.reader(), &relation) {
                self.deny(denial);
            }
            let catalog = numbered.past.catalog.clone();
            let read = |binder: &mut Self| binder.beyond_row_locks(|binder| binder.read_stored(&relation, alias));
            return self.at_other_moment(Some(OtherMoment::Past(numbered)), catalog, read);
        }
        let table = self.table_at(&read.name, &numbered.past, PastUse::Filtered)?;
        let id = table.id;
        let table = self.renamed_for_moment(&table, numbered.number)?;
        let (scan, source) = self.scan(&if read.only { without_partitions(&table) } else { table }, alias);
        self.forbid_ungranted(id, &scan.table.columns, &source);
        Ok((self.beyond_row_locks(|binder| binder.visible_rows(scan, id))?, source))
    }

    fn renamed_for_moment(&mut self, table: &Table, moment: usize) -> Result<Arc<Table>> {
        let mut table = table.clone();
        for partition in &mut table.partitioning.partitions {
            partition.storage = storage_at(partition.storage, moment)?;
            partition.id = partition.id.or(Some(table.id));
        }
        self.past_reads += 1;
        table.id = ObjectId(u32::MAX - self.past_reads);
        table.foreign_keys.clear();
        Ok(Arc::new(table))
    }

    /// A table of the binder's catalog, as the plan must name it.
    pub fn at_moment_in_force(&mut self, table: &Arc<Table>) -> Result<Arc<Table>> {
        match &self.other_moment {
            Some(OtherMoment::Past(numbered)) => self.renamed_for_moment(table, numbered.number),
            Some(OtherMoment::Present) if !table.name.is_temporary() => {
                self.renamed_for_moment(table, PastReads::PRESENT)
            }
            _ => Ok(table.clone()),
        }
    }

    /// The old snapshot that the part which is being bound is of, if any.
    pub fn past_in_force(&self) -> Option<&Past> {
        match &self.other_moment {
            Some(OtherMoment::Past(numbered)) => Some(&numbered.past),
            Some(OtherMoment::Present) => None,
            None => self.environment.as_of().map(Arc::as_ref),
        }
    }

    /// Set if the binder's catalog has the rights of a later commit than its definitions.
    pub fn drift(&self) -> Option<&Drift> {
        match self.other_moment {
            Some(_) => self.past_in_force().map(|past| &*past.drift),
            None => self.environment.drift(),
        }
    }

    pub fn in_the_present<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        match self.environment.as_of() {
            _ if self.past_in_force().is_none() => bind(self),
            Some(past) => self.at_other_moment(Some(OtherMoment::Present), past.drift.now.clone(), bind),
            None => self.at_other_moment(None, self.environment.catalog().clone(), bind),
        }
    }

    fn at_other_moment<T>(
        &mut self,
        moment: Option<OtherMoment>,
        catalog: Catalog,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer_moment = std::mem::replace(&mut self.other_moment, moment);
        let outer_catalog = std::mem::replace(&mut self.catalog, catalog);
        // Equal calls at two moments may differ.
        let answered = std::mem::take(&mut self.calls.answered);
        let bound = bind(self);
        self.calls.answered = answered;
        self.catalog = outer_catalog;
        self.other_moment = outer_moment;
        bound
    }

    /// The plan can use a system relation, or call a function by itself, only at its statement's own moment.
    pub fn refuse_at_other_moment(&self, what: &str) -> Result<()> {
        match self.other_moment {
            None => Ok(()),
            Some(OtherMoment::Past(_)) => Err(SqlError::unsupported(format!("FOR SYSTEM_TIME of a view that {what}"))
                .hint("SET ledgerline.as_of instead.")),
            Some(OtherMoment::Present) => Err(SqlError::unsupported(format!(
                "under ledgerline.as_of, a policy that {what}"
            ))
            .hint("Have the policy read a table, or put that in a PL/pgSQL function that it calls with constants.")),
        }
    }

    pub fn check_system_relation_suits_moment(&self, name: &str) -> Result<()> {
        if ROLE_RELATIONS.contains(&name) { Ok(()) } else { self.refuse_at_other_moment(&format!("reads {name}")) }
    }

    /// Whether it is a system function that goes by the statement's own catalog, whatever the binder's is.
    pub fn asks_statements_catalog(&self, function: &str) -> bool {
        let system = self.environment.context().system.as_ref();
        !TIMELESS_FUNCTIONS.contains(&function)
            && !expr::has_function(function)
            && system.is_some_and(|system| !system.overloads(function).is_empty())
    }

    /// The names in a view were looked up with its owner's rights, which an old one lends only with HISTORY.
    pub fn require_name_in_old_view(&mut self, relation: &Relation) {
        let (Some(past), Some(view)) = (self.past_in_force(), self.views.last()) else { return };
        let user = self.user();
        if self.reader() == user
            && !past.lends_to(user, view.id)
            && let Err(denial) = past.check_may_name(user, relation)
        {
            self.deny(denial);
        }
    }

    /// `None` if the moment is not known, and the plan will not run.
    pub fn past_at(&mut self, moment: &ast::Expr) -> Result<Option<NumberedPast>> {
        let mut value = self.apart(|binder| binder.standalone(Clause::Argument, moment))?;
        refuse(value.is_volatile(), "a volatile moment in FOR SYSTEM_TIME")?;
        let is_text = matches!(value.ty(), Type::Text | Type::Varchar(_) | Type::Unknown);
        let ty = if is_text { Type::Text } else { Type::TimestampTz };
        value = expr::coerce(value, ty, Coercion::Implicit).map_err(|_| {
            SqlError::new(SqlState::DATATYPE_MISMATCH, "FOR SYSTEM_TIME needs a timestamp, or the name of a snapshot")
        })?;
        let moment = match self.value_now(&value)? {
            Some(Value::Text(text)) => moment_of(&text, self.environment.context())?,
            Some(Value::Int(time)) => Moment::Time(time as i64),
            _ if !self.will_run() => return Ok(None),
            Some(_) => return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "the moment must not be null")),
            None => return Err(SqlError::unsupported("a moment in FOR SYSTEM_TIME that is not a constant")),
        };
        self.past(&moment)
    }

    pub fn past(&self, moment: &Moment) -> Result<Option<NumberedPast>> {
        match self.environment.past(moment) {
            Some((number, past)) => Ok(Some(NumberedPast { number, past })),
            None if self.will_run() => Err(SqlError::unsupported("reading history in this place")),
            None => Ok(None),
        }
    }

    /// The relation that has this name today, if it existed then, and otherwise the one that had it then.
    fn relation_at(&self, name: &[String], past: &Past) -> Result<Relation> {
        let today = self.find_relation(name)?;
        refuse(today.as_ref().is_some_and(|it| it.name().is_temporary()), "the history of a temporary table")?;
        let in_renamed_schema = |name| past.catalog.find(&past.catalog.name_from(&self.catalog, &name));
        let by_name = self.candidates(name)?.find_map(|it| past.catalog.find(&it).or_else(|| in_renamed_schema(it)));
        let relation = today.and_then(|today| past.catalog.get(today.id())).or(by_name);
        relation.cloned().ok_or_else(|| no_such_relation(name).detail("It did not exist at that moment."))
    }

    pub fn table_at(&mut self, name: &[String], past: &Past, usage: PastUse) -> Result<Arc<Table>> {
        let relation = &self.relation_at(name, past)?;
        let table = past.catalog.table_of(relation).ok_or_else(|| {
            SqlError::unsupported(format!("this use of FOR SYSTEM_TIME with a {}", relation.noun()))
                .hint("SET ledgerline.as_of shows every kind of relation as it was.")
        })?;
        if table.external.is_some() {
            return Err(is_external(&table));
        }
        if self.denial.is_none() {
            // Policies and grants on columns are applied by the statement's own catalog, which may lack the table.
            let usage = if self.catalog.get(relation.id()).is_some() { usage } else { PastUse::Whole };
            let right = past.check_may_read(self.reader(), relation, usage);
            self.denial = right.and_then(|()| past.check_is_kept(&table)).err();
        }
        if self.denial.is_none() && table.materialized.as_ref().is_some_and(|it| !it.is_populated) {
            let message = format!("materialized view \"{}\" had not been populated", table.name.name);
            self.denial = Some(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        Ok(table)
    }
}
