//! ALTER TABLE and ALTER VIEW. Each action edits the definition, and [`super::reshape`] then sees to the rows.

use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{
    Definition, Distribution, ForeignKey, Key, KeyKind, Privileges, QualifiedName, RangeEntry, Relation, Sequence,
    Table, TableColumn, View,
};
use model::{ColumnNumber, ObjectId, Result, SqlError, SqlState, Type, Value};

use super::keys::{drop_constraint, prepare_key_columns, rename_constraint, validate_constraint};
use super::reshape::{RowChanges, is_stored_alike};
use super::sequence::identity_sequence;
use super::table::{check_column_name, check_column_type, declared_distribution};
use crate::Statement;
use crate::column_names::{column_position, no_such_column};
use crate::define::Definer;
use crate::refusal::refuse;
use crate::relation::{no_such_relation, wrong_kind};
use crate::syntax::{Alteration, ColumnDefinition, ConstraintRule, ObjectKind, SequenceClauses, ast, syntax_error};
use crate::type_name::NamedType;

fn column_exists(table: &Table, name: &str) -> SqlError {
    SqlError::new(
        SqlState::DUPLICATE_COLUMN,
        format!("column \"{name}\" of relation \"{}\" already exists", table.name.name),
    )
}

fn keeps_the_columns(action: &Alteration) -> bool {
    use Alteration::{ClusterOn, Owner, Redistribute, Rename, RenameColumn, SetSchema};
    matches!(action, Rename(_) | SetSchema(_) | Owner(_) | RenameColumn { .. } | ClusterOn(_) | Redistribute { .. })
}

/// Whether PostgreSQL carries out the action on each partition too, and so only for one who owns them all.
fn alters_partitions(action: &Alteration) -> bool {
    use Alteration::{
        AddColumn, AddConstraint, DropColumn, DropNotNull, RenameColumn, SetDefault, SetNotNull, SetType,
    };
    match action {
        AddConstraint(constraint) => matches!(constraint.rule, ConstraintRule::Check { .. }),
        AddColumn { .. } | DropColumn { .. } | RenameColumn { .. } | SetType { .. } | SetDefault { .. } => true,
        other => matches!(other, SetNotNull(_) | DropNotNull(_)),
    }
}

/// As in PostgreSQL, the actions of one statement are carried out by their kinds, wherever they stand.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pass {
    Drop,
    SetType,
    AddColumn,
    SetNotNull,
    Add,
    AddForeignKey,
    Other,
}

pub(super) fn pass_of(action: &Alteration) -> Pass {
    match action {
        Alteration::DropColumn { .. } | Alteration::DropConstraint { .. } | Alteration::DropIdentity { .. } => {
            Pass::Drop
        }
        Alteration::DropNotNull(_) | Alteration::SetDefault { default: None, .. } => Pass::Drop,
        Alteration::DropExpression { .. } => Pass::Drop,
        Alteration::SetType { .. } => Pass::SetType,
        Alteration::AddColumn { .. } => Pass::AddColumn,
        Alteration::SetNotNull(_) => Pass::SetNotNull,
        Alteration::AddConstraint(added) if matches!(added.rule, ConstraintRule::Foreign(_)) => Pass::AddForeignKey,
        Alteration::AddConstraint(_) | Alteration::SetDefault { .. } | Alteration::AddIdentity(..) => Pass::Add,
        _ => Pass::Other,
    }
}

