//! CREATE SEQUENCE and ALTER SEQUENCE, and the sequences that belong to columns.

use std::sync::Arc;

use model::catalog::{
    CatalogChange, Definition, ObjectClass, OwnedSequence, QualifiedName, Relation, Sequence, SequenceOptions, Table,
    Term,
};
use model::{ColumnNumber, ObjectId, Registry, Result, RoleId, SqlError, SqlState, Type, Value};

use super::derived_name;
use crate::Statement;
use crate::column_names::column_position;
use crate::define::Definer;
use crate::refusal::refuse;
use crate::relation::{no_such_relation, wrong_kind};
use crate::syntax::{ColumnSequence, SequenceClauses, syntax_error};

fn invalid<T>(message: impl Into<String>) -> Result<T> {
    Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
}

fn not_in_state(table: &Table, position: usize, problem: &str) -> SqlError {
    let message = format!("column \"{}\" of relation \"{}\" {problem}", table.columns[position].name, table.name.name);
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

fn range_of(ty: Type) -> Result<(i64, i64)> {
    match ty {
        Type::Int2 => Ok((i16::MIN.into(), i16::MAX.into())),
        Type::Int4 => Ok((i32::MIN.into(), i32::MAX.into())),
        Type::Int8 => Ok((i64::MIN, i64::MAX)),
        _ => invalid("the type of a sequence or an identity column must be smallint, integer, or bigint"),
    }
}

/// What the clauses make of a sequence's options. `ty` is the type that it is to have.
fn options(old: Option<SequenceOptions>, ty: Type, clauses: &SequenceClauses) -> Result<SequenceOptions> {
    let (least, most) = range_of(ty)?;
    let increment = clauses.increment.or(old.map(|old| old.increment)).unwrap_or(1);
    if increment == 0 {
        return invalid("INCREMENT must not be zero");
    }
    // A bound that was the end of the old type becomes the end of the new.
    let old_range = old.map(|old| range_of(old.ty)).transpose()?.unwrap_or_default();
    let old_min = old.map(|old| if old.min == old_range.0 { least } else { old.min });
    let old_max = old.map(|old| if old.max == old_range.1 { most } else { old.max });
    let min = clauses.min.unwrap_or(old_min).unwrap_or(if increment > 0 { 1 } else { least });
    let max = clauses.max.unwrap_or(old_max).unwrap_or(if increment > 0 { most } else { -1 });
    if let Some(bound) = [min, max].into_iter().find(|bound| !(least..=most).contains(bound)) {
        return invalid(format!("MINVALUE or MAXVALUE ({bound}) is out of range for sequence data type {ty}"));
    }
    if min >= max {
        return invalid(format!("MINVALUE ({min}) must be less than MAXVALUE ({max})"));
    }
    let start = clauses.start.or(old.map(|old| old.start)).unwrap_or(if increment > 0 { min } else { max });
    let cache = clauses.cache.or(old.map(|old| old.cache)).unwrap_or(1);
    if cache <= 0 {
        return invalid(format!("CACHE ({cache}) must be greater than zero"));
    }
    let cycles = clauses.cycles.or(old.map(|old| old.cycles)).unwrap_or(false);
    let options = SequenceOptions { ty, start, increment, min, max, cache, cycles };
    options.check_bounds("START", start)?;
    options.check_bounds("RESTART", clauses.restart.flatten().unwrap_or(start))?;
    Ok(options)
}

/// As in PostgreSQL, a rollback of such clauses also undoes what the transaction has done to the count since.
fn changes_counting(SequenceClauses { ty, start, increment, min, max, cache, cycles, .. }: &SequenceClauses) -> bool {
    let has_numbers = [start, increment, cache].iter().any(|it| it.is_some()) || min.or(*max).is_some();
    has_numbers || ty.is_some() || cycles.is_some()
}

/// The default of a `serial` column. The sequence is too new to be found by its name.
fn next_value_of(sequence: ObjectId) -> Definition {
    let name = Term::Constant(Value::Int(sequence.0.into()), Type::Reg(Registry::Class));
    let terms = [Term::Sql("nextval(".to_owned()), name, Term::Sql(")".to_owned())].into();
    Definition { terms, dependencies: [sequence].into(), ..Definition::default() }
}

/// The clauses that would make another sequence like this one.
pub(super) fn clauses_of(sequence: &Sequence) -> SequenceClauses {
    let SequenceOptions { start, increment, min, max, cache, cycles, ty: _ } = sequence.options;
    SequenceClauses {
        start: Some(start),
        increment: Some(increment),
        min: Some(Some(min)),
        max: Some(Some(max)),
        cache: Some(cache),
        cycles: Some(cycles),
        ..SequenceClauses::default()
    }
}

impl Definer<'_> {
    pub fn create_sequence(
        &mut self,
        name: &[String],
        temporary: bool,
        if_not_exists: bool,
        clauses: &SequenceClauses,
    ) -> Result<Statement> {
        let name = self.place(name, temporary)?;
        if if_not_exists && self.catalog.is_name_taken(&name) {
            self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists, skipping", name.name));
        } else {
            let id = self.new_sequence(name, self.user(), clauses.ty.unwrap_or(Type::Int8), clauses)?;
            clauses.owned_by.as_ref().map_or(Ok(()), |column| self.set_owning_column(id, column))?;
        }
        Ok(self.defined("CREATE SEQUENCE"))
    }

    fn new_sequence(
        &mut self,
        name: QualifiedName,
        owner: RoleId,
        ty: Type,
        clauses: &SequenceClauses,
    ) -> Result<ObjectId> {
        let options = options(None, ty, clauses)?;
        let access = self.catalog.access_of_new(ObjectClass::Sequence, owner, self.catalog.schema_id(&name.schema));
        let id = self.fresh_object();
        let first = clauses.restart.flatten().unwrap_or(options.start);
        let sequence = Sequence { id, name, options, generation: self.environment.fresh_id(), first };
        self.change(CatalogChange::Create(Relation::Sequence(Arc::new(sequence)), access))?;
        Ok(id)
    }

    pub fn alter_sequence(&mut self, name: &[String], if_exists: bool, clauses: &SequenceClauses) -> Result<Statement> {
        match self.find_relation(name)? {
            None => self.skip_or_fail(if_exists, no_such_relation(name))?,
            Some(Relation::Sequence(old)) => {
                self.require_owner(old.id)?;
                self.change_sequence(old.id, clauses, changes_counting(clauses))?;
                clauses.owned_by.as_ref().map_or(Ok(()), |column| self.set_owning_column(old.id, column))?;
            }
            Some(other) => return Err(wrong_kind(other.name(), "sequence")),
        }
        Ok(self.defined("ALTER SEQUENCE"))
    }

    /// `has_new_counter` asks for one even if the present value is sure to be within the new bounds.
    pub(super) fn change_sequence(
        &mut self,
        id: ObjectId,
        clauses: &SequenceClauses,
        has_new_counter: bool,
    ) -> Result<()> {
        let old = self.catalog.sequence(id).cloned().ok_or_else(|| SqlError::internal("an owned sequence is gone"))?;
        let mut new = Sequence::clone(&old);
        new.options = options(Some(old.options), clauses.ty.unwrap_or(old.options.ty), clauses)?;
        let narrows = new.options.min > old.options.min || new.options.max < old.options.max;
        // An earlier part of the statement may have continued the sequence, or made or restarted it.
        let was_continued = self.continued_sequences.extract_if(.., |it| it.id == id).count() > 0;
        let is_unused = self.environment.catalog().sequence(id).is_none_or(|it| it.counter() != old.counter());
        if let Some(first) = clauses.restart {
            new.first = first.unwrap_or(new.options.start);
            new.generation = self.environment.fresh_id();
        } else if is_unused && !was_continued {
            new.options.check_bounds("RESTART", new.first)?;
        } else if was_continued || narrows || has_new_counter {
            new.generation = self.environment.fresh_id();
            self.continued_sequences.push(Arc::new(new.clone()));
        }
        self.replace(Relation::Sequence(old), Relation::Sequence(Arc::new(new)))
    }

    /// OWNED BY.
    fn set_owning_column(&mut self, sequence: ObjectId, column: &[String]) -> Result<()> {
        if let Some((old, owned)) = self.catalog.owner_of_sequence(sequence) {
            refuse(owned.identity.is_some(), "changing the ownership of an identity sequence")?;
            let mut new = Table::clone(old);
            new.sequences.retain(|other| *other != owned);
            self.replace(Relation::Table(old.clone()), Relation::Table(Arc::new(new)))?;
        }
        let (column, old) = match column {
            [none] if none == "none" => return Ok(()),
            [table @ .., column] if !table.is_empty() => (column, self.table(table)?),
            _ => {
                return Err(
                    syntax_error("invalid OWNED BY option").hint("Specify OWNED BY table.column or OWNED BY NONE.")
                );
            }
        };
        let owner_and_schema = |id| Some((self.catalog.access(id)?.owner, &self.catalog.get(id)?.name().schema));
        if owner_and_schema(sequence) != owner_and_schema(old.id) {
            let message = "sequence must have same owner and schema as table it is linked to";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        let mut new = Table::clone(&old);
        let column = old.columns[column_position(&old, column)?].number;
        new.sequences.push(OwnedSequence { column, sequence, identity: None });
        self.replace(Relation::Table(old), Relation::Table(Arc::new(new)))
    }

    /// Makes the column at a position a `serial` or an identity column.
    pub(super) fn add_sequence(&mut self, table: &mut Table, position: usize, given: &ColumnSequence) -> Result<()> {
        let ColumnSequence { identity, clauses } = given;
        let column = &table.columns[position];
        if clauses.ty.is_some() {
            return Err(syntax_error("conflicting or redundant options"));
        }
        range_of(column.ty)?;
        let problem = match table.identity(column.number) {
            _ if !column.not_null => Some("must be declared NOT NULL before identity can be added"),
            Some(_) => Some("is already an identity column"),
            None => column.expression().map(|_| "already has a default value"),
        };
        problem.map_or(Ok(()), |problem| Err(not_in_state(table, position, problem)))?;
        let is_taken = |name: &str| self.catalog.is_name_taken(&table.name.sibling(name));
        let derived = || derived_name(&table.name.name, std::slice::from_ref(&column.name), "seq", is_taken);
        let name = clauses.name.as_ref().and_then(|name| name.last().cloned()).unwrap_or_else(derived);
        let owner = self.catalog.access(table.id).map_or(self.user(), |access| access.owner);
        let sequence = self.new_sequence(table.name.sibling(&name), owner, column.ty, clauses)?;
        table.sequences.push(OwnedSequence { column: column.number, sequence, identity: *identity });
        table.columns[position].default = identity.is_none().then(|| next_value_of(sequence));
        Ok(())
    }

    pub(super) fn set_identity(&mut self, table: &mut Table, position: usize, given: &ColumnSequence) -> Result<()> {
        let sequence = identity_sequence(table, position)?;
        for owned in table.sequences.iter_mut().filter(|owned| owned.sequence == sequence) {
            owned.identity = given.identity.or(owned.identity);
        }
        self.change_sequence(sequence, &given.clauses, changes_counting(&given.clauses))
    }

    /// Brings a table's sequences into line with a change that has been made to it. The `cascading` columns were
    /// dropped with CASCADE.
    pub(super) fn follow_with_sequences(&mut self, old: &Table, new: &Table, cascading: &[ColumnNumber]) -> Result<()> {
        for OwnedSequence { sequence, .. } in &new.sequences {
            let Some(old) = self.catalog.sequence(*sequence).cloned() else { continue };
            if old.name.schema != new.name.schema {
                let moved = Sequence { name: new.name.sibling(&old.name.name), ..Sequence::clone(&old) };
                self.replace(Relation::Sequence(old), Relation::Sequence(Arc::new(moved)))?;
            }
        }
        let is_kept = |id: &ObjectId| new.sequences.iter().any(|owned| owned.sequence == *id);
        for cascade in [true, false] {
            let owned = old.sequences.iter().filter(|owned| cascading.contains(&owned.column) == cascade);
            let orphans: Vec<_> = owned.map(|owned| owned.sequence).filter(|id| !is_kept(id)).collect();
            if !orphans.is_empty() {
                self.drop_relations(orphans, cascade)?;
            }
        }
        Ok(())
    }
}

pub(super) fn identity_sequence(table: &Table, position: usize) -> Result<ObjectId> {
    let identity = table.identity(table.columns[position].number);
    Ok(identity.ok_or_else(|| not_in_state(table, position, "is not an identity column"))?.0)
}
