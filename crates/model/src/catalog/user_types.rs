//! The domains and enums that users define. A composite type is a [`View`](super::View) without a query.
//!
//! Only the binder knows of a domain: to plans, files and clients it is its base type. An enum's value holds its label and
//! sorts by its bytes, so only what reads one from text needs the catalog.
//!
//! Invariant: a label keeps its key and its text for as long as its enum exists.

use std::sync::Arc;

use imbl::OrdMap;

use super::changes::still_needed;
use super::{Catalog, CheckConstraint, Definition, QualifiedName, Relation, TableColumn, no_such_schema};
use crate::types::TYPE_PLACEHOLDER;
use crate::{ColumnNumber, ObjectId, Result, SqlError, SqlState, Type};

/// The column that stands for VALUE in a domain's checks. No table has it.
pub const DOMAIN_VALUE: ColumnNumber = ColumnNumber(0);

#[derive(Clone, Debug, PartialEq)]
pub struct UserType {
    pub id: ObjectId,
    pub name: QualifiedName,
    pub kind: TypeKind,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TypeKind {
    Domain(Box<Domain>),
    /// In the order of their keys.
    Enum(Vec<Label>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Domain {
    /// Its base type, default and NOT NULL, and the domain that it is made from, if any.
    pub value: TableColumn,
    pub checks: Vec<CheckConstraint>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Label {
    pub text: String,
    /// The digits of a fraction, from 1 to 255. It never ends in 1, so there is always room before it.
    pub key: Vec<u8>,
}

/// What it takes to read enums from text, apart from a catalog.
#[derive(Clone, Debug, PartialEq)]
pub struct Enums(pub(super) OrdMap<ObjectId, Arc<UserType>>);

impl Label {
    /// A label that sorts between two others, either of which may be missing.
    pub fn between(text: &str, before: Option<&Label>, after: Option<&Label>) -> Label {
        let low = before.map_or(&[][..], |label| &label.key);
        let mut high = after.map(|label| &label.key);
        let mut key = Vec::new();
        loop {
            let least = low.get(key.len()).copied().unwrap_or(1);
            let limit = high.and_then(|high| high.get(key.len())).map_or(256, |digit| u16::from(*digit));
            if u16::from(least) + 1 < limit {
                key.push(least + 1);
                return Label { text: text.to_owned(), key };
            }
            high = high.filter(|_| u16::from(least) == limit);
            key.push(least);
        }
    }

    /// The bytes that hold it.
    pub fn value(&self) -> Vec<u8> {
        [&self.key[..], &[0], self.text.as_bytes()].concat()
    }

    pub fn text_in(value: &[u8]) -> &[u8] {
        value.splitn(2, |byte| *byte == 0).nth(1).unwrap_or_default()
    }
}

impl Enums {
    pub fn read(enums: Option<&Enums>, id: ObjectId, text: &str) -> Result<Vec<u8>> {
        let ty = enums.and_then(|enums| enums.0.get(&id)).ok_or_else(|| type_is_gone(id))?;
        ty.labels().iter().find(|label| label.text == text).map(Label::value).ok_or_else(|| {
            let message = format!("invalid input value for enum {}: \"{text}\"", ty.name.name);
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })
    }

    pub fn of(ty: &Arc<UserType>) -> Enums {
        Enums(OrdMap::unit(ty.id, ty.clone()))
    }

    pub fn get(&self, id: ObjectId) -> Option<&Arc<UserType>> {
        self.0.get(&id)
    }

    /// `None` if none of these is among them.
    pub fn only(&self, ids: impl IntoIterator<Item = ObjectId>) -> Option<Enums> {
        let chosen = OrdMap::from_iter(ids.into_iter().filter_map(|id| Some((id, self.0.get(&id)?.clone()))));
        (!chosen.is_empty()).then_some(Enums(chosen))
    }
}

/// Puts names in the places that [`Type`] leaves for them when it is displayed.
pub fn with_type_names(text: &str, name_of: impl Fn(ObjectId) -> Option<String>) -> String {
    let mut parts = text.split(TYPE_PLACEHOLDER);
    let mut named = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let (digits, rest) = part.split_at(part.bytes().take_while(u8::is_ascii_digit).count());
        let name = digits.parse().ok().map(ObjectId).and_then(&name_of);
        named += &name.unwrap_or_else(|| format!("{TYPE_PLACEHOLDER}{digits}"));
        named += rest;
    }
    named
}

impl UserType {
    pub fn as_domain(&self) -> Option<&Domain> {
        if let TypeKind::Domain(domain) = &self.kind { Some(domain) } else { None }
    }

    pub fn labels(&self) -> &[Label] {
        if let TypeKind::Enum(labels) = &self.kind { labels } else { &[] }
    }

    pub fn checks(&self) -> &[CheckConstraint] {
        self.as_domain().map_or(&[], |domain| &domain.checks)
    }

    /// The type that its values have in a plan.
    pub fn base(&self) -> Type {
        self.as_domain().map_or(Type::Enum(self.id), |domain| domain.value.ty)
    }

    pub fn base_types(&self) -> impl Iterator<Item = ObjectId> {
        self.as_domain().into_iter().flat_map(|domain| domain.value.user_type())
    }

    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        let default = self.as_domain().into_iter().flat_map(|domain| &domain.value.default);
        default.chain(self.checks().iter().map(|check| &check.condition))
    }

    pub fn used_objects(&self) -> impl Iterator<Item = ObjectId> {
        self.base_types().chain(self.definitions().flat_map(Definition::objects))
    }
}

impl TableColumn {
    /// The domain or enum that it was declared with.
    pub fn user_type(&self) -> Option<ObjectId> {
        self.domain.or(self.ty.enum_id())
    }
}

impl Relation {
    /// Those of its columns, and those that its definitions name.
    pub fn used_types(&self) -> impl Iterator<Item = ObjectId> {
        let own_columns = if self.as_partition().is_some() { &[] } else { self.columns() };
        own_columns.iter().filter_map(TableColumn::user_type).chain(self.definitions().flat_map(Definition::types))
    }
}

impl Catalog {
    pub fn user_types(&self) -> impl Iterator<Item = &Arc<UserType>> {
        self.types.values().filter(|ty| self.shows(ty.id))
    }

    pub fn user_type(&self, id: ObjectId) -> Option<&Arc<UserType>> {
        self.types.get(&id).filter(|_| self.shows(id))
    }

    pub fn user_type_named(&self, name: &QualifiedName) -> Option<&Arc<UserType>> {
        self.user_type(*self.type_names.get(&(self.stored_database(), name.clone()))?)
    }

    /// A domain, the one that it is made from, and so on. A value must pass the constraints of them all.
    pub fn domains(&self, first: Option<ObjectId>) -> impl Iterator<Item = (&UserType, &Domain)> {
        let find = |id: Option<ObjectId>| self.user_type(id?).and_then(|ty| Some((&**ty, ty.as_domain()?)));
        std::iter::successors(find(first), move |(_, domain)| find(domain.value.domain))
    }

    /// `None` if there are no types. It takes no time.
    pub fn enums(&self) -> Option<Enums> {
        (!self.types.is_empty()).then(|| Enums(self.types.clone()))
    }

    /// For messages.
    pub fn with_type_names(&self, text: &str) -> String {
        with_type_names(text, |id| Some(self.user_type(id)?.name.name.clone()))
    }

    /// A relation's rows are a type of its name.
    pub(super) fn check_types_of(&self, relation: &Relation) -> Result<()> {
        if relation.used_types().any(|id| !self.types.contains_key(&id)) {
            return Err(type_changed_meanwhile());
        }
        let name = || (self.database_of(relation.id()), relation.name().clone());
        let is_taken = !self.types.is_empty() && self.type_names.contains_key(&name());
        if is_taken { Err(type_exists(relation.name())) } else { Ok(()) }
    }

    pub(super) fn insert_type(&mut self, ty: &Arc<UserType>) -> Result<()> {
        let database = self.database_of(ty.id);
        self.schema_in(database, &ty.name.schema).ok_or_else(|| no_such_schema(&ty.name.schema))?;
        let namesake = self.names_mut(database)?.get(&ty.name).copied().and_then(|id| self.get(id));
        let is_relations = namesake.is_some_and(|relation| *relation.name() == ty.name);
        if is_relations || self.type_names.insert((database, ty.name.clone()), ty.id).is_some() {
            return Err(type_exists(&ty.name));
        }
        self.types.insert(ty.id, ty.clone());
        if ty.base_types().all(|id| self.types.contains_key(&id)) { Ok(()) } else { Err(type_changed_meanwhile()) }
    }

    pub(super) fn replace_type(&mut self, old: &Arc<UserType>, new: &Arc<UserType>) -> Result<()> {
        if self.remove_type(old.id)? != *old {
            return Err(type_changed_meanwhile());
        }
        self.insert_type(new).map(|()| self.forget_orphaned_comments(new.id))
    }

    fn remove_type(&mut self, id: ObjectId) -> Result<Arc<UserType>> {
        let ty = self.types.remove(&id).ok_or_else(type_changed_meanwhile)?;
        self.type_names.remove(&(self.database_of(id), ty.name.clone()));
        Ok(ty)
    }

    pub(super) fn drop_type(&mut self, id: ObjectId) -> Result<()> {
        let dropped = self.remove_type(id)?;
        self.access.remove(&id);
        self.forget_orphaned_comments(id);
        let user = self.relations().find(|relation| relation.used_types().any(|used| used == id));
        user.map_or(Ok(()), |user| Err(still_needed(&format!("type {}", dropped.name.name), user.name())))
    }
}

pub fn type_exists(name: &QualifiedName) -> SqlError {
    SqlError::new(SqlState::DUPLICATE_OBJECT, format!("type \"{}\" already exists", name.name))
}

pub fn type_is_gone(id: ObjectId) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type with OID {id} does not exist"))
}

fn type_changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a type was altered or dropped by another transaction")
        .hint("Run the transaction again.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_sort_as_their_labels_wherever_those_are_added() {
        let places: [fn(usize) -> usize; 4] =
            [|_| 0, |count| count, |count| count / 2, |count| count * 7 % (count + 1)];
        for place in places {
            let mut labels: Vec<Label> = Vec::new();
            for count in 0..600 {
                let at = place(count);
                labels.insert(at, Label::between(&count.to_string(), labels[..at].last(), labels.get(at)));
            }
            assert!(labels.iter().map(Label::value).is_sorted_by(|a, b| a < b));
            assert!(labels.iter().all(|label| Label::text_in(&label.value()) == label.text.as_bytes()));
        }
    }
}
