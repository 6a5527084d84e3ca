//! Makes one table of an archived or earlier catalog anew in another catalog.
//!
//! The table comes with its partitions, indexes, checks, comments, grants, policies and the sequences that it owns, which all get
//! fresh ids. Anything else that it names stays the same object if the other catalog is a later one that still has it, and
//! is otherwise found by name, as are the columns of that namesake. Its foreign keys are left out, because the rows
//! that they refer to are of another moment.
//!
//! Invariant: the changes only create, so nothing that the other catalog has is altered.

mod expressions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{Access, Catalog, CatalogChange, CheckConstraint, Grants, Part, QualifiedName, Relation};
use super::{Subject, Table};
use crate::{Collation, MAX_NAME_BYTES, ObjectId, Result, RoleId, SqlError, SqlState, Type};

/// What a catalog is to the one in which its table is made anew.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// Only names mean the same in both.
    OtherCluster,
    /// So do ids.
    OwnArchive,
    /// The same, and a table under another name is a clone.
    History,
}

pub struct CopiedTable {
    pub changes: Vec<CatalogChange>,
    /// That of the database which it comes from, if the target's is another. No expression may then depend on it.
    pub other_locale: Option<Collation>,
}

impl Catalog {
    /// Finds a table that can be restored by itself.
    pub fn restorable_table(&self, name: &QualifiedName) -> Result<&Arc<Table>> {
        let Some(relation) = self.find(name) else {
            let problem = format!("the archive has no table \"{}.{}\" at that moment", name.schema, name.name);
            return Err(SqlError::new(SqlState::UNDEFINED_TABLE, problem));
        };
        let kind = match relation {
            Relation::Table(table) if table.external.is_some() => "an external table".to_owned(),
            Relation::Table(table) if table.materialized.is_none() => {
                return self.check_is_no_file_log(table, "restore").map(|()| table);
            }
            Relation::Partition(_) => "a partition".to_owned(),
            _ => format!("a {}", relation.noun()),
        };
        Err(SqlError::unsupported(format!("restoring {kind} by itself")))
    }

    /// The changes that make one of this catalog's tables in `target`, under `name`.
    pub fn copy_table(
        &self,
        table: &Table,
        target: &Catalog,
        name: &QualifiedName,
        is_own_archive: bool,
        mut fresh_id: impl FnMut() -> ObjectId,
    ) -> Result<CopiedTable> {
        if target.is_name_taken(name) {
            let problem = format!("relation \"{}\" already exists, and a restore overwrites nothing", name.name);
            return Err(
                SqlError::new(SqlState::DUPLICATE_TABLE, problem).hint("Rename it, or give another name with --as.")
            );
        }
        if name.is_temporary() {
            return Err(SqlError::unsupported("restoring into a temporary schema"));
        }
        let origin = if is_own_archive { Origin::OwnArchive } else { Origin::OtherCluster };
        self.table_changes(table, target, name, origin, |_| fresh_id())
    }

    /// The same within one cluster, with the id that `new_id` gives for each object's old one.
    pub fn duplicate_table(
        &self,
        table: &Table,
        target: &Catalog,
        name: &QualifiedName,
        new_id: impl FnMut(ObjectId) -> ObjectId,
    ) -> Result<CopiedTable> {
        self.table_changes(table, target, name, Origin::History, new_id)
    }