/// The bounds of partitions are values of the key's type. An integer is the same value in a wider type.
fn check_partition_key_keeps_its_values(table: &Table, old: &TableColumn, ty: Type) -> Result<()> {
    let is_widened = old.ty.is_integer() && ty.is_integer() && expr::is_lossless_cast(old.ty, ty);
    if table.partitioning.key_columns().contains(&old.number) && !is_widened {
        let message = format!("cannot alter column \"{}\" because it is part of the partition key", old.name);
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    Ok(())
}

/// A CASCADE belongs to one action, and not to its whole statement.
fn dropped_with_cascade(table: &Table, actions: &[Alteration]) -> Vec<ColumnNumber> {
    let number = |action: &Alteration| match action {
        Alteration::DropColumn { name, cascade: true, .. } => {
            table.columns.iter().find(|it| it.name == *name).map(|it| it.number)
        }
        _ => None,
    };
    actions.iter().filter_map(number).collect()
}

fn position_unless_identity(table: &Table, name: &str) -> Result<usize> {
    let position = column_position(table, name)?;
    match table.identity(table.columns[position].number) {
        Some(_) => {
            Err(syntax_error(format!("column \"{name}\" of relation \"{}\" is an identity column", table.name.name)))
        }
        None => Ok(position),
    }
}

pub(super) fn check_is_not_generated(table: &Table, position: usize) -> Result<()> {
    let column = &table.columns[position];
    let message = || format!("column \"{}\" of relation \"{}\" is a generated column", column.name, table.name.name);
    if column.generated.is_some() { Err(syntax_error(message())) } else { Ok(()) }
}

impl Definer<'_> {
    pub fn alter(
        &mut self,
        kind: ObjectKind,
        name: &[String],
        if_exists: bool,
        only: bool,
        actions: &[Alteration],
    ) -> Result<Statement> {
        let tag = match kind {
            ObjectKind::View => "ALTER VIEW",
            ObjectKind::MaterializedView => "ALTER MATERIALIZED VIEW",
            ObjectKind::Sequence => "ALTER SEQUENCE",
            _ => "ALTER TABLE",
        };
        let Some(old) = self.find_relation(name)? else {
            self.skip_or_fail(if_exists, no_such_relation(name))?;
            return Ok(self.defined(tag));
        };
        self.require_owner(old.id())?;
        if kind != ObjectKind::Table && kind.noun() != old.noun() || old.is_composite() {
            return Err(wrong_kind(old.name(), kind.noun()));
        }
        if old.is_materialized_view() && !actions.iter().all(keeps_the_columns) {
            return Err(wrong_kind(old.name(), "table"));
        }
        let new = match &old {
            Relation::Table(old) => {
                if only {
                    actions.iter().try_for_each(|action| self.check_may_leave_partitions(old, action))?;
                } else if actions.iter().any(alters_partitions) {
                    self.catalog.descendants(old.id).into_iter().try_for_each(|id| self.require_owner(id))?;
                }
                return self.alter_rows_and_columns(tag, old, actions, only);
            }
            Relation::Sequence(old) => {
                let mut sequence = Sequence::clone(old);
                let access = self.catalog.access(old.id).cloned();
                actions.iter().try_for_each(|action| self.alter_relation(old.id, &mut sequence.name, action))?;
                let leaves = sequence.name.schema != old.name.schema || access.as_ref() != self.catalog.access(old.id);
                let is_owned = self.catalog.owner_of_sequence(old.id).is_some();
                refuse(leaves && is_owned, "giving a column's sequence another owner or schema than its table's")?;
                Relation::Sequence(Arc::new(sequence))
            }
            Relation::Partition(partition) => self.alter_partition(partition, actions, only)?,
            Relation::View(view) => {
                let mut view = View::clone(view);
                actions.iter().try_for_each(|action| self.alter_relation(view.id, &mut view.name, action))?;
                Relation::View(Arc::new(view))
            }
        };
        self.replace(old.clone(), new.clone())?;
        self.rename_partitions_after(new.id(), &old.name().name, &new.name().name)?;
        Ok(self.defined(tag))
    }

    /// The caller has seen to the rights.
    pub(super) fn alter_rows_and_columns(
        &mut self,
        tag: &'static str,
        old: &Arc<Table>,
        actions: &[Alteration],
        only: bool,
    ) -> Result<Statement> {
        let mut table = Table::clone(old);
        let mut rows = RowChanges::default();
        self.alter_in_passes(&mut table, actions, &mut rows)?;
        self.check_external(&table)?;
        self.follow_with_partitions(old, &table, actions, only)?;
        self.unvalidate_copies(old.id, &Vec::from_iter(rows.computed.keys().copied()))?;
        self.follow_with_copies(old.id, &old.checks, &table.checks)?;
        self.drop_views_grouping_by_key(old, &table, actions)?;
        self.reshape(tag, old.clone(), table, &rows, &dropped_with_cascade(old, actions))
    }

    pub(super) fn skip_or_fail(&mut self, skip: bool, error: SqlError) -> Result<()> {
        if !skip {
            return Err(error);
        }
        self.notice(SqlState::SUCCESSFUL_COMPLETION, format!("{}, skipping", error.message));
        Ok(())
    }

    /// What tables and views have in common.
    pub(super) fn alter_relation(&mut self, id: ObjectId, name: &mut QualifiedName, action: &Alteration) -> Result<()> {
        match action {
            Alteration::Rename(new) if *new == name.name => {
                return Err(SqlError::new(SqlState::DUPLICATE_TABLE, format!("relation \"{new}\" already exists")));
            }
            Alteration::Rename(new) => {
                self.require_on_schema(self.user(), &name.schema, Privileges::CREATE)?;
                name.name.clone_from(new);
            }
            Alteration::Owner(owner) => {
                let before = self.catalog.access(id).map(|access| access.owner);
                self.give_relation(id, &name.schema, owner)?;
                self.give_greenplum_partitions(id, before)?;
            }
            Alteration::SetSchema(schema) => {
                refuse(
                    super::is_reserved(schema) || super::is_reserved(&name.schema),
                    "moving into or out of a temporary or system schema",
                )?;
                self.require_on_schema(self.user(), schema, Privileges::CREATE)?;
                name.schema.clone_from(schema);
            }
            Alteration::EnableRowSecurity(is_on) => self.edit_row_security(id, |it| it.is_enabled = *is_on)?,
            Alteration::ForceRowSecurity(is_on) => self.edit_row_security(id, |it| it.is_forced = *is_on)?,
            Alteration::ViewOptions(options) => self.set_view_options(id, *options)?,
            _ => return Err(SqlError::unsupported("altering the columns of anything but a table")),
        }
        Ok(())
    }

    fn alter_in_passes<'s>(
        &mut self,
        table: &mut Table,
        actions: &'s [Alteration],
        rows: &mut RowChanges<'s>,
    ) -> Result<()> {
        let sorted = actions.iter().sorted_by_key(|action| pass_of(action));
        let (of_columns, others): (Vec<_>, Vec<_>) = sorted.partition(|action| pass_of(action) <= Pass::AddColumn);
        let mut constraints = Vec::new();
        for action in of_columns {
            let count = table.columns.len();
            self.alter_table(table, action, rows)?;
            if let Alteration::AddColumn { column, .. } = action {
                constraints.extend(column.constraints.iter().filter(|_| table.columns.len() > count));
            }
        }
        refuse(table.columns.is_empty(), "a table without columns")?;
        // A foreign key may rely on a key that the same statement adds.
        constraints.sort_by_key(|constraint| matches!(constraint.rule, ConstraintRule::Foreign(_)));
        constraints.into_iter().try_for_each(|constraint| self.add_constraint(table, constraint))?;
        others.into_iter().try_for_each(|action| self.alter_table(table, action, rows))
    }

    /// A view that groups by a primary key may show the table's other columns, for as long as the table has that key.
    fn drop_views_grouping_by_key(&mut self, old: &Table, new: &Table, actions: &[Alteration]) -> Result<()> {
        let Some(key) = old.determining_key() else { return Ok(()) };
        if new.determining_key().is_some_and(|kept| kept.id == key.id) {
            return Ok(());
        }
        let cascades_from_key = |action: &Alteration| matches!(action, Alteration::DropConstraint { name, cascade: true, .. } if *name == key.name);
        let cascade = actions.iter().any(cascades_from_key)
            || dropped_with_cascade(old, actions).iter().any(|column| key.columns.contains(column));
        let is_of_table = |id: &ObjectId| self.catalog.root_table(*id).is_some_and(|root| root.id == old.id);
        let reads_it =
            |view: &&Relation| view.query().is_some_and(|query| query.relations().any(|id| is_of_table(&id)));
        let mut views = Vec::new();
        for view in self.catalog.relations().filter(reads_it) {
            views.extend(self.keyed_tables_of(view)?.iter().any(is_of_table).then(|| view.id()));
        }
        for view in &views {
            self.cascade_to(&self.catalog.describe(*view), cascade)?;
        }
        self.drop_relations(views, cascade)
    }

    fn alter_table<'s>(&mut self, table: &mut Table, action: &'s Alteration, rows: &mut RowChanges<'s>) -> Result<()> {
        if let Alteration::RenameColumn { old: column, .. }
        | Alteration::DropColumn { name: column, .. }
        | Alteration::SetType { column, .. } = action
        {
            self.number_fields_in_views(table, column)?;
        }
        let has = |name: &str| table.columns.iter().any(|column| column.name == name);
        match action {
            Alteration::Rename(_)
            | Alteration::SetSchema(_)
            | Alteration::Owner(_)
            | Alteration::EnableRowSecurity(_)
            | Alteration::ForceRowSecurity(_)
            | Alteration::ViewOptions(_) => self.alter_relation(table.id, &mut table.name, action)?,
            Alteration::FileLogOf(owner) => self.set_file_log_of(table, owner.as_deref())?,
            Alteration::AddColumn { column, if_not_exists } if has(&column.name) => {
                self.skip_or_fail(*if_not_exists, column_exists(table, &column.name))?;
            }
            Alteration::AddColumn { column, .. } => self.add_column_to_existing(table, column, rows)?,
            Alteration::DropColumn { name, if_exists, .. } if !has(name) => {
                super::table::refuse_dropping_system_column(name)?;
                self.skip_or_fail(*if_exists, no_such_column(table, name))?
            }
            Alteration::DropColumn { name, cascade, .. } => self.drop_column(table, name, *cascade)?,
            Alteration::RenameColumn { old, new } if has(old) && has(new) => return Err(column_exists(table, new)),
            Alteration::RenameColumn { old, new } => {
                let position = column_position(table, old)?;
                check_column_name(new)?;
                table.columns[position].name.clone_from(new);
                if let Some(external) = &mut table.external {
                    external.follow_column(old, Some(new));
                }
            }
            Alteration::SetDefault { column, default } => {
                let position = position_unless_identity(table, column)?;
                check_is_not_generated(table, position)?;
                table.columns[position].default = self.define_default(&table.columns[position], default.as_ref())?;
            }
            Alteration::ClusterOn(index) => self.cluster_on(table, index.as_deref())?,
            Alteration::DropNotNull(column) => {
                let position = position_unless_identity(table, column)?;
                if table.primary_key().is_some_and(|key| key.columns.contains(&table.columns[position].number)) {
                    let message = format!("column \"{column}\" is in a primary key");
                    return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
                }
                table.columns[position].not_null = false;
            }
            Alteration::SetNotNull(column) => {
                let position = column_position(table, column)?;
                table.columns[position].not_null = true;
            }
            Alteration::SetType { column, definition, using } => {
                self.set_type(table, column_position(table, column)?, definition, using.as_ref(), rows)?;
            }
            Alteration::DropExpression { column, if_exists } => {
                let position = column_position(table, column)?;
                if table.columns[position].generated.take().is_none() {
                    let message = format!(
                        "column \"{column}\" of relation \"{}\" is not a stored generated column",
                        table.name.name
                    );
                    self.skip_or_fail(*if_exists, SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message))?;
                }
            }
            Alteration::AddIdentity(column, sequence) => {
                self.add_sequence(table, column_position(table, column)?, sequence)?
            }
            Alteration::SetIdentity(column, sequence) => {
                self.set_identity(table, column_position(table, column)?, sequence)?
            }
            Alteration::DropIdentity { column, if_exists } => {
                match identity_sequence(table, column_position(table, column)?) {
                    Ok(sequence) => table.sequences.retain(|owned| owned.sequence != sequence),
                    Err(error) => self.skip_or_fail(*if_exists, error)?,
                }
            }
            Alteration::AddConstraint(constraint) => self.add_constraint(table, constraint)?,
            Alteration::ValidateConstraint(name) => validate_constraint(table, name)?,
            Alteration::AlterConstraint { name, timing, is_enforced } => {
                self.alter_constraint(table, name, *timing, *is_enforced)?
            }
            Alteration::RenameConstraint { old, new } => rename_constraint(table, old, new)?,
            Alteration::Redistribute { distribution, reorganize } => {
                if let Some(given) = distribution {
                    table.distribution = declared_distribution(table, given)?;
                    table.has_default_distribution = false;
                }
                rows.reorganizes = *reorganize;
            }
            Alteration::DropConstraint { name, if_exists, cascade } => {
                if table.keys().any(|key| key.name == *name && key.as_constraint().is_some()) {
                    self.drop_foreign_keys_relying_on(table, name, *cascade)?;
                }
                let before = cascade.then(|| table.clone());
                drop_constraint(table, name).or_else(|missing| self.skip_or_fail(*if_exists, missing))?;
                // They go at once, so that they are not in the way of a later action.
                if let Some(before) = before {
                    self.drop_views_grouping_by_key(&before, table, std::slice::from_ref(action))?;
                }
            }
        }
        Ok(())
    }

    /// The rows that are there already read as the default's value now, unless each is to have its own.
    fn add_column_to_existing(
        &mut self,
        table: &mut Table,
        definition: &ColumnDefinition,
        rows: &mut RowChanges,
    ) -> Result<()> {
        self.add_column(table, definition)?;
        let position = table.columns.len() - 1;
        let default = self.default_in(table, &table.columns[position])?;
        if default.is_volatile() || definition.generated.is_some() || self.deferred.any_in(&default) {
            rows.computed.insert(table.columns[position].number, None);
            rows.first_values.insert(table.columns[position].number, default);
        } else {
            table.columns[position].missing = self.constant(&default)?.unwrap_or(Value::Null);
        }
        Ok(())
    }

    fn set_type<'s>(
        &mut self,
        table: &mut Table,
        position: usize,
        definition: &ColumnDefinition,
        using: Option<&'s ast::Expr>,
        rows: &mut RowChanges<'s>,
    ) -> Result<()> {
        let old = table.columns[position].clone();
        let NamedType { ty, second_digits, domain } = self.type_of_column(definition)?;
        let mut generated = table.columns.iter().flat_map(|column| &column.generated);
        let is_involved = old.generated.is_some() || generated.any(|it| it.checks_column(old.number));
        refuse(is_involved, "altering the type of a generated column, or of one that it uses,")?;
        let mut predicates = table.indexes.iter().flat_map(|index| &index.predicate);
        refuse(
            predicates.any(|it| it.checks_column(old.number)),
            "altering the type of a column that an index's predicate uses",
        )?;
        let stored = self.catalog.get(table.id).and_then(|it| it.columns().iter().find(|it| it.number == old.number));
        let is_untouched = stored.is_some_and(|stored| stored.ty == old.ty) && !rows.computed.contains_key(&old.number);
        refuse(!is_untouched, "altering the type of a column that the same statement has added or altered")?;
        refuse(!self.views_reading(table, old.number).is_empty(), "altering the type of a column that a view uses")?;
        refuse(
            !self.policies_reading(table, old.number).is_empty(),
            "altering the type of a column that a policy uses",
        )?;
        check_column_type(ty)?;
        let column = &mut table.columns[position];
        (column.ty, column.second_digits, column.domain) = (ty, second_digits, domain);
        column.collation = crate::column_collations::as_stored(definition.collation);
        // Its checks may now say otherwise.
        let locale = self.catalog.locale();
        let has_new_collation = old.collation.unwrap_or(locale) != column.collation.unwrap_or(locale);
        if using.is_some() || !is_stored_alike(&old, column) || has_new_collation {
            rows.computed.insert(old.number, using);
            check_partition_key_keeps_its_values(table, &old, ty)?;
        }
        self.describing().default_of(&table.columns[position])?;
        if let Some((sequence, _)) = table.identity(old.number) {
            self.change_sequence(sequence, &SequenceClauses { ty: Some(ty), ..SequenceClauses::default() }, false)?;
        }
        let key = table.keys().filter(|key| key.columns.contains(&old.number)).find_map(|index| index.key);
        key.map_or(Ok(()), |key| prepare_key_columns(table, &[old.number], Key { kind: KeyKind::Index, ..key }))
    }

    fn views_reading(&self, table: &Table, column: ColumnNumber) -> Vec<Relation> {
        let is_of_table = |id: &ObjectId| self.catalog.root_table(*id).is_some_and(|root| root.id == table.id);
        // Some definitions name the outputs of a function by their positions, and so depend on them all.
        let reads_by_position = |query: &Definition| {
            let row_types = query.routines().filter_map(|id| self.catalog.routine(id)?.row_type());
            row_types.filter(is_of_table).any(|id| !query.range_table.contains(&RangeEntry::row_type(id)))
        };
        let reads_it = |query: &Definition| {
            query.columns().any(|(id, number)| number == column && is_of_table(&id)) || reads_by_position(query)
        };
        self.catalog.relations().filter(|view| view.query().is_some_and(reads_it)).cloned().collect()
    }

    fn drop_column(&mut self, table: &mut Table, name: &str, cascade: bool) -> Result<()> {
        let number = table.columns[column_position(table, name)?].number;
        let reads_it = |column: &&TableColumn| column.generated.as_ref().is_some_and(|it| it.checks_column(number));
        for generated in table.columns.iter().filter(reads_it).map(|column| column.name.clone()).collect_vec() {
            self.cascade_to(&format!("column {generated} of table {}", table.name.name), cascade)?;
            self.drop_column(table, &generated, cascade)?;
        }
        self.drop_column_of_partitions(table, name, number)?;

        let users = self.views_reading(table, number);
        if let (Some(view), false) = (users.first(), cascade) {
            let column = format!("column {name} of table {}", table.name.name);
            return Err(SqlError::new(
                SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                format!("cannot drop {column} because other objects depend on it"),
            )
            .detail(format!("{} {} depends on {column}", view.noun(), view.name().name))
            .hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        self.drop_relations(users.iter().map(Relation::id).collect(), true)?;

        self.drop_access_to_column(table, number, cascade)?;
        let id = table.id;
        let refers_to_it = |foreign: &ForeignKey| foreign.table == id && foreign.referenced.contains(&number);
        self.drop_foreign_keys(refers_to_it, Some(id), cascade)?;
        table.foreign_keys.retain(|foreign| !refers_to_it(foreign) && !foreign.columns.contains(&number));
        table.sequences.retain(|owned| owned.column != number);
        table.checks.retain(|check| !check.condition.checks_column(number));
        table.indexes.retain(|index| !index.depends_on(number));
        // The rows stay where they are, and nothing says any longer where that is.
        if matches!(&table.distribution, Distribution::Hashed(keys) if keys.contains(&number)) {
            table.distribution = Distribution::Random;
        }
        if let Some(external) = &mut table.external {
            external.follow_column(name, None);
        }
        table.columns.retain(|column| column.number != number);
        Ok(())
    }
}
