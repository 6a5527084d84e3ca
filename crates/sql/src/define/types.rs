//! CREATE, ALTER and DROP TYPE. What only [domains](super::domains) have is apart.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{
    CatalogChange, Definition, Label, ObjectClass, Privileges, QualifiedName, Relation, TableColumn, TypeKind,
    UserType, View, type_exists,
};
use model::{MAX_NAME_BYTES, ObjectId, Result, SqlError, SqlState};

use crate::Statement;
use crate::define::Definer;
use crate::refusal::refuse;
use crate::relation::{empty_table, wrong_kind};
use crate::syntax::{Alteration, ColumnDefinition};
use crate::type_command::{TypeAlteration, TypeCommand, TypeReference};

/// Every plan that reads an enum from text carries its labels.
const MAX_LABELS: usize = 4096;

fn add_label(labels: &mut Vec<Label>, position: usize, text: &str) -> Result<()> {
    if text.len() > MAX_NAME_BYTES {
        return Err(SqlError::new(SqlState::INVALID_NAME, format!("invalid enum label \"{text}\""))
            .detail(format!("Labels must be {MAX_NAME_BYTES} bytes or less.")));
    }
    if labels.len() == MAX_LABELS {
        return Err(SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            format!("an enum may have at most {MAX_LABELS} labels"),
        ));
    }
    labels.insert(position, Label::between(text, labels[..position].last(), labels.get(position)));
    Ok(())
}

fn check_name(name: &QualifiedName) -> Result<()> {
    refuse(crate::binder::is_reserved(&name.schema), "a type in a temporary or system schema")?;
    refuse(name.name.contains('.') || name.schema.contains('.'), "a period in the name of a type")
}

