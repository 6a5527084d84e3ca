//! From names that are given as text to objects, and back, by way of the search path.
//!
//! Invariant: a name that is spelled here finds the same object when the same session reads it back.

use expr::quote_identifier;
use model::catalog::{Privileges, QualifiedName, Relation, no_such_schema};
use model::{ObjectId, Registry, Result, RoleId, SqlError, SqlState, Type};

use super::types::pseudo_type_named;
use super::{in_signature, spell_type_with_oid};
use crate::Snapshot;
use crate::listing::{PG_CATALOG, Routine};
use crate::row_types::RowType;

fn invalid_name() -> SqlError {
    SqlError::new(SqlState::INVALID_NAME, "invalid name syntax")
}

/// The dotted parts of a name. Unlike in a statement, a keyword needs no quotes.
fn split(text: &str) -> Result<Vec<String>> {
    let mut parts = Vec::new();
    let mut rest = text.trim();
    loop {
        let mut part = String::new();
        if rest.starts_with('"') {
            while let Some(inside) = rest.strip_prefix('"') {
                let (quoted, after) = inside.split_once('"').ok_or_else(invalid_name)?;
                part.push_str(quoted);
                part.push_str(if after.starts_with('"') { "\"" } else { "" });
                rest = after;
            }
        } else {
            let (word, after) = rest.split_at(rest.find(|c: char| c == '.' || c.is_whitespace()).unwrap_or(rest.len()));
            (part, rest) = (word.to_ascii_lowercase(), after);
        }
        parts.push(Some(part).filter(|part| !part.is_empty()).ok_or_else(invalid_name)?);
        match rest.trim_start() {
            "" => return Ok(parts),
            more => rest = more.strip_prefix('.').ok_or_else(invalid_name)?.trim_start(),
        }
    }
}

fn simple(text: &str) -> Result<String> {
    <[String; 1]>::try_from(split(text)?).map(|[name]| name).map_err(|_| invalid_name())
}

impl Snapshot {
    /// The schemas in which a name is sought, in order, with or without those that the setting need not name.
    pub(crate) fn search_path(&self, with_implicit: bool) -> impl Iterator<Item = &str> {
        let named = &self.asker.search_path;
        let implicit = [self.asker.temp_schema.as_str(), PG_CATALOG.0].into_iter();
        let implicit = implicit.filter(move |schema| with_implicit && !named.iter().any(|name| name == schema));
        implicit.chain(named.iter().map(String::as_str)).filter(|schema| self.may_use(schema) == Some(true))
    }

    fn may_use(&self, schema: &str) -> Option<bool> {
        let id = self.schema_id(schema)?;
        Some(schema == self.asker.temp_schema || self.privileges(id).contains(Privileges::USAGE))
    }

    fn on_search_path(&self, name: &str) -> Option<&Relation> {
        let within = |schema: &str| QualifiedName { schema: schema.to_owned(), name: name.to_owned() };
        self.search_path(true).find_map(|schema| self.relation_named(&within(schema)))
    }

    /// Whether its name alone finds it.
    pub(crate) fn is_visible(&self, relation: &Relation) -> bool {
        self.on_search_path(&relation.name().name).is_some_and(|found| found.id() == relation.id())
    }

    pub(crate) fn find_relation(&self, parts: &[String]) -> Result<Option<&Relation>> {
        match parts {
            [name] => Ok(self.on_search_path(name)),
            [schema, name] => {
                let schema = if schema == "pg_temp" { &self.asker.temp_schema } else { schema };
                if !self.may_use(schema).ok_or_else(|| no_such_schema(schema))? {
                    let message = format!("permission denied for schema {schema}");
                    return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
                }
                Ok(self.relation_named(&QualifiedName { schema: schema.clone(), name: name.clone() }))
            }
            [database, rest @ ..] if rest.len() == 2 && *database == self.asker.database => self.find_relation(rest),
            _ => Err(SqlError::unsupported(format!("the cross-database reference \"{}\"", parts.join(".")))),
        }
    }

    fn find_index(&self, parts: &[String]) -> Option<ObjectId> {
        let (name, qualifiers) = parts.split_last()?;
        let within = |schema: &str| {
            let table =
                self.catalog.table_of_index(&QualifiedName { schema: schema.to_owned(), name: name.clone() })?;
            Some(table.indexes.iter().find(|index| index.name == *name)?.id)
        };
        qualifiers.last().map_or_else(|| self.search_path(true).find_map(within), |schema| within(schema))
    }

