//! From names that are given as text to objects, and back, by way of the search path.
//!
//! Invariant: a name that is spelled here finds the same object when the same session reads it back.

use expr::quote_identifier;
use model::catalog::{self, Privileges, QualifiedName, Relation, SignatureType, no_such_schema};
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

    /// The first schema on the search path that has a relation or an index of this name.
    fn first_schema_with(&self, name: &str) -> Option<&str> {
        self.search_path(true).find(|schema| {
            let name = QualifiedName { schema: (*schema).to_owned(), name: name.to_owned() };
            self.relation_named(&name).is_some() || self.index_named(&name).is_some()
        })
    }

    fn on_search_path(&self, name: &str) -> Option<&Relation> {
        let within = |schema: &str| QualifiedName { schema: schema.to_owned(), name: name.to_owned() };
        self.search_path(true).find_map(|schema| self.relation_named(&within(schema)))
    }

    /// Whether its name alone finds it.
    pub(crate) fn is_visible(&self, relation: &Relation) -> bool {
        self.first_schema_with(&relation.name().name) == Some(&relation.name().schema)
    }

    /// The same for its row type, which no index can hide.
    pub(crate) fn is_row_type_visible(&self, relation: &Relation) -> bool {
        self.on_search_path(&relation.name().name).is_some_and(|found| found.id() == relation.id())
    }

    /// It is hidden by what has its own name, and not by what has its table's.
    pub(crate) fn is_index_visible(&self, table: &Relation, name: &str) -> bool {
        self.first_schema_with(name) == Some(&table.name().schema)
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
        let [.., schema, name] = parts else { return None };
        self.index_named(&QualifiedName { schema: schema.clone(), name: name.clone() })
    }

    fn find_row_type(&self, text: &str) -> Option<RowType<'_>> {
        let element = text.trim_end().strip_suffix("[]");
        let relation = self.find_relation(&split(element.unwrap_or(text)).ok()?).ok()??;
        Some(RowType { is_array: element.is_some(), ..self.row_type(relation.id().0)? })
    }

    /// The oid of a domain or an enum, or of an enum's arrays.
    fn find_user_type(&self, text: &str) -> Option<u32> {
        let element = text.trim_end().strip_suffix("[]");
        let ty = match &split(element.unwrap_or(text)).ok()?[..] {
            [name] => self.user_type_in(self.search_path(true), name)?,
            [schema, name] if self.may_use(schema)? => self.user_type_in([schema.as_str()].into_iter(), name)?,
            _ => return None,
        };
        Some(ty.id.0 + element.map_or(0, |_| model::oids::ARRAY_OFFSET)).filter(|oid| self.user_type(*oid).is_some())
    }

    /// The id and the input types of each function that a name finds. One hides those of later schemas that take the same.
    fn routines_named(&self, parts: &[String]) -> Vec<(ObjectId, Vec<u32>)> {
        let (schemas, name): (Vec<&str>, _) = match parts {
            [name] => (self.search_path(true).collect(), name),
            [schema, name] => (vec![schema], name),
            _ => return Vec::new(),
        };
        let mut found: Vec<(ObjectId, Vec<u32>)> = Vec::new();
        for schema in schemas {
            let built_in = self.listing.routines().filter(|routine| schema == PG_CATALOG.0 && routine.name == *name);
            let built_in = built_in.map(|it| (it.id, it.parameters.iter().map(|&ty| in_signature(ty).0).collect()));
            let is_visible = |(_, types): &(_, Vec<u32>)| found.iter().all(|(_, other)| other != types);
            found.extend(Vec::from_iter(built_in.filter(is_visible)));
            let earlier = found.len();
            for routine in self.catalog.routines_named(name).filter(|routine| routine.name.schema == schema) {
                let types: Vec<_> = routine.input_types().map(SignatureType::oid).collect();
                if found[..earlier].iter().all(|(_, other)| *other != types) {
                    found.push((routine.id, types));
                }
            }
        }
        found
    }

    pub(crate) fn is_routine_visible(&self, routine: &catalog::Routine) -> bool {
        self.routines_named(std::slice::from_ref(&routine.name.name)).iter().any(|(id, _)| *id == routine.id)
    }

    pub(crate) fn is_built_in_hidden(&self, name: &str, id: ObjectId) -> bool {
        sql::Reader::hides_built_in(self, name)
            && self.routines_named(&[name.to_owned()]).iter().all(|(found, _)| *found != id)
    }

    fn find_only_routine(&self, text: &str) -> Result<Option<ObjectId>> {
        match self.routines_named(&split(text)?).as_slice() {
            [] => Ok(None),
            [(only, _)] => Ok(Some(*only)),
            _ => Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("more than one function named \"{text}\""))),
        }
    }

    fn find_overload(&self, text: &str) -> Result<Option<ObjectId>> {
        let malformed = || SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "expected a left parenthesis");
        let (name, list) =
            text.trim_end().strip_suffix(')').and_then(|call| call.split_once('(')).ok_or_else(malformed)?;
        let oid = |ty: &str| match ty.trim() {
            "anyelement" => Ok(SignatureType::AnyElement.oid()),
            "anyarray" => Ok(SignatureType::AnyArray.oid()),
            _ => sql::parse_type(ty)
                .map(|ty| in_signature(ty.unconstrained()).0)
                .or_else(|error| self.find_user_type(ty).ok_or(error)),
        };
        let types = list.split(',').filter(|_| !list.trim().is_empty()).map(oid).collect::<Result<Vec<_>>>()?;
        Ok(self.routines_named(&split(name)?).into_iter().find(|(_, inputs)| *inputs == types).map(|(id, _)| id))
    }

    /// The object that a name finds.
    pub(crate) fn resolve(&self, registry: Registry, text: &str) -> Result<ObjectId> {
        let (name, found) = match registry {
            Registry::Class => {
                let mut parts = split(text)?;
                let name = parts.join(".");
                if let [own_name] = &parts[..]
                    && let Some(schema) = self.first_schema_with(own_name)
                {
                    parts.insert(0, schema.to_owned());
                }
                (name, self.find_relation(&parts)?.map(Relation::id).or_else(|| self.find_index(&parts)))
            }
            Registry::Namespace => simple(text).map(|name| (name.clone(), self.schema_id(&name)))?,
            Registry::Role => {
                let name = simple(text)?;
                let found = self.catalog.roles().find(&name).map(|role| ObjectId(role.id.0));
                (name, found)
            }
            Registry::Type => {
                let built_in = pseudo_type_named(text).map_or_else(|| sql::parse_type(text).map(Type::oid), Ok);
                return built_in
                    .or_else(|error| {
                        self.find_user_type(text).or_else(|| self.find_row_type(text).map(RowType::oid)).ok_or(error)
                    })
                    .map(ObjectId);
            }
            Registry::Proc => (text.to_owned(), self.find_only_routine(text)?),
            Registry::Procedure => (text.to_owned(), self.find_overload(text)?),
        };
        found.ok_or_else(|| expr::no_such_object(registry, &name))
    }

    /// The shortest name that finds an object, if there is such an object.
    pub(crate) fn spell(&self, registry: Registry, id: ObjectId) -> Option<String> {
        Some(match registry {
            Registry::Class if let Some((table, index)) = self.index(id) => {
                match self.is_index_visible(table, &index.name) {
                    true => quote_identifier(&index.name),
                    false => format!("{}.{}", quote_identifier(&table.name().schema), quote_identifier(&index.name)),
                }
            }
            Registry::Class => self.spell_relation(self.relation(id)?),
            Registry::Namespace => quote_identifier(self.schema_name(id)?),
            Registry::Role => quote_identifier(&self.catalog.roles().get(RoleId(id.0))?.name),
            Registry::Type => spell_type_with_oid(self, id.0, None)?,
            Registry::Proc if let Some(routine) = self.catalog.routine(id) => {
                let found = self.routines_named(std::slice::from_ref(&routine.name.name));
                spell_name(&routine.name, matches!(found[..], [(only, _)] if only == id))
            }
            Registry::Procedure if let Some(routine) = self.catalog.routine(id) => {
                let types: Vec<_> = routine.input_types().map(|ty| self.with_type_names(ty)).collect();
                format!("{}({})", spell_name(&routine.name, self.is_routine_visible(routine)), types.join(","))
            }
            Registry::Proc => {
                let name = &self.listing.routine(id)?.name;
                let is_overloaded = self.listing.routines().filter(|routine| routine.name == *name).count() > 1;
                if is_overloaded || self.is_built_in_hidden(name, id) {
                    format!("{}.{name}", PG_CATALOG.0)
                } else {
                    name.clone()
                }
            }
            Registry::Procedure => {
                let routine = self.listing.routine(id)?;
                let schema = if self.is_built_in_hidden(&routine.name, id) { "pg_catalog." } else { "" };
                format!("{schema}{}({})", routine.name, spell_parameters(routine, ","))
            }
        })
    }

    pub(crate) fn spell_relation(&self, relation: &Relation) -> String {
        spell_name(relation.name(), self.is_visible(relation))
    }
}

pub(crate) fn spell_name(QualifiedName { schema, name }: &QualifiedName, is_visible: bool) -> String {
    match is_visible {
        true => quote_identifier(name),
        false => format!("{}.{}", quote_identifier(schema), quote_identifier(name)),
    }
}

pub(crate) fn spell_parameters(routine: &Routine, separator: &str) -> String {
    routine.parameters.iter().map(|&ty| in_signature(ty).1).collect::<Vec<_>>().join(separator)
}
