//! Points the stored expressions of a copied table at the target's objects.
//!
//! Invariant: each column, function and type that an expression uses has the same types, labels and collation in the target
//! as it had in the source. So the expression means what it meant, and is not bound to find out.

use std::sync::Arc;

use super::{Origin, TableCopy};
use crate::catalog::{Catalog, Definition, Parameter, RangeIndex, Relation, Renumbering, Returns, Routine};
use crate::catalog::{SignatureType, TableColumn, Term, Volatility};
use crate::{ColumnNumber, ObjectId, Registry, Result, RoleId, SqlError, SqlState, Type, Value};

fn renumberings(relation: &Relation) -> &[Renumbering] {
    match relation {
        Relation::Table(table) => &table.renumberings,
        Relation::Partition(partition) => &partition.renumberings,
        _ => &[],
    }
}

/// Whether it bears a mark that only cluster version 5 leaves.
pub(super) fn is_of_version_5(relation: &Relation) -> bool {
    relation.as_table().is_some_and(|table| table.has_first_numbers) || !renumberings(relation).is_empty()
}

fn numbered(relation: &Relation, number: ColumnNumber) -> Option<&TableColumn> {
    relation.columns().iter().find(|it| it.number == number)
}

/// A renumbering copies the rows, so a relation that still has one of its storages has had none.
fn has_kept_storage(source: &Catalog, old: &Relation, target: &Catalog, new: &Relation) -> bool {
    match source.table_of(old).zip(target.table_of(new)) {
        Some((old, new)) => old.storages().any(|storage| new.storages().any(|it| it == storage)),
        // Only tables are renumbered.
        None => true,
    }
}