    fn find_row_type(&self, text: &str) -> Option<RowType<'_>> {
        let element = text.trim_end().strip_suffix("[]");
        let relation = self.find_relation(&split(element.unwrap_or(text)).ok()?).ok()??;
        Some(RowType { is_array: element.is_some(), ..self.row_type(relation.id().0)? })
    }

    fn routines_named(&self, text: &str) -> Result<impl Iterator<Item = &Routine> + use<'_>> {
        let parts = split(text)?;
        let name = parts.strip_prefix(&[PG_CATALOG.0.to_owned()]).unwrap_or(&parts).join(".");
        Ok(self.listing.routines().filter(move |routine| routine.name == name))
    }

    fn find_only_routine(&self, text: &str) -> Result<Option<&Routine>> {
        let mut found = self.routines_named(text)?;
        match (found.next(), found.next()) {
            (only, None) => Ok(only),
            _ => Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("more than one function named \"{text}\""))),
        }
    }

    fn find_overload(&self, text: &str) -> Result<Option<&Routine>> {
        let malformed = || SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "expected a left parenthesis");
        let (name, list) =
            text.trim_end().strip_suffix(')').and_then(|call| call.split_once('(')).ok_or_else(malformed)?;
        let types =
            list.split(',').filter(|_| !list.trim().is_empty()).map(|ty| Ok(sql::parse_type(ty)?.unconstrained()));
        let types = types.collect::<Result<Vec<Type>>>()?;
        Ok(self.routines_named(name)?.find(|routine| routine.parameters == types))
    }

    /// The object that a name finds.
    pub(crate) fn resolve(&self, registry: Registry, text: &str) -> Result<ObjectId> {
        let (name, found) = match registry {
            Registry::Class => {
                let parts = split(text)?;
                (parts.join("."), self.find_relation(&parts)?.map(Relation::id).or_else(|| self.find_index(&parts)))
            }
            Registry::Namespace => simple(text).map(|name| (name.clone(), self.schema_id(&name)))?,
            Registry::Role => {
                let name = simple(text)?;
                let found = self.catalog.roles().find(&name).map(|role| ObjectId(role.id.0));
                (name, found)
            }
            Registry::Type => {
                let built_in = pseudo_type_named(text).map_or_else(|| sql::parse_type(text).map(Type::oid), Ok);
                return built_in.or_else(|error| self.find_row_type(text).map(RowType::oid).ok_or(error)).map(ObjectId);
            }
            Registry::Proc => (text.to_owned(), self.find_only_routine(text)?.map(|routine| routine.id)),
            Registry::Procedure => (text.to_owned(), self.find_overload(text)?.map(|routine| routine.id)),
        };
        found.ok_or_else(|| expr::no_such_object(registry, &name))
    }

    /// The shortest name that finds an object, if there is such an object.
    pub(crate) fn spell(&self, registry: Registry, id: ObjectId) -> Option<String> {
        Some(match registry {
            Registry::Class if let Some((table, index)) = self.index(id) => match self.is_visible(table) {
                true => quote_identifier(&index.name),
                false => format!("{}.{}", quote_identifier(&table.name().schema), quote_identifier(&index.name)),
            },
            Registry::Class => self.spell_relation(self.relation(id)?),
            Registry::Namespace => quote_identifier(self.schema_name(id)?),
            Registry::Role => quote_identifier(&self.catalog.roles().get(RoleId(id.0))?.name),
            Registry::Type => spell_type_with_oid(self, id.0, None)?,
            Registry::Proc => {
                let name = &self.listing.routine(id)?.name;
                let is_overloaded = self.listing.routines().filter(|routine| routine.name == *name).count() > 1;
                if is_overloaded { format!("{}.{name}", PG_CATALOG.0) } else { name.clone() }
            }
            Registry::Procedure => {
                let routine = self.listing.routine(id)?;
                format!("{}({})", routine.name, spell_parameters(routine, ","))
            }
        })
    }

    pub(crate) fn spell_relation(&self, relation: &Relation) -> String {
        let QualifiedName { schema, name } = relation.name();
        match self.is_visible(relation) {
            true => quote_identifier(name),
            false => format!("{}.{}", quote_identifier(schema), quote_identifier(name)),
        }
    }
}

pub(crate) fn spell_parameters(routine: &Routine, separator: &str) -> String {
    routine.parameters.iter().map(|&ty| in_signature(ty).1).collect::<Vec<_>>().join(separator)
}
