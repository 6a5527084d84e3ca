//! CREATE VIEW. How a view keeps its meaning is told in [`crate::stored`].

use std::sync::Arc;

use model::catalog::{Access, Relation, TableColumn, View};
use model::{ColumnNumber, ObjectId, Result, SqlError, SqlState, Type, Value};

use crate::Statement;
use crate::binder::Binder;
use crate::column_names::check_distinct_columns;
use crate::define::Definer;
use crate::refusal::refuse;
use crate::relation::wrong_kind;
use crate::scope::Field;
use crate::syntax::{CreateView, ViewOptions, syntax_error};

impl Definer<'_> {
    pub fn create_view(&mut self, create: &CreateView) -> Result<Statement> {
        let CreateView { name, temporary, replace, options, column_names, query } = create;
        let mut candidates = self.candidates(name).ok().filter(|_| *replace).into_iter().flatten();
        let replaced = match candidates.find_map(|name| self.catalog.find(&name)) {
            Some(Relation::View(old)) if !old.is_composite => Some(&**old),
            _ => None,
        };
        let (query, binder, mut fields) = self.define_query(query, column_names, replaced)?;
        if column_names.len() > fields.len() {
            return Err(syntax_error("CREATE VIEW specifies more column names than columns"));
        }
        fields.iter_mut().zip(column_names).for_each(|(field, name)| field.name.clone_from(name));
        check_distinct_columns(fields.iter().map(|field| &field.name))?;
        refuse(fields.iter().any(|field| field.column.ty.has_records()), "a view's column that holds rows")?;

        let column = |(number, field): (u16, &Field)| {
            let (number, name, plan::Modifier { ty, second_digits, .. }) =
                (ColumnNumber(number), field.name.clone(), binder.columns.declared_type(field.column));
            let collation = binder.collation_of_output(field.column);
            TableColumn {
                number,
                name,
                ty,
                second_digits,
                collation,
                not_null: false,
                default: None,
                missing: Value::Null,
                domain: None,
                generated: None,
            }
        };
        let columns = (1..=u16::MAX).zip(&fields).map(column).collect();

        // A view of a temporary relation must go when that does.
        let temp_schema = self.environment.temp_schema();
        let is_temporary = *temporary
            || query
                .range_table
                .iter()
                .filter_map(|entry| self.catalog.get(entry.relation))
                .any(|relation| relation.name().schema == temp_schema);
        let name = self.place(name, is_temporary)?;
        let view = |id| Arc::new(View { id, name: name.clone(), columns, query, is_composite: false });
        match self.catalog.find(&name).filter(|_| *replace).cloned() {
            None => {
                let new = view(self.fresh_object());
                // Written out in full, the query may pass a limit. It must fail now rather than when it is read.
                self.checking_view().expand_view(&new)?;
                self.create_relation(Relation::View(new))?;
            }
            Some(Relation::View(old)) if !old.is_composite => {
                self.require_owner(old.id)?;
                let new = view(old.id);
                self.check_replacement(&old, &fields)?;
                check_same_digits(&old, &new)?;
                refuse(self.catalog.leads_to(&new.query, new.id), "a view that depends on itself")?;
                self.check_same_collations(&old, &new)?;
                self.replace(Relation::View(old), Relation::View(new))?;
            }
            Some(_) => return Err(wrong_kind(&name, "view")),
        }
        // As in PostgreSQL, a replacement loses the options that it does not repeat.
        let all = ViewOptions {
            is_barrier: options.is_barrier.or(Some(false)),
            is_invoker: options.is_invoker.or(Some(false)),
        };
        if let Some(id) = self.catalog.find(&name).map(Relation::id) {
            self.set_view_options(id, all)?;
        }
        Ok(self.defined("CREATE VIEW"))
    }

    pub(super) fn set_view_options(&mut self, view: ObjectId, options: ViewOptions) -> Result<()> {
        if !matches!(self.catalog.get(view), Some(Relation::View(_))) {
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "only a view has this parameter"));
        }
        self.replace_access(view, |old| Access {
            is_barrier: options.is_barrier.unwrap_or(old.is_barrier),
            is_invoker: options.is_invoker.unwrap_or(old.is_invoker),
            ..old.clone()
        })
    }

    /// A dump may define a view before what its functions read, and with no search path. It asks that bodies not be checked.
    fn checking_view(&self) -> Binder<'_> {
        let mut binder = self.describing();
        binder.calls.are_only_defined = !self.environment.checks_function_bodies();
        binder
    }

    fn check_same_collations(&self, old: &Arc<View>, new: &Arc<View>) -> Result<()> {
        let collations = |view: &Arc<View>| self.collations_of_columns(&Relation::View(view.clone()));
        let locale = self.catalog.locale();
        for ((column, was), is) in old.columns.iter().zip(collations(old)?).zip(collations(new)?) {
            if was.or(locale) != is.or(locale) {
                let change = format!("from \"{}\" to \"{}\"", was.name(), is.name());
                let message = format!("cannot change collation of view column \"{}\" {change}", column.name);
                return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
            }
        }
        Ok(())
    }

    /// Other views may read this one, so it can only gain columns at its end.
    fn check_replacement(&self, old: &Arc<View>, new: &[Field]) -> Result<()> {
        let invalid = |message: String| Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        let (_, fields) = self.checking_view().expand_view(old)?;
        if new.len() < fields.len() {
            return invalid("cannot drop columns from view".to_owned());
        }
        for ((name, old), new) in old.columns.iter().map(|column| &column.name).zip(fields).zip(new) {
            let was = old.column.ty.to_string();
            let is = new.column.ty.to_string();
            if *name != new.name {
                return invalid(format!("cannot change name of view column \"{name}\" to \"{}\"", new.name));
            }
            if was != is {
                return invalid(format!("cannot change data type of view column \"{name}\" from {was} to {is}"));
            }
        }
        Ok(())
    }
}

/// Only limits that both views declare are compared, since PostgreSQL keeps them through more expressions than we do.
fn check_same_digits(old: &View, new: &View) -> Result<()> {
    for (old, new) in old.columns.iter().zip(&new.columns) {
        if matches!((old.ty, new.ty), (Type::Decimal { .. }, Type::Decimal { .. })) && old.ty != new.ty {
            let message = format!("cannot change the precision or scale of view column \"{}\"", old.name);
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
    }
    Ok(())
}