    fn table_changes(
        &self,
        table: &Table,
        target: &Catalog,
        name: &QualifiedName,
        origin: Origin,
        mut new_id: impl FnMut(ObjectId) -> ObjectId,
    ) -> Result<CopiedTable> {
        let sequences = table.sequences.iter().map(|owned| owned.sequence);
        let family = sequences.chain([table.id]).chain(self.descendants(table.id));
        let family: Vec<_> = family.filter_map(|id| self.get(id)).collect();
        let mut ids = BTreeMap::new();
        for relation in &family {
            let indexes = relation.indexes().iter().map(|index| index.id);
            let policies = self.policies_of(relation.id()).iter().map(|policy| policy.id);
            for id in
                relation.checks().iter().map(|check| check.id).chain(indexes).chain(policies).chain([relation.id()])
            {
                ids.entry(id).or_insert_with(|| new_id(id));
            }
        }
        let names = BTreeSet::from([name.clone()]);
        let is_on_record = self.relations().any(expressions::is_of_version_5);
        let mut copy = TableCopy { source: self, target, origin, is_on_record, table, name, ids, names };
        let mut changes = Vec::new();
        for relation in family {
            let new = copy.relation(relation)?;
            if let (Relation::Sequence(old), Relation::Sequence(new)) = (relation, &new) {
                changes.push(CatalogChange::SetCounter(new.counter(), Some(self.position(old))));
            }
            let access = self.access(relation.id()).ok_or_else(|| SqlError::internal("a relation has no owner"))?;
            let mut access = copy.access(access)?;
            // Nobody asked for a file log to leave its schema, which may have been all that kept its grantees out.
            if table.file_log_of.is_some() && name.schema != copy.present_name(&table.name).schema {
                access.grants = None;
                access.columns.clear();
            }
            changes.push(CatalogChange::Create(new, access));
        }
        for (subject, text) in self.comments() {
            changes.extend(copy.subject(subject).map(|subject| CatalogChange::Comment(subject, Some(text.into()))));
        }
        target.with(&changes)?;
        Ok(CopiedTable { changes, other_locale: Some(self.locale()).filter(|it| *it != target.locale()) })
    }
}

struct TableCopy<'a> {
    source: &'a Catalog,
    target: &'a Catalog,
    origin: Origin,
    /// Whether the source is known to be of cluster version 5, so that each later renumbering is on record.
    is_on_record: bool,
    table: &'a Table,
    name: &'a QualifiedName,
    /// The new id of each object that is copied.
    ids: BTreeMap<ObjectId, ObjectId>,
    /// The names that the copy has taken so far.
    names: BTreeSet<QualifiedName>,
}

