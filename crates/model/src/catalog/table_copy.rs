//! Makes one table of an archived or earlier catalog anew in another catalog.
//!
//! The table comes with its partitions, indexes, checks, comments, grants, policies and the sequences that it owns, which all get
//! fresh ids. Anything else that it names stays the same object if the other catalog is a later one that still has it, and
//! is otherwise found by name, as are the columns of that namesake. Its foreign keys are left out, because the rows
//! that they refer to are of another moment.
//!
//! Invariant: the changes only create, so nothing that the other catalog has is altered.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use super::{Access, Catalog, CatalogChange, CheckConstraint, Definition, Grants, Part, QualifiedName, Relation};
use super::{RangeIndex, Renumbering, Routine, Subject, Table, TableColumn, Term};
use crate::{ColumnNumber, MAX_NAME_BYTES, ObjectId, Registry, Result, RoleId, SqlError, SqlState, Type, Value};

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
    /// Its expressions that use a column or a function whose type is not what it was. They must be bound again.
    pub retyped: HashSet<Definition>,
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
        let (is_on_record, retyped) = (self.relations().any(is_of_version_5), HashSet::new());
        let mut copy = TableCopy { source: self, target, origin, is_on_record, table, name, ids, names, retyped };
        let mut changes = Vec::new();
        for relation in family {
            let new = copy.relation(relation)?;
            if let (Relation::Sequence(old), Relation::Sequence(new)) = (relation, &new) {
                changes.push(CatalogChange::SetCounter(new.counter(), Some(self.position(old))));
            }
            let access = self.access(relation.id()).ok_or_else(|| SqlError::internal("a relation has no owner"))?;
            let mut access = copy.access(access)?;
            // Nobody asked for a file log to leave its schema, which may have been all that kept its grantees out.
            if table.file_log_of.is_some() && name.schema != table.name.schema {
                access.grants = None;
                access.columns.clear();
            }
            changes.push(CatalogChange::Create(new, access));
        }
        for (subject, text) in self.comments() {
            changes.extend(copy.subject(subject).map(|subject| CatalogChange::Comment(subject, Some(text.into()))));
        }
        target.with(&changes)?;
        Ok(CopiedTable { changes, retyped: copy.retyped })
    }
}

fn renumberings(relation: &Relation) -> &[Renumbering] {
    match relation {
        Relation::Table(table) => &table.renumberings,
        Relation::Partition(partition) => &partition.renumberings,
        _ => &[],
    }
}

