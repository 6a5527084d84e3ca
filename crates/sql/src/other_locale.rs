//! Checks that a table which comes from a database of another locale has no expression that depends on that locale.
//!
//! Its text columns are given the old locale as their collation. Any other text, such as a literal, a field of `jsonb` or another
//! table's column, would take the new one. So each expression is bound under a locale that is not known, where whatever needs one fails.

use model::catalog::{Catalog, CatalogChange, CopiedTable, Definition, TableColumn, Term};
use model::{Collation, Result, SqlError, SqlState, Type};

use crate::binder::Binder;
use crate::collation::Collations;
use crate::domains::{DomainConstraint, constraints};
use crate::relation::Guarded;
use crate::scope::Source;
use crate::{InMemory, Parameters};

type Bind<'b> = &'b dyn Fn(&mut Binder, &Definition, Source) -> Result<expr::Expr>;

/// For a restore, which has no session. `target` does not have the table yet.
pub fn check_restored_table(target: &Catalog, copied: &CopiedTable) -> Result<()> {
    let environment = InMemory::for_checking(target.with(&copied.changes)?);
    Binder::new(&environment, Parameters::Values(&[])).check_ignores_locale(copied)
}

fn refusal(what: &str, table: &str, locale: Collation) -> SqlError {
    let message = format!("{what} of table \"{table}\" may mean something else under this database's locale");
    let clause = match locale.icu_locale() {
        Some(icu) => format!("LOCALE_PROVIDER icu ICU_LOCALE '{}'", icu.tag()),
        None => format!("LOCALE '{}'", locale.name()),
    };
    SqlError::new(SqlState::COLLATION_MISMATCH, message)
        .detail("It calls a user's function, or uses the letters or the order of a text that is none of the table's columns.")
        .hint(format!("Restore it into a database that is made by CREATE DATABASE ... {clause}."))
}

impl Binder<'_> {
    /// The binder's catalog must have the table.
    pub fn check_ignores_locale(&self, copied: &CopiedTable) -> Result<()> {
        let Some(locale) = copied.other_locale else { return Ok(()) };
        let has_other_order = locale.icu_locale() != self.catalog.locale().icu_locale();
        for change in &copied.changes {
            let CatalogChange::Create(relation, access) = change else { continue };
            let Some(table) = self.catalog.table_of(relation) else { continue };
            let check = |what: String, definition: &Definition, bind: Bind| {
                let mut binder = self.describing();
                binder.collations = Collations::of_unknown_locale(has_other_order);
                let (_, row) = binder.scan(&table, None);
                // A function's body has the locale of its database, and is not seen here.
                match bind(&mut binder, &without_object_names(definition), row) {
                    Ok(_) if !binder.calls.has_any => Ok(()),
                    _ => Err(refusal(&what, &table.name.name, locale)),
                }
            };
            for column in relation.own_columns().iter() {
                let what = || format!("column \"{}\"", column.name);
                if let Some(default) = &column.default {
                    let with = |it: &Definition| TableColumn { default: Some(it.clone()), ..column.clone() };
                    check(what(), default, &|binder, it, _| binder.default_of(&with(it)))?;
                }
                if let Some(generated) = &column.generated {
                    check(what(), generated, &|binder, it, row| binder.generated_value(&table, column, it, row))?;
                }
                for DomainConstraint { check: own, .. } in constraints(&self.catalog, column.domain, column.number) {
                    check(what(), &own.condition, &|binder, it, row| binder.domain_condition(&table, it, row))?;
                }
            }
            let checks = relation.checks().iter().map(|it| (&it.name, &it.condition));
            let keys = relation.indexes().iter().filter_map(|it| Some((&it.name, it.predicate.as_ref()?)));
            for (name, condition) in checks.chain(keys) {
                let what = format!("constraint \"{name}\"");
                check(what, condition, &|binder, it, row| binder.check_condition(&table, it, row))?;
            }
            for (policy, condition) in access.policies().iter().flat_map(|it| it.definitions().map(move |c| (it, c))) {
                check(format!("policy \"{}\"", policy.name), condition, &|binder, it, row| {
                    binder.policies.push(Guarded { table: relation.id(), role: binder.user() });
                    binder.stored_policy(it, &row)
                })?;
            }
        }
        Ok(())
    }
}

/// Only a session can read a constant such as the `regclass` of a serial's sequence, and none has to do with a locale.
fn without_object_names(definition: &Definition) -> Definition {
    let plain = |term: &Term| match term {
        Term::Constant(_, ty @ Type::Reg(_)) => Term::Sql(format!("NULL::{ty}")),
        other => other.clone(),
    };
    Definition { terms: definition.terms.iter().map(plain).collect(), ..definition.clone() }
}