impl TableCopy<'_> {
    fn relation(&mut self, relation: &Relation) -> Result<Relation> {
        let mut relation = relation.clone();
        match &mut relation {
            Relation::Table(table) => self.rewrite_table(Arc::make_mut(table))?,
            Relation::Partition(partition) => {
                let partition = Arc::make_mut(partition);
                partition.id = self.object(partition.id)?;
                partition.table = self.object(partition.table)?;
                partition.name = self.free_name(&partition.name);
                self.rewrite_checks(&mut partition.checks)?;
                let defaults = partition.own.iter_mut().flat_map(|own| &mut own.defaults);
                defaults.flat_map(|(_, default)| default).try_for_each(|default| self.rewrite(default))?;
            }
            Relation::Sequence(sequence) => {
                let sequence = Arc::make_mut(sequence);
                sequence.id = self.object(sequence.id)?;
                sequence.name = self.free_name(&sequence.name);
            }
            Relation::View(_) => return Err(SqlError::internal("a view is no part of a table")),
        }
        Ok(relation)
    }

    fn rewrite_table(&mut self, table: &mut Table) -> Result<()> {
        for index in &mut table.indexes {
            index.id = self.object(index.id)?;
            index.name = self.free_name(&table.name.sibling(&index.name)).name;
            index.predicate.iter_mut().try_for_each(|predicate| self.rewrite(predicate))?;
        }
        table.name = self.name.clone();
        // Its checks and policies must go on meaning what they did.
        if self.source.locale() != self.target.locale() {
            for column in table.columns.iter_mut().filter(|it| it.ty.is_collatable() && it.ty != Type::Name) {
                column.collation.get_or_insert(self.source.locale());
            }
        }
        table.foreign_keys.clear();
        table.log_of = None;
        table.file_log_of = None;
        let partitions = table.partitioning.partitions.iter_mut().flat_map(|it| it.id.iter_mut().chain(&mut it.parent));
        let branches = table.partitioning.branches.iter_mut().flat_map(|it| it.parent.iter_mut().chain([&mut it.id]));
        let sequences = table.sequences.iter_mut().map(|owned| &mut owned.sequence);
        for id in partitions.chain(branches).chain(sequences).chain([&mut table.id]) {
            *id = self.object(*id)?;
        }
        self.rewrite_checks(&mut table.checks)?;
        for column in &mut table.columns {
            column.generated.iter().try_for_each(|it| self.check_is_still_immutable(it))?;
            column.default.iter_mut().chain(&mut column.generated).try_for_each(|it| self.rewrite(it))?;
            column.ty = self.ty(column.ty)?;
            column.domain = column.domain.map(|domain| self.domain(domain)).transpose()?;
        }
        Ok(())
    }

    fn rewrite_checks(&self, checks: &mut [CheckConstraint]) -> Result<()> {
        for check in checks {
            check.id = self.object(check.id)?;
            self.rewrite(&mut check.condition)?;
        }
        Ok(())
    }

    /// Whether the target has this very object, which is no part of the table.
    fn lives_on(&self, id: ObjectId) -> bool {
        let is_in_database = self.target.access(id).is_some_and(|access| self.target.shows_under(access));
        self.origin != Origin::OtherCluster && !self.ids.contains_key(&id) && is_in_database
    }

    /// The id in the target of an object that is copied or lives on, or else of the one that has the same name and kind there.
    fn object(&self, id: ObjectId) -> Result<ObjectId> {
        if let Some(new) = self.ids.get(&id).copied().or((id.0 < crate::FIRST_ID || self.lives_on(id)).then_some(id)) {
            return Ok(new);
        }
        let names = |old: &QualifiedName| [self.present_name(old), old.clone()].into_iter();
        let found = if let Some(relation) = self.source.get(id) {
            let found = names(relation.name()).find_map(|name| self.target.find(&name));
            found.filter(|found| found.noun() == relation.noun()).map(Relation::id)
        } else if let Some(routine) = self.source.routine(id) {
            let inputs = routine.input_types().map(|ty| self.signature_type(ty)).collect::<Result<Vec<_>>>()?;
            let overloads = || self.target.routines_named(&routine.name.name);
            let alike = || overloads().filter(|it| it.input_types().eq(inputs.iter().copied()));
            names(&routine.name).find_map(|name| alike().find(|it| it.name == name)).map(|it| it.id)
        } else if let Some(ty) = self.source.user_type(id) {
            names(&ty.name).find_map(|name| self.target.user_type_named(&name)).map(|it| it.id)
        } else if let Some((schema, _)) = self.source.schemas().find(|(_, schema)| *schema == id) {
            self.target.schema_id(schema)
        } else {
            return Err(self.lacks(&format!("the object with oid {id}")));
        };
        let found = found.ok_or_else(|| self.lacks(&self.source.describe(id)))?;
        self.check_is_trusted(id, found).map(|()| found)
    }

    /// Whoever owns a namesake decides what the table's policies show, and runs code as each role that uses the table.
    fn check_is_trusted(&self, old: ObjectId, namesake: ObjectId) -> Result<()> {
        let Some(owner) = self.target.access(namesake).map(|access| access.owner) else { return Ok(()) };
        let had_that_owner = |id| self.source.access(id).and_then(|access| self.role(access.owner)) == Some(owner);
        if had_that_owner(old) || had_that_owner(self.table.id) || self.target.roles().is_superuser(owner) {
            return Ok(());
        }
        let problem = format!(
            "table \"{}\" needs {}, which now belongs to role \"{}\"",
            self.table.name.name,
            self.target.describe(namesake),
            self.target.roles().name_of(owner)
        );
        Err(SqlError::denied(problem)
            .hint("Replace it, or give it to its earlier owner, the table's owner or a superuser."))
    }

    fn lacks(&self, object: &str) -> SqlError {
        let problem = format!("table \"{}\" needs {object}, which this cluster lacks", self.table.name.name);
        SqlError::new(SqlState::UNDEFINED_OBJECT, problem).hint("Create it first.")
    }

    /// A name of the source's, with what its schema is called in the target.
    fn present_name(&self, old: &QualifiedName) -> QualifiedName {
        if self.origin == Origin::OtherCluster { old.clone() } else { self.target.name_from(self.source, old) }
    }

    fn is_clone(&self) -> bool {
        self.origin == Origin::History && self.present_name(&self.table.name) != *self.name
    }

    /// What lay in the table's schema follows the table, as does all of a clone. A name that is taken gets a number, as
    /// PostgreSQL would give it.
    fn free_name(&mut self, old: &QualifiedName) -> QualifiedName {
        let wanted = self.name_of_part(&old.name);
        let follows_table = self.is_clone() || old.schema == self.table.name.schema;
        let mut name = if follows_table { self.name.sibling(&wanted) } else { self.present_name(old).sibling(&wanted) };
        let mut number = 0;
        while self.target.is_name_taken(&name) || !self.names.insert(name.clone()) {
            number += 1;
            let stem = wanted.floor_char_boundary(MAX_NAME_BYTES - number.to_string().len());
            name.name = format!("{}{number}", &wanted[..stem]);
        }
        name
    }

    /// A clone's parts are named after it, so that two clones of one table do not want the same names.
    fn name_of_part(&self, old: &str) -> String {
        let source = &self.table.name.name;
        if !self.is_clone() || *source == self.name.name {
            return old.to_owned();
        }
        let suffix = old.strip_prefix(&format!("{source}_")).unwrap_or(old);
        let mut name = format!("{}_{suffix}", self.name.name);
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        name
    }

    fn role(&self, id: RoleId) -> Option<RoleId> {
        // A role that has been renamed must not escape its restrictive policies.
        if id == RoleId::PUBLIC || (self.origin != Origin::OtherCluster && self.target.roles().get(id).is_some()) {
            return Some(id);
        }
        self.namesake_of(id).filter(|_| self.origin == Origin::OtherCluster)
    }

    fn namesake_of(&self, role: RoleId) -> Option<RoleId> {
        Some(self.target.roles().find(&self.source.roles().get(role)?.name)?.id)
    }

    /// The first superuser stands in for an owner who is gone, and grants to roles that are gone are left out.
    /// So is a policy whose roles are all gone.
    fn access(&self, access: &Access) -> Result<Access> {
        let access = match self.role(access.owner) {
            Some(_) => access.clone(),
            None => access.owned_by(RoleId::BOOTSTRAP),
        };
        let owner = self.role(access.owner).unwrap_or(RoleId::BOOTSTRAP);
        let mut policies = access.policies().to_vec();
        for policy in &mut policies {
            policy.id = self.object(policy.id)?;
            // A role that has been made anew gains nothing by its name, but what restricted that still does.
            let restricted = |role| self.namesake_of(role).filter(|_| policy.is_restrictive);
            policy.roles =
                policy.roles.iter().filter_map(|&role| self.role(role).or_else(|| restricted(role))).collect();
            policy.definitions_mut().try_for_each(|definition| self.rewrite(definition))?;
        }
        policies.retain(|policy| !policy.roles.is_empty());
        policies.iter().try_for_each(|policy| self.target.check_policy_outlives_session(self.name, policy))?;
        let renumber = |grants: Grants| {
            Grants(grants.iter().filter_map(|(role, rights)| Some((self.role(role)?, rights))).collect())
        };
        let mut copy = access.with_row_security(|security| security.policies = policies);
        for (column, grants) in access.columns {
            copy.set_column_grants(column, renumber(grants));
        }
        Ok(Access { owner, grants: access.grants.map(renumber), database: self.target.stored_database(), ..copy })
    }

    fn subject(&self, subject: Subject) -> Option<Subject> {
        let Subject::Object(id, mut part) = subject else { return None };
        if let Part::Constraint(own) | Part::Policy(own) = &mut part {
            *own = *self.ids.get(own)?;
        }
        Some(Subject::Object(*self.ids.get(&id)?, part))
    }
}
