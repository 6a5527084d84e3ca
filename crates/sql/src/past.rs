//! Reads a table as it was at an old commit.
//!
//! The plan gets the old definition, under an id and storages that nothing else has. So no rewrite, statistic or shared
//! scan can take it for the table of today, or of another moment.
//!
//! Invariant: the rows are read only by a role that [`Past::check_may_read`] lets. Today's policies choose among them.

use std::sync::Arc;

use expr::{Coercion, Expr};
use model::catalog::{Moment, Past, PastUse, Table};
use model::{ObjectId, Result, SqlError, SqlState, StorageId, Type, Value};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::refusal::refuse;
use crate::relation::{is_external, no_such_relation, without_partitions};
use crate::scope::{Clause, Source};
use crate::syntax::ast;

/// An old snapshot, with its position among those that the statement reads.
pub(crate) struct NumberedPast {
    pub number: usize,
    pub past: Arc<Past>,
}

impl NumberedPast {
    pub fn storage(&self, storage: StorageId) -> Result<StorageId> {
        storage.at_moment(self.number).ok_or_else(|| {
            let problem = format!("a statement may read at most {} moments", StorageId::MAX_MOMENTS);
            SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, problem)
        })
    }
}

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
        refuse(self.recorder.is_some(), "FOR SYSTEM_TIME in a view or a default")?;
        let is_cte = matches!(&read.name[..], [simple] if self.ctes.iter().any(|cte| cte.name == *simple));
        refuse(is_cte, "FOR SYSTEM_TIME of a WITH query")?;
        let Some(numbered) = self.past_at(&read.moment)? else { return self.read_relation(&read.name, alias) };
        let mut table = Table::clone(&*self.table_at(&read.name, &numbered.past, PastUse::Filtered)?);
        for partition in &mut table.partitioning.partitions {
            partition.storage = numbered.storage(partition.storage)?;
            partition.id = partition.id.or(Some(table.id));
        }
        let id = table.id;
        self.past_reads += 1;
        table.id = ObjectId(u32::MAX - self.past_reads);
        table.foreign_keys.clear();
        let table = Arc::new(table);
        let (scan, source) = self.scan(&if read.only { without_partitions(&table) } else { table }, alias);
        self.forbid_ungranted(id, &scan.table.columns, &source);
        Ok((self.beyond_row_locks(|binder| binder.visible_rows(scan, id))?, source))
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

    /// The table that has this name today, if it existed then, and otherwise the one that had it then.
    pub fn table_at(&mut self, name: &[String], past: &Past, usage: PastUse) -> Result<Arc<Table>> {
        let today = self.find_relation(name)?;
        refuse(today.as_ref().is_some_and(|it| it.name().is_temporary()), "the history of a temporary table")?;
        let by_name = self.candidates(name)?.find_map(|candidate| past.catalog.find(&candidate));
        let relation = today.and_then(|today| past.catalog.get(today.id())).or(by_name);
        let relation = relation.ok_or_else(|| no_such_relation(name).detail("It did not exist at that moment."))?;
        let table = past.catalog.table_of(relation).ok_or_else(|| {
            SqlError::unsupported(format!("FOR SYSTEM_TIME of a {}", relation.noun()))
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