/// Whether it bears a mark that only cluster version 5 leaves.
fn is_of_version_5(relation: &Relation) -> bool {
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
    retyped: HashSet<Definition>,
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
            for column in table.columns.iter_mut().filter(|column| column.ty.is_collatable()) {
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
            column.default.iter_mut().chain(&mut column.generated).try_for_each(|it| self.rewrite(it))?;
            column.ty = self.ty(column.ty)?;
            column.domain = column.domain.map(|domain| self.domain(domain)).transpose()?;
        }
        Ok(())
    }

    /// The target's enum must hold each value as the source's did.
    fn ty(&self, ty: Type) -> Result<Type> {
        let Some(old) = ty.enum_id().and_then(|id| self.source.user_type(id)) else { return Ok(ty) };
        let new = self.target.user_type(self.object(old.id)?).filter(|new| new.as_domain().is_none());
        let new = new.filter(|new| old.labels().iter().all(|label| new.labels().contains(label)));
        let lacking = || self.lacks(&format!("type {} with its labels, added in the same order", old.name.name));
        let element = new.ok_or_else(lacking)?.base();
        Ok(element.array().filter(|_| ty.element().is_some()).unwrap_or(element))
    }

    /// The rows are not read, so the target's domain must ask nothing of them that the source's did not.
    fn domain(&mut self, old: ObjectId) -> Result<ObjectId> {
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

    fn rewrite_checks(&mut self, checks: &mut [CheckConstraint]) -> Result<()> {
        for check in checks {
            check.id = self.object(check.id)?;
            self.rewrite(&mut check.condition)?;
        }
        Ok(())
    }

    fn rewrite(&mut self, definition: &mut Definition) -> Result<()> {
        let mut is_retyped = false;
        for (index, entry) in (0..).map(RangeIndex).zip(definition.range_table.clone().iter()) {
            is_retyped |= self.rewrite_columns(Arc::make_mut(&mut definition.terms), index, entry.relation)?;
        }
        for id in definition.routines() {
            let signature = |it: &Arc<Routine>| (it.parameters.clone(), it.returns, it.returns_set, it.is_procedure);
            is_retyped |=
                self.source.routine(id).map(signature) != self.target.routine(self.object(id)?).map(signature);
        }
        let entries = Arc::make_mut(&mut definition.range_table).iter_mut().map(|entry| &mut entry.relation);
        for id in entries.chain(Arc::make_mut(&mut definition.dependencies)) {
            *id = self.object(*id)?;
        }
        for term in Arc::make_mut(&mut definition.terms) {
            match term {
                Term::Routine(id) | Term::Type(id) => *id = self.object(*id)?,
                Term::Constant(Value::Int(oid), Type::Reg(Registry::Role)) => {
                    let role = RoleId(*oid as u32);
                    *oid = self
                        .role(role)
                        .or_else(|| self.namesake_of(role))
                        .ok_or_else(|| self.lacks("a role"))?
                        .0
                        .into();
                }
                Term::Constant(Value::Int(oid), Type::Reg(_)) => *oid = self.object(ObjectId(*oid as u32))?.0.into(),
                Term::Constant(_, ty) => *ty = self.ty(*ty)?,
                _ => {}
            }
        }
        for id in &mut definition.keyed_tables {
            *id = self.object(*id)?;
        }
        self.retyped.extend(is_retyped.then(|| definition.clone()));
        Ok(())
    }

    /// Gives the columns of one FROM item their numbers in the target. Returns whether any has another type there.
    fn rewrite_columns(&self, terms: &mut [Term], item: RangeIndex, relation: ObjectId) -> Result<bool> {
        let old = self.source.get(relation).filter(|_| !self.ids.contains_key(&relation));
        let (Some(old), Some(new)) = (old, self.target.get(self.object(relation)?)) else { return Ok(false) };
        let mut is_retyped = false;
        // The fields of a whole row go by their positions.
        if terms.windows(2).any(|pair| matches!(pair, [Term::Qualifier(of), Term::Sql(_)] if *of == item)) {
            let (old_columns, new_columns) = (old.columns().iter(), new.columns().iter());
            if old.id() != new.id()
                && !old_columns.clone().map(|it| &it.name).eq(new_columns.clone().map(|it| &it.name))
            {
                return Err(self.lacks(&format!("{} with the columns that it had", self.source.describe(relation))));
            }
            is_retyped = !old_columns.map(|it| it.ty).eq(new_columns.map(|it| it.ty));
        }
        for term in terms {
            if let Term::Column(Some(of), number) = term
                && *of == item
            {
                let (was, is) = self.column(old, new, *number)?;
                is_retyped |= was.ty != is.ty;
                *number = is.number;
            }
        }
        Ok(is_retyped)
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
        let found = if let Some(relation) = self.source.get(id) {
            self.target.find(relation.name()).filter(|found| found.noun() == relation.noun()).map(Relation::id)
        } else if let Some(routine) = self.source.routine(id) {
            let mut namesakes = self.target.routines_named(&routine.name.name);
            namesakes.find(|it| it.name == routine.name && it.input_types().eq(routine.input_types())).map(|it| it.id)
        } else if let Some(ty) = self.source.user_type(id) {
            self.target.user_type_named(&ty.name).map(|it| it.id)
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

    fn is_clone(&self) -> bool {
        self.origin == Origin::History && self.table.name != *self.name
    }

    /// What lay in the table's schema follows the table, as does all of a clone. A name that is taken gets a number, as
    /// PostgreSQL would give it.
    fn free_name(&mut self, old: &QualifiedName) -> QualifiedName {
        let wanted = self.name_of_part(&old.name);
        let follows_table = self.is_clone() || old.schema == self.table.name.schema;
        let mut name = if follows_table { self.name } else { old }.sibling(&wanted);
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
    fn access(&mut self, access: &Access) -> Result<Access> {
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
