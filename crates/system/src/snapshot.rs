//! What the formulas read: the users' objects and the system's, as one collection.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::OnceLock;

use model::catalog::{
    Catalog, Constraint, Identity, Index, Part, Privileges, QualifiedName, Relation, Role, RoleMembership, Subject,
    TableColumn,
};
use model::{ColumnNumber, ObjectId, Result, RoleId, SqlError, SqlState, Type, Value};

use crate::extents::{Extent, Extents};
use crate::listing::SCHEMAS;
use crate::{Listing, array};

/// The session that a statement is of.
pub struct Asker {
    pub role: RoleId,
    pub database: String,
    /// With `$user` resolved. The schemas need not exist.
    pub search_path: Vec<String>,
    pub temp_schema: String,
    pub time_zone: String,
    /// When its transaction began, in microseconds since 1970.
    pub now: i64,
}

/// The catalog as one statement sees it.
pub struct Snapshot {
    pub catalog: Catalog,
    pub asker: Asker,
    pub(crate) listing: &'static Listing,
    /// It is filled in before the first scan that shows any.
    pub(crate) extents: OnceLock<Extents>,
    /// The table of each constraint, worked out when first needed.
    constrained: OnceLock<HashMap<ObjectId, ObjectId>>,
    /// The same for each index.
    indexed: OnceLock<HashMap<ObjectId, ObjectId>>,
    /// The tables at either end of a foreign key.
    linked: OnceLock<HashSet<ObjectId>>,
    /// Each key on which a partition has a comment, by the oid under which it is shown, with that comment's subject.
    commented_keys: OnceLock<BTreeMap<ObjectId, (Subject, Index)>>,
}

impl Snapshot {
    pub fn new(catalog: Catalog, asker: Asker, listing: &'static Listing) -> Self {
        Self {
            catalog,
            asker,
            listing,
            extents: OnceLock::new(),
            constrained: OnceLock::new(),
            indexed: OnceLock::new(),
            linked: OnceLock::new(),
            commented_keys: OnceLock::new(),
        }
    }

    pub(crate) fn extent(&self, table: ObjectId) -> Option<Extent> {
        self.extents.get()?.get(&table).copied()
    }

    pub(crate) fn schemas(&self) -> impl Iterator<Item = (&str, ObjectId)> {
        SCHEMAS.into_iter().chain(self.catalog.schemas())
    }

    pub(crate) fn schema_id(&self, name: &str) -> Option<ObjectId> {
        self.catalog.schema_id(name).or_else(|| Some(SCHEMAS.into_iter().find(|(system, _)| *system == name)?.1))
    }

    pub(crate) fn schema_name(&self, id: ObjectId) -> Option<&str> {
        Some(self.schemas().find(|(_, schema)| *schema == id)?.0)
    }

    pub(crate) fn schema_of(&self, relation: &Relation) -> Option<ObjectId> {
        self.schema_id(&relation.name().schema)
    }

    pub(crate) fn relations(&self) -> impl Iterator<Item = &Relation> {
        self.listing.relations.iter().chain(self.catalog.relations())
    }

    pub(crate) fn relation(&self, id: ObjectId) -> Option<&Relation> {
        self.catalog.get(id).or_else(|| self.listing.relations.iter().find(|system| system.id() == id))
    }

    pub(crate) fn relation_named(&self, name: &QualifiedName) -> Option<&Relation> {
        self.catalog.find(name).or_else(|| self.listing.relations.iter().find(|system| system.name() == name))
    }

    fn commented_keys(&self) -> &BTreeMap<ObjectId, (Subject, Index)> {
        let shown = |(subject, _)| {
            let Subject::Object(partition, Part::Constraint(key)) = subject else { return None };
            let index = sql::inherited_keys(&self.catalog, partition).into_iter().find(|index| index.id == key)?;
            let id = sql::inherited_key_id(partition, key);
            Some((id, (subject, Index { id, is_clustered: false, ..index })))
        };
        self.commented_keys.get_or_init(|| self.catalog.comments().filter_map(shown).collect())
    }