impl Definer<'_> {
    pub fn type_command(&mut self, command: &TypeCommand) -> Result<Statement> {
        match command {
            TypeCommand::CreateDomain(name, value) => self.create_domain(name, value),
            TypeCommand::CreateEnum(name, texts) => {
                let name = self.place_type(name)?;
                if let Some(repeated) = texts.iter().duplicates().next() {
                    let message = format!("enum label \"{repeated}\" used more than once");
                    return Err(SqlError::new(SqlState::UNIQUE_VIOLATION, message));
                }
                let mut labels = Vec::new();
                texts.iter().enumerate().try_for_each(|(position, text)| add_label(&mut labels, position, text))?;
                self.create_type(UserType { id: self.fresh_object(), name, kind: TypeKind::Enum(labels) })?;
                Ok(self.defined("CREATE TYPE"))
            }
            TypeCommand::CreateComposite(name, fields) => self.create_composite(name, fields),
            TypeCommand::Alter(reference, alteration) => self.alter_type(reference, alteration),
            TypeCommand::Drop { types, if_exists, cascade } => {
                let mut dropped = Vec::new();
                for reference in types {
                    match self.referenced_type(reference) {
                        Ok(id) => dropped.push(id),
                        Err(error) if error.state == SqlState::WRONG_OBJECT_TYPE => return Err(error),
                        Err(error) => {
                            let is_missing =
                                matches!(error.state, SqlState::UNDEFINED_OBJECT | SqlState::INVALID_SCHEMA_NAME);
                            self.skip_or_fail(*if_exists && is_missing, error)?;
                        }
                    }
                }
                dropped.iter().try_for_each(|id| self.require_may_drop(*id))?;
                self.drop_relations(dropped, *cascade)?;
                Ok(self.defined(if types.iter().any(|it| it.is_domain) { "DROP DOMAIN" } else { "DROP TYPE" }))
            }
        }
    }

    pub(super) fn place_type(&mut self, name: &[String]) -> Result<QualifiedName> {
        let name = self.place(name, false)?;
        check_name(&name)?;
        let is_taken = self.catalog.find(&name).is_some() || self.catalog.user_type_named(&name).is_some();
        if is_taken { Err(type_exists(&name)) } else { Ok(name) }
    }

    pub(super) fn create_type(&mut self, ty: UserType) -> Result<()> {
        let access =
            self.catalog.access_of_new(ObjectClass::Type, self.user(), self.catalog.schema_id(&ty.name.schema));
        self.change(CatalogChange::CreateType(Arc::new(ty), access))
    }

    fn create_composite(&mut self, name: &[String], fields: &[ColumnDefinition]) -> Result<Statement> {
        refuse(fields.is_empty(), "a composite type without fields")?;
        crate::column_names::check_distinct_columns(fields.iter().map(|field| &field.name))?;
        let mut table = empty_table(self.fresh_object(), self.place_type(name)?, model::StorageId(0));
        fields.iter().try_for_each(|field| self.add_column(&mut table, field))?;
        let ty = View {
            id: table.id,
            name: table.name,
            columns: table.columns,
            query: Definition::default(),
            is_composite: true,
        };
        self.create_relation(Relation::View(Arc::new(ty)))?;
        Ok(self.defined("CREATE TYPE"))
    }

    /// A domain, an enum or a composite type.
    pub(super) fn referenced_type(&self, TypeReference { name, is_domain }: &TypeReference) -> Result<ObjectId> {
        let wanted = if *is_domain { "domain" } else { "type that can be altered or dropped by itself" };
        match (self.find_type(name)?, &name[..]) {
            (_, [own] | [_, own]) if name[0] == "pg_catalog" || name.len() == 1 && crate::is_built_in_type(own) => {
                Err(wrong_kind(&QualifiedName { schema: String::new(), name: own.clone() }, wanted))
            }
            (Some(ty), _) if *is_domain && ty.as_domain().is_none() => Err(wrong_kind(&ty.name, wanted)),
            (Some(ty), _) => Ok(ty.id),
            (None, _) => match self.find_relation(name)? {
                Some(composite) if composite.is_composite() && !is_domain => Ok(composite.id()),
                Some(other) if !is_domain => Err(SqlError::new(
                    SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                    format!("type {0} belongs to relation {0}: alter or drop that instead", other.name().name),
                )),
                Some(other) => Err(wrong_kind(other.name(), wanted)),
                None => Err(SqlError::new(
                    SqlState::UNDEFINED_OBJECT,
                    format!("type \"{}\" does not exist", name.join(".")),
                )),
            },
        }
    }

    fn alter_type(&mut self, reference: &TypeReference, alteration: &TypeAlteration) -> Result<Statement> {
        let tag = if reference.is_domain { "ALTER DOMAIN" } else { "ALTER TYPE" };
        let id = self.referenced_type(reference)?;
        self.require_owner(id)?;
        let mut name = self.catalog.name_of(id).cloned().expect("it has been found");
        let not_an_enum = SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("{} is not an enum", name.name));
        let mut kind = self.catalog.user_type(id).map(|ty| ty.kind.clone());
        match (alteration, &mut kind) {
            (TypeAlteration::Rename(new), _) if *new == name.name => return Err(type_exists(&name)),
            (TypeAlteration::Rename(new), _) => name.name.clone_from(new),
            (TypeAlteration::SetSchema(schema), _) => name.schema.clone_from(schema),
            (TypeAlteration::Owner(owner), _) => {
                return self.give_relation(id, &name.schema, owner).map(|()| self.defined(tag));
            }
            (TypeAlteration::AddLabel { text, neighbour, if_not_exists }, Some(TypeKind::Enum(labels))) => {
                self.place_label(labels, text, neighbour.as_ref(), *if_not_exists)?;
            }
            (_, Some(TypeKind::Domain(_))) if reference.is_domain => return self.alter_domain(id, alteration),
            _ => return Err(not_an_enum),
        }
        if self.catalog.name_of(id) != Some(&name) {
            check_name(&name)?;
            self.require_on_schema(self.user(), &name.schema, Privileges::CREATE)?;
        }
        if let Some((old, kind)) = self.catalog.user_type(id).cloned().zip(kind) {
            self.change(CatalogChange::ReplaceType { old, new: Arc::new(UserType { id, name, kind }) })?;
        } else if let Some(Relation::View(old)) = self.catalog.get(id).cloned() {
            let new = View { name, ..View::clone(&old) };
            self.replace(Relation::View(old), Relation::View(Arc::new(new)))?;
        }
        Ok(self.defined(tag))
    }

    fn place_label(
        &mut self,
        labels: &mut Vec<Label>,
        text: &str,
        neighbour: Option<&(String, bool)>,
        if_not_exists: bool,
    ) -> Result<()> {
        let position_of = |text: &str| labels.iter().position(|label| label.text == text);
        if position_of(text).is_some() {
            let exists = SqlError::new(SqlState::DUPLICATE_OBJECT, format!("enum label \"{text}\" already exists"));
            return self.skip_or_fail(if_not_exists, exists);
        }
        let Some((neighbour, is_after)) = neighbour else { return add_label(labels, labels.len(), text) };
        let message = || format!("\"{neighbour}\" is not an existing enum label");
        let position =
            position_of(neighbour).ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message()))?;
        add_label(labels, position + usize::from(*is_after), text)
    }

    /// Drops one column whose type is going, or something that generates it. Returns whether there was one.
    pub(super) fn drop_column_that_needs(&mut self, gone: &BTreeSet<ObjectId>, cascade: bool) -> Result<bool> {
        let need = |column: &TableColumn| {
            let generators = column.generated.iter().flat_map(Definition::objects);
            column.user_type().into_iter().chain(generators).find(|id| gone.contains(id))
        };
        let holds_columns = |it: &&Relation| !gone.contains(&it.id()) && (it.as_table().is_some() || it.is_composite());
        let mut columns = self.catalog.relations().filter(holds_columns).flat_map(|relation| {
            relation
                .columns()
                .iter()
                .filter_map(move |column| Some((relation.clone(), column.name.clone(), need(column)?)))
        });
        let Some((relation, name, cause)) = columns.next() else { return Ok(false) };
        drop(columns);
        self.cascade_from(cause, &format!("column {name} of {}", self.catalog.describe(relation.id())), cascade)?;
        let Relation::Table(table) = relation else {
            return Err(SqlError::unsupported("dropping a field of a composite type").hint("Drop that type first."));
        };
        let action = [Alteration::DropColumn { name, if_exists: false, cascade: true }];
        let statement = self.alter_rows_and_columns("ALTER TABLE", &table, &action, false)?;
        self.include(statement).map(|()| true)
    }
}