impl TableCopy<'_> {
    pub(super) fn rewrite(&self, definition: &mut Definition) -> Result<()> {
        for (index, entry) in (0..).map(RangeIndex).zip(definition.range_table.clone().iter()) {
            self.rewrite_columns(Arc::make_mut(&mut definition.terms), index, entry.relation)?;
        }
        let names_arguments = definition.terms.iter().any(|it| matches!(it, Term::Sql(sql) if sql.contains("=>")));
        definition.routines().try_for_each(|id| self.check_signature(id, names_arguments))?;
        let entries = Arc::make_mut(&mut definition.range_table).iter_mut().map(|entry| &mut entry.relation);
        for id in entries.chain(Arc::make_mut(&mut definition.dependencies)) {
            *id = self.object(*id)?;
        }
        for term in Arc::make_mut(&mut definition.terms) {
            match term {
                Term::Routine(id) => *id = self.object(*id)?,
                Term::Type(id) => *id = self.type_of_cast(*id)?,
                Term::Constant(Value::Int(oid), Type::Reg(Registry::Role)) => {
                    let role = RoleId(*oid as u32);
                    let role = self.role(role).or_else(|| self.namesake_of(role));
                    *oid = role.ok_or_else(|| self.lacks("a role"))?.0.into();
                }
                Term::Constant(Value::Int(oid), Type::Reg(_)) => *oid = self.object(ObjectId(*oid as u32))?.0.into(),
                Term::Constant(_, ty) => *ty = self.ty(*ty)?,
                _ => {}
            }
        }
        for id in &mut definition.keyed_tables {
            *id = self.object(*id)?;
        }
        Ok(())
    }

    fn misfit(&self, object: &str) -> SqlError {
        let problem = format!("table \"{}\" needs {object} with the types that it had", self.table.name.name);
        SqlError::new(SqlState::DATATYPE_MISMATCH, problem)
            .detail("A policy, check, default or generated column would otherwise mean something else.")
            .hint("Change it back first. FOR SYSTEM_TIME AS OF can still read the table's rows.")
    }

    /// A domain that lives on may have gained checks, as it could have while the table was there.
    fn type_of_cast(&self, old: ObjectId) -> Result<ObjectId> {
        match self.source.user_type(old) {
            Some(ty) if ty.as_domain().is_none() => self.ty(ty.base()).and_then(|_| self.object(old)),
            _ if self.lives_on(old) => Ok(old),
            _ => self.domain(old),
        }
    }

    /// The target's enum must hold each value as the source's did.
    pub(super) fn ty(&self, ty: Type) -> Result<Type> {
        let Some(old) = ty.enum_id().and_then(|id| self.source.user_type(id)) else { return Ok(ty) };
        let new = self.target.user_type(self.object(old.id)?).filter(|new| new.as_domain().is_none());
        let new = new.filter(|new| old.labels().iter().all(|label| new.labels().contains(label)));
        let lacking = || self.lacks(&format!("type {} with its labels, added in the same order", old.name.name));
        let element = new.ok_or_else(lacking)?.base();
        Ok(element.array().filter(|_| ty.element().is_some()).unwrap_or(element))
    }

    /// The rows are not read, so the target's domain must ask nothing of them that the source's did not.
    pub(super) fn domain(&self, old: ObjectId) -> Result<ObjectId> {
        let (source, target) = (self.source, self.target);
        let new = self.object(old)?;
        let mut kept = Vec::new();
        for check in source.domains(Some(old)).flat_map(|(ty, _)| ty.checks()).filter(|it| !it.is_unvalidated) {
            let mut condition = check.condition.clone();
            kept.extend(self.rewrite(&mut condition).is_ok().then_some(condition));
        }
        let base = |catalog: &Catalog, id| {
            catalog.domains(Some(id)).next().map(|(_, it)| (it.value.ty, it.value.second_digits))
        };
        let old_base = base(source, old).map(|(ty, digits)| self.ty(ty).map(|ty| (ty, digits))).transpose()?;
        let is_not_null = |catalog: &Catalog, id| catalog.domains(Some(id)).any(|(_, it)| it.value.not_null);
        let mut checks = target.domains(Some(new)).flat_map(|(ty, _)| ty.checks());
        if base(target, new) == old_base
            && (is_not_null(source, old) || !is_not_null(target, new))
            && checks.all(|check| check.is_unvalidated || kept.contains(&check.condition))
        {
            return Ok(new);
        }
        let problem = format!("table \"{}\" may not fit {} as that is now", self.table.name.name, target.describe(new));
        Err(SqlError::new(SqlState::DATATYPE_MISMATCH, problem)
            .hint("Give the domain the base type that it had, and drop its newer constraints until the table is back."))
    }

    pub(super) fn signature_type(&self, old: SignatureType) -> Result<SignatureType> {
        Ok(match old {
            SignatureType::Exact(ty) => SignatureType::Exact(self.ty(ty)?),
            SignatureType::Domain(id, base) => SignatureType::Domain(self.type_of_cast(id)?, self.ty(base)?),
            SignatureType::AnyElement | SignatureType::AnyArray => old,
        })
    }

    fn routines(&self, old: ObjectId) -> Result<(&Arc<Routine>, &Arc<Routine>)> {
        let both = self.source.routine(old).zip(self.target.routine(self.object(old)?));
        both.ok_or_else(|| SqlError::internal("an expression calls no function"))
    }

    /// Its body and its defaults may be others, as after CREATE OR REPLACE.
    fn check_signature(&self, id: ObjectId, names_arguments: bool) -> Result<()> {
        let (old, new) = self.routines(id)?;
        let is_alike = |(was, is): (&Parameter, &Parameter)| {
            self.signature_type(was.ty).is_ok_and(|ty| ty == is.ty)
                && was.mode == is.mode
                && (is.is_optional || !was.is_optional)
                && (was.name == is.name || !names_arguments && !was.is_output())
        };
        let has_same_result = match (old.returns, new.returns) {
            (Returns::Value(was), Returns::Value(is)) => self.signature_type(was)? == is,
            (Returns::Row(was), Returns::Row(is)) => {
                self.are_same_rows(&self.source.row_columns(was)?, &self.target.row_columns(is)?, was == is)
            }
            (was, is) => was == is,
        };
        let is_same = has_same_result
            && (old.returns_set, old.is_procedure) == (new.returns_set, new.is_procedure)
            && old.parameters.len() == new.parameters.len()
            && old.parameters.iter().zip(&new.parameters).all(is_alike);
        if is_same { Ok(()) } else { Err(self.misfit(&self.target.describe(new.id))) }
    }

    /// No table could be defined with a generated column whose function is not immutable.
    pub(super) fn check_is_still_immutable(&self, generated: &Definition) -> Result<()> {
        for id in generated.routines() {
            let (old, new) = self.routines(id)?;
            if old.volatility == Volatility::Immutable && new.volatility != Volatility::Immutable {
                let function = self.target.describe(new.id);
                let problem = format!("table \"{}\" needs {function} to be immutable", self.table.name.name);
                return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, problem));
            }
        }
        Ok(())
    }

    /// A length or a scale does not change what a value that is only read means. The locales of two databases are compared
    /// only where an expression comes to use one.
    fn is_same_column(&self, was: &TableColumn, is: &TableColumn) -> bool {
        let collation = |column: &TableColumn, catalog: &Catalog| column.collation.unwrap_or(catalog.locale());
        self.ty(was.ty).is_ok_and(|ty| ty.unconstrained() == is.ty.unconstrained())
            && (was.collation == is.collation || collation(was, self.source) == collation(is, self.target))
    }

    /// The fields of a whole row go by their positions. A relation that lives on may have renamed or added some.
    fn are_same_rows(&self, old: &[TableColumn], new: &[TableColumn], has_same_id: bool) -> bool {
        let lives_on = has_same_id && self.origin != Origin::OtherCluster;
        let is_same = |(was, is): (&TableColumn, &TableColumn)| {
            self.is_same_column(was, is) && if lives_on { was.number == is.number } else { was.name == is.name }
        };
        (old.len() == new.len() || lives_on && old.len() < new.len()) && old.iter().zip(new).all(is_same)
    }

    /// Gives the columns of one FROM item their numbers in the target.
    fn rewrite_columns(&self, terms: &mut [Term], item: RangeIndex, relation: ObjectId) -> Result<()> {
        let old = self.source.get(relation).filter(|_| !self.ids.contains_key(&relation));
        let (Some(old), Some(new)) = (old, self.target.get(self.object(relation)?)) else { return Ok(()) };
        let described = || self.target.describe(new.id());
        if terms.windows(2).any(|pair| matches!(pair, [Term::Qualifier(of), Term::Sql(_)] if *of == item))
            && !self.are_same_rows(old.columns(), new.columns(), old.id() == new.id())
        {
            let has_same_names = old.columns().iter().map(|it| &it.name).eq(new.columns().iter().map(|it| &it.name));
            let lacking = || self.lacks(&format!("{} with the columns that it had", described()));
            return Err(if has_same_names { self.misfit(&described()) } else { lacking() });
        }
        for term in terms {
            if let Term::Column(Some(of), number) = term
                && *of == item
            {
                let (was, is) = self.column(old, new, *number)?;
                if !self.is_same_column(was, is) {
                    return Err(self.misfit(&format!("column \"{}\" of {}", is.name, described())));
                }
                *number = is.number;
            }
        }
        Ok(())
    }

    /// A column of `old`, and the one of `new` that stands for it.
    fn column<'r>(
        &self,
        old: &'r Relation,
        new: &'r Relation,
        number: ColumnNumber,
    ) -> Result<(&'r TableColumn, &'r TableColumn)> {
        let was = numbered(old, number).ok_or_else(|| SqlError::internal("an expression reads no column"))?;
        let namesake = new.columns().iter().find(|it| it.name == was.name);
        // A table that is attached as a partition takes its parent's numbers, and keeps them if it is detached.
        let steps = renumberings(new).strip_prefix(renumberings(old));
        let step = |number, step: &Renumbering| step.iter().find(|(from, _)| *from == number).map(|(_, to)| *to);
        let followed = steps.and_then(|steps| numbered(new, steps.iter().try_fold(number, step)?));
        let is_namesake = old.id() != new.id() || self.origin == Origin::OtherCluster;
        // Below cluster version 5 a renumbering left no record.
        let is_certain = is_namesake || self.is_on_record || has_kept_storage(self.source, old, self.target, new);
        let found = if is_namesake { namesake } else { followed.filter(|_| is_certain) };
        found.map(|found| (was, found)).ok_or_else(|| {
            let problem = format!(
                "table \"{}\" needs the column \"{}\" that {} had",
                self.table.name.name,
                was.name,
                self.target.describe(new.id())
            );
            let error = SqlError::new(SqlState::UNDEFINED_COLUMN, problem);
            match is_certain {
                true => error.hint("FOR SYSTEM_TIME AS OF can still read its rows."),
                false => error
                    .detail("That table has been rewritten since, and no record says which column this has become.")
                    .hint("Replace that table by a new one of its name. Its columns are then found by name."),
            }
        })
    }
}