    /// Of a partition's keys, only those on which it has a comment are listed.
    pub(crate) fn constraints(&self) -> impl Iterator<Item = (&Relation, Constraint<'_>)> {
        constraints(self.catalog.relations()).chain(self.commented_keys().keys().filter_map(|id| self.constraint(*id)))
    }

    /// What a comment on this constraint is kept under.
    pub(crate) fn constraint_subject(&self, id: ObjectId) -> Option<Subject> {
        let inherited = self.commented_keys().get(&id).map(|(subject, _)| *subject);
        inherited.or_else(|| Some(Subject::Object(self.constraint(id)?.0.id(), Part::Constraint(id))))
    }

    pub(crate) fn constraint(&self, id: ObjectId) -> Option<(&Relation, Constraint<'_>)> {
        if let Some((Subject::Object(partition, _), key)) = self.commented_keys().get(&id) {
            return self.catalog.get(*partition).zip(key.as_constraint());
        }
        let tables = || constraints(self.catalog.relations()).map(|(table, it)| (it.id(), table.id())).collect();
        let table = self.catalog.get(*self.constrained.get_or_init(tables).get(&id)?)?;
        Some((table, table.constraints().find(|constraint| constraint.id() == id)?))
    }

    /// PostgreSQL keeps a foreign key by triggers at both of its ends, and tools look for one only where they see those.
    pub(crate) fn has_triggers(&self, table: ObjectId) -> bool {
        let ends = || {
            let tables = self.catalog.tables();
            tables.flat_map(|table| table.foreign_keys.iter().flat_map(|foreign| [table.id, foreign.table])).collect()
        };
        self.linked.get_or_init(ends).contains(&table)
    }

    /// Each has its table.
    pub(crate) fn indexes(&self) -> impl Iterator<Item = (&Relation, &Index)> {
        let own = self.catalog.relations().flat_map(|table| table.indexes().iter().map(move |index| (table, index)));
        own.chain(self.commented_keys().keys().filter_map(|id| self.index_of_partition(*id)))
    }

    /// `pg_dump` finds a key only by its index, so one is shown for each key on which a partition has a comment.
    fn index_of_partition(&self, id: ObjectId) -> Option<(&Relation, &Index)> {
        let (Subject::Object(partition, _), key) = self.commented_keys().get(&id)? else { return None };
        Some((self.catalog.get(*partition)?, key)).filter(|_| key.as_constraint().is_some())
    }

    /// For each of those, its oid, its partition and the table's key.
    pub(crate) fn keys_of_partitions(&self) -> impl Iterator<Item = (ObjectId, ObjectId, ObjectId)> {
        self.commented_keys().iter().filter_map(|(id, (subject, index))| match *subject {
            Subject::Object(partition, Part::Constraint(key)) => index.as_constraint().map(|_| (*id, partition, key)),
            _ => None,
        })
    }

    pub(crate) fn index_named(&self, name: &QualifiedName) -> Option<ObjectId> {
        if let Some(table) = self.catalog.table_of_index(name) {
            return Some(table.indexes.iter().find(|index| index.name == name.name)?.id);
        }
        let namesakes = self.commented_keys().iter().filter(|(_, (_, key))| key.name == name.name);
        let mut shown = namesakes.filter_map(|(id, _)| self.index_of_partition(*id));
        shown.find(|(partition, _)| partition.name().schema == name.schema).map(|(_, key)| key.id)
    }

    pub(crate) fn has_index(&self, relation: &Relation) -> bool {
        let is_shown = |key: &Index| self.index_of_partition(sql::inherited_key_id(relation.id(), key.id)).is_some();
        let root = relation.as_partition().and_then(|_| self.catalog.root_table(relation.id()));
        !relation.indexes().is_empty() || root.is_some_and(|root| root.keys().any(is_shown))
    }

    pub(crate) fn index(&self, id: ObjectId) -> Option<(&Relation, &Index)> {
        if let Some(found) = self.index_of_partition(id) {
            return Some(found);
        }
        let tables = || self.indexes().map(|(table, index)| (index.id, table.id())).collect();
        let table = self.catalog.get(*self.indexed.get_or_init(tables).get(&id)?)?;
        Some((table, table.indexes().iter().find(|index| index.id == id)?))
    }

    /// Of the database, a schema or a relation.
    pub(crate) fn owner(&self, object: ObjectId) -> RoleId {
        self.catalog.access(object).map_or(RoleId::BOOTSTRAP, |access| access.owner)
    }

    pub(crate) fn role_name(&self, role: RoleId) -> String {
        self.catalog.roles().name_of(role)
    }

    /// Each has its member.
    pub(crate) fn memberships(&self) -> impl Iterator<Item = (&Role, &RoleMembership)> {
        self.catalog.roles().iter().flat_map(|role| role.member_of.iter().map(|membership| (&**role, membership)))
    }

    pub(crate) fn acl(&self, object: ObjectId) -> Option<Value> {
        Some(array(Type::ACL, self.catalog.access(object)?.acl_items(self.catalog.roles())?))
    }

    /// Anyone may look into the system's schemas and read its relations, and nobody may change them.
    pub(crate) fn privileges(&self, object: ObjectId) -> Privileges {
        match self.catalog.access(object) {
            Some(_) => self.catalog.privileges(self.asker.role, object),
            None => Privileges::USAGE | Privileges::SELECT,
        }
    }

    /// Whether the asker has a role's rights without SET ROLE.
    pub(crate) fn acts_as(&self, role: RoleId) -> bool {
        self.catalog.roles().has_privileges_of(self.asker.role, role)
    }

    pub(crate) fn require_may_read_all(&self, relation: &str) -> Result<()> {
        if self.acts_as(RoleId::READ_ALL_DATA) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("permission denied for table {relation}")))
    }

    pub(crate) fn is_others_temp_schema(&self, schema: &str) -> bool {
        is_temp_schema(schema) && schema != self.asker.temp_schema
    }
}

pub(crate) fn is_temp_schema(schema: &str) -> bool {
    schema.starts_with("pg_temp_")
}

/// Each relation's columns, as clients are shown them.
pub(crate) fn columns<'a>(
    relations: impl Iterator<Item = &'a Relation>,
) -> impl Iterator<Item = (&'a Relation, Cow<'a, TableColumn>)> {
    relations.flat_map(|relation| {
        let columns: Vec<_> = match relation.attributes() {
            Cow::Borrowed(columns) => columns.iter().map(Cow::Borrowed).collect(),
            Cow::Owned(columns) => columns.into_iter().map(Cow::Owned).collect(),
        };
        columns.into_iter().map(move |column| (relation, column))
    })
}

/// The sequence of an identity column that [`columns`] gave, and how it is generated.
pub(crate) fn identity_of(relation: &Relation, shown: &TableColumn) -> Option<(ObjectId, Identity)> {
    let table = relation.as_table().filter(|table| !table.sequences.is_empty())?;
    table.identity(table.columns.iter().find(|column| column.name == shown.name)?.number)
}

/// The numbers that clients are shown for these columns.
pub(crate) fn shown_numbers(snapshot: &Snapshot, relation: ObjectId, numbers: &[ColumnNumber]) -> Vec<ColumnNumber> {
    let relation = snapshot.catalog.get(relation);
    numbers.iter().map(|number| relation.map_or(*number, |relation| relation.attribute_number(*number))).collect()
}

pub(crate) fn constraints<'a>(
    relations: impl Iterator<Item = &'a Relation>,
) -> impl Iterator<Item = (&'a Relation, Constraint<'a>)> {
    relations.flat_map(|relation| relation.constraints().map(move |constraint| (relation, constraint)))
}
