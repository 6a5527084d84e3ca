//! CREATE TABLE, in all its forms, and TRUNCATE.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{
    Bounds, CatalogChange, Definition, Distribution, ObjectClass, Part, Partition, Privileges, QualifiedName,
    RangeBound, Relation, Subject, Table, TableColumn,
};
use model::{Collation, ObjectId, Result, SqlError, SqlState, Type, Value};

use super::keys::distribution_for_keys;
use super::sequence::clauses_of;
use crate::blame::blame;
use crate::column_names::check_distinct_columns;
use crate::define::Definer;
use crate::query::Rows;
use crate::relation::{SEGMENT_ID, empty_table};
use crate::scope::Field;
use crate::syntax::{
    ColumnDefinition, ColumnSequence, CreateTable, DistributedBy, Including, Name, SequenceClauses, TableContent,
    TableElement, ast, syntax_error,
};
use crate::type_name::NamedType;
use crate::{Statement, WriteVerb};

const MAX_COLUMNS: u16 = 1600;
const SYSTEM_COLUMNS: [&str; 7] = [SEGMENT_ID, "tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"];

pub(super) fn plain_column(
    name: String,
    ty: Type,
    second_digits: Option<u8>,
    collation: Option<Collation>,
) -> ColumnDefinition {
    ColumnDefinition {
        name,
        user_type: None,
        ty,
        second_digits,
        collation: collation.unwrap_or_default(),
        not_null: false,
        default: None,
        generated: None,
        sequence: None,
        constraints: Vec::new(),
    }
}

pub(super) fn check_column_name(name: &str) -> Result<()> {
    let message = || format!("column name \"{name}\" conflicts with a system column name");
    if SYSTEM_COLUMNS.contains(&name) { Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message())) } else { Ok(()) }
}

/// For a name that no ordinary column has. IF EXISTS does not pass over a system column, since that does exist.
pub(super) fn refuse_dropping_system_column(name: &str) -> Result<()> {
    match SYSTEM_COLUMNS.contains(&name) {
        true => Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, format!("cannot drop system column \"{name}\""))),
        false => Ok(()),
    }
}

/// A `regclass` holds its name, which a table would go on showing after a rename. So does an `aclitem`.
pub(super) fn check_column_type(ty: Type) -> Result<()> {
    let is_transient = matches!(
        ty.element().unwrap_or(ty),
        Type::Reg(_)
            | Type::Void
            | Type::Numbered(_)
            | Type::Record(_)
            | Type::AclItem
            | Type::NodeTree
            | Type::AnyArray
    );
    crate::refusal::refuse(is_transient, &format!("a column of type {ty}"))
}

pub(super) fn declared_distribution(table: &Table, given: &DistributedBy) -> Result<Distribution> {
    let number = |name: &String| {
        let column = table.columns.iter().find(|column| column.name == *name);
        let missing = || format!("column \"{name}\" named in 'DISTRIBUTED BY' clause does not exist");
        column.map(|column| column.number).ok_or_else(|| SqlError::new(SqlState::UNDEFINED_COLUMN, missing()))
    };
    Ok(match given {
        DistributedBy::Replicated => Distribution::Replicated,
        DistributedBy::Randomly => Distribution::Random,
        DistributedBy::Columns(names) => {
            check_distinct_columns(names)?;
            Distribution::Hashed(names.iter().map(number).collect::<Result<_>>()?)
        }
    })
}

impl Definer<'_> {
    pub fn create_table(&mut self, create: &CreateTable) -> Result<Statement> {
        let CreateTable { name, position, temporary, unlogged, if_not_exists, drops_at_commit, content, distribution } =
            create;
        if *drops_at_commit && !temporary {
            return Err(SqlError::new(
                SqlState::INVALID_TABLE_DEFINITION,
                "ON COMMIT can only be used on temporary tables",
            ));
        }
        let tag = if matches!(content, TableContent::Query { .. }) { "CREATE TABLE AS" } else { "CREATE TABLE" };
        // The table's name need only be free when the statement runs.
        if let TableContent::Query { query, .. } = content
            && self.is_describing()
        {
            self.writes.are_allowed_in_with = true;
            return self.query(query).map(|_| self.defined(tag));
        }
        let name = self.place(name, *temporary).map_err(|error| blame(*position, error))?;
        if *if_not_exists && self.catalog.is_name_taken(&name) {
            self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists, skipping", name.name));
            return Ok(self.defined(tag));
        }
        let statement = self.create_with_content(name.clone(), *unlogged, content, distribution.as_ref(), tag)?;
        self.dropped_at_commit = self.catalog.find(&name).filter(|_| *drops_at_commit).map(Relation::id);
        Ok(statement)
    }

    fn create_with_content(
        &mut self,
        name: QualifiedName,
        is_unlogged: bool,
        content: &TableContent,
        distribution: Option<&DistributedBy>,
        tag: &'static str,
    ) -> Result<Statement> {
        match content {
            TableContent::Elements(elements) => {
                let table = Table { is_unlogged, ..self.table_from_elements(name, elements)? };
                let by_first_column =
                    Distribution::Hashed(table.columns.iter().take(1).map(|column| column.number).collect());
                let default =
                    self.distribution_of_partitioned_model(elements)?.or_else(|| distribution_for_keys(&table));
                let comments = self.comments_of_models(&table, elements)?;
                self.create(table, distribution, default.unwrap_or(by_first_column))?;
                comments.into_iter().try_for_each(|comment| self.change(comment))?;
                Ok(self.defined(tag))
            }
            TableContent::Query { column_names, query, with_data } => {
                self.writes.are_allowed_in_with = true;
                self.is_only_checked = !with_data;
                self.modifiers.make_a_table = *with_data;
                let (mut rows, denial) = self.setting_denial_aside(|binder| binder.query(query))?;
                self.denial = self.denial.take().or(denial.filter(|_| *with_data));
                if column_names.len() > rows.outputs.len() {
                    return Err(syntax_error("too many column names were specified"));
                }
                rows.outputs.iter_mut().zip(column_names).for_each(|((name, _), given)| name.clone_from(given));
                if *with_data {
                    self.fold_modifiers(rows.outputs.iter().filter_map(|(_, output)| output.as_column()));
                }
                match self.create_table_as(name, is_unlogged, rows, distribution)? {
                    Statement::Write(write) if !with_data => Ok(Statement::Define { tag, changes: write.changes }),
                    statement => Ok(statement),
                }
            }
        }
    }

    /// With no distribution given, the rows stay wherever the query left them.
    fn create_table_as(
        &mut self,
        name: QualifiedName,
        is_unlogged: bool,
        rows: Rows,
        distribution: Option<&DistributedBy>,
    ) -> Result<Statement> {
        let (plan, fields) = self.materialize(rows)?;
        let column = |field: &Field| {
            let plan::Modifier { ty, second_digits, .. } = self.columns.declared_type(field.column);
            let collation = self.collations.passed_on_by(field.column);
            if collation == Some(Collation::Indeterminate) {
                let problem = format!("storing column \"{}\", whose collation is not certain,", field.name);
                return Err(SqlError::unsupported(problem).hint("Add a COLLATE clause to its expression."));
            }
            Ok(TableElement::Column(plain_column(field.name.clone(), ty, second_digits, collation)))
        };
        let columns = fields.iter().map(column).collect::<Result<Vec<_>>>()?;
        let mut table = Table { is_unlogged, ..self.table_from_elements(name, &columns)? };
        // Old rows may not fit what their domains have become, and a temporary domain would take its column along.
        let lasts = |id: &model::ObjectId| self.catalog.user_type(*id).is_some_and(|it| !it.name.is_temporary());
        for (column, field) in table.columns.iter_mut().zip(&fields).filter(|_| self.past_reads == 0) {
            column.domain = self.columns.declared_type(field.column).domain.filter(lasts);
        }
        self.writes.has_values_of_domains = true;
        let table = self.create(table, distribution, Distribution::Random)?;
        self.store_all(plan, &fields, table, WriteVerb::CreateTableAs)
    }

    /// Stores rows that have a field for each column of the table.
    pub(super) fn store_all(
        &mut self,
        plan: plan::logical::Logical,
        fields: &[Field],
        table: Arc<Table>,
        verb: WriteVerb,
    ) -> Result<Statement> {
        let value = |(field, column): (&Field, &TableColumn)| {
            expr::coerce(field.column.into(), column.ty, expr::Coercion::Assignment)
        };
        let values = fields.iter().zip(&table.columns).map(value).collect::<Result<Vec<_>>>()?;
        let (plan, _) = self.store_with_defaults(plan, &table, values.into_iter().enumerate().collect())?;
        let count = self.count_rows(plan);
        self.write_after_changes(verb, table, count)
    }

    pub(super) fn table_from_elements(&mut self, name: QualifiedName, elements: &[TableElement]) -> Result<Table> {
        let storage = self.fresh_storage_for(&name);
        let mut table = empty_table(self.fresh_object(), name, storage);
        table.segments = self.environment.new_table_segments();
        table.spreading = self.environment.pins_new_tables().then_some(model::catalog::Spreading::Pinned);
        let mut constraints = Vec::new();
        let mut defaults = Vec::new();
        let mut generated = Vec::new();
        for element in elements {
            match element {
                TableElement::Column(column) => {
                    defaults.extend(column.default.as_ref().map(|default| (table.columns.len(), default)));
                    generated.extend(column.generated.as_ref().map(|value| (table.columns.len(), value)));
                    self.add_column_with(&mut table, column, None)?;
                    constraints.extend(&column.constraints);
                }
                TableElement::Constraint(constraint) => constraints.push(constraint),
                TableElement::Like(model, including, position) => {
                    self.add_like(&mut table, model, *including).map_err(|error| blame(*position, error))?
                }
            }
        }
        // A default may name the sequence of any column.
        for (position, default) in defaults {
            table.columns[position].default = self.default_of_new_table(&table, position, default)?;
        }
        if table.columns.is_empty() {
            return Err(SqlError::unsupported("a table without columns"));
        }
        check_distinct_columns(table.columns.iter().map(|column| &column.name))?;
        self.set_generated(&mut table, &generated)?;
        self.add_first_constraints(&mut table, constraints)?;
        Ok(table)
    }

    /// A default may name its own table, which is not in the catalog yet.
    fn default_of_new_table(&self, table: &Table, position: usize, default: &ast::Expr) -> Result<Option<Definition>> {
        let column = &table.columns[position];
        self.define_default(column, Some(default)).or_else(|error| {
            let access = self.catalog.access_of_new(ObjectClass::Relation, self.user(), None);
            let creation = || CatalogChange::Create(Relation::Table(Arc::new(table.clone())), access);
            let is_name_missing = error.state == SqlState::UNDEFINED_TABLE;
            let Some(Ok(catalog)) = is_name_missing.then(|| self.catalog.with(&[creation()])) else {
                return Err(error);
            };
            let mut binder = self.for_stored_text();
            binder.catalog = catalog;
            binder.define_default(column, Some(default))
        })
    }

    /// What LIKE ... INCLUDING COMMENTS gives the columns and checks of a table that is about to be made.
    fn comments_of_models(&mut self, table: &Table, elements: &[TableElement]) -> Result<Vec<CatalogChange>> {
        let mut comments = Vec::new();
        for element in elements {
            let TableElement::Like(model, including @ Including { comments: true, .. }, _) = element else { continue };
            let model = self.table_for("LIKE", model)?;
            let columns = model.columns.iter().filter_map(|original| {
                let copy = table.columns.iter().find(|it| it.name == original.name)?;
                Some((Part::Column(original.number), Part::Column(copy.number)))
            });
            comments.extend(columns.filter_map(|(original, copy)| {
                let text = self.catalog.comment(Subject::Object(model.id, original))?;
                Some(CatalogChange::Comment(Subject::Object(table.id, copy), Some(text.into())))
            }));
            // A partition's own check that has the name of an inherited one is not the one that keeps that name.
            let checks = self.checks_of(model.id);
            let keeps_name = |name: &str| {
                let own = self.catalog.get(model.id).and_then(|it| it.checks().iter().find(|it| it.name == name));
                checks.iter().find(|it| it.name == name).zip(own).is_some_and(|(first, own)| first.merges_with(own))
            };
            let on_checks = self.comments_on_checks(model.id).into_iter();
            let on_checks = on_checks.filter(|(name, _)| including.constraints && keeps_name(name));
            comments.extend(on_checks.filter_map(|(name, text)| {
                let copy = table.checks.iter().find(|it| it.name == name)?;
                Some(CatalogChange::Comment(Subject::Object(table.id, Part::Constraint(copy.id)), Some(text)))
            }));
        }
        Ok(comments)
    }

    /// LIKE copies defaults and checks as they are stored, so they mean what they mean in the model.
    fn add_like(&mut self, table: &mut Table, model: &[String], including: Including) -> Result<()> {
        let model = self.table_for("LIKE", model)?;
        self.require_on_rows(model.id, Privileges::SELECT);
        let mut numbers = HashMap::new();
        // Its files will then be laid out as a partition's are, so that it can become one without being rewritten.
        let is_staging = table.columns.is_empty() && self.partitioned_root(model.id).is_some();
        for column in &model.columns {
            if is_staging {
                table.next_column = column.number;
            }
            self.add_column(
                table,
                &plain_column(column.name.clone(), column.ty, column.second_digits, column.collation),
            )?;
            let copy = table.columns.last_mut().expect("a column was added");
            copy.not_null = column.not_null;
            copy.domain = column.domain;
            if is_staging {
                copy.missing = column.missing.clone();
            }
            copy.default = column.default.clone().filter(|_| including.defaults);
            numbers.insert(column.number, copy.number);
            if let Some((sequence, identity)) = model.identity(column.number).filter(|_| including.identity) {
                let clauses = self.catalog.sequence(sequence).map(|sequence| clauses_of(sequence)).unwrap_or_default();
                self.add_sequence(
                    table,
                    table.columns.len() - 1,
                    &ColumnSequence { identity: Some(identity), clauses },
                )?;
            }
        }
        // A partition's columns may be in an order of its own.
        table.next_column = table.columns.iter().map(|column| column.number.next()).fold(table.next_column, Ord::max);
        for column in model.columns.iter().filter(|_| including.generated) {
            let copy = table.columns.iter_mut().find(|copy| copy.number == numbers[&column.number]);
            copy.expect("it was added").generated =
                column.generated.as_ref().map(|it| it.renumbered(|number| numbers[&number]));
        }
        let checks = if including.constraints { self.checks_of(model.id) } else { Vec::new() };
        // A partition's own check may have the name of one that it inherits. It comes last, and is given another.
        let named = checks.iter().unique_by(|check| &check.name).map(|check| (check, Some(check.name.as_str())));
        let repeated =
            checks.iter().enumerate().filter(|(at, check)| checks[..*at].iter().any(|it| it.name == check.name));
        for (check, name) in named.chain(repeated.map(|(_, check)| (check, None))) {
            let condition = check.condition.renumbered(|number| numbers[&number]);
            self.add_check(table, name, condition, false, check.is_uninherited)?;
        }
        for index in model.indexes.iter().filter(|_| including.indexes) {
            let is_hint = !model.enforces(index);
            let key = index.key.map(|key| model::catalog::Key { is_enforced: is_hint.then_some(false), ..key });
            self.add_index(table, None, index.columns.iter().map(|number| numbers[number]).collect(), key)?;
            let predicate = index.predicate.as_ref().map(|it| it.renumbered(|number| numbers[&number]));
            table.indexes.last_mut().expect("an index was added").predicate = predicate;
        }
        Ok(())
    }

    pub(super) fn add_column(&mut self, table: &mut Table, definition: &ColumnDefinition) -> Result<()> {
        self.add_column_with(table, definition, definition.default.as_ref())?;
        let position = table.columns.len() - 1;
        definition.generated.as_ref().map_or(Ok(()), |value| self.set_generated(table, &[(position, value)]))
    }

    fn add_column_with(
        &mut self,
        table: &mut Table,
        definition: &ColumnDefinition,
        default: Option<&crate::ast::Expr>,
    ) -> Result<()> {
        let &ColumnDefinition { ref name, collation, not_null, ref sequence, .. } = definition;
        let NamedType { ty, second_digits, domain } = self.type_of_column(definition)?;
        check_column_type(ty)?;
        check_column_name(name)?;
        if table.next_column.0 > MAX_COLUMNS {
            return Err(SqlError::new(
                SqlState::TOO_MANY_COLUMNS,
                format!("tables can have at most {MAX_COLUMNS} columns"),
            ));
        }
        let number = table.next_column;
        let collation = crate::column_collations::as_stored(collation);
        let mut column =
            TableColumn { second_digits, collation, not_null, domain, ..TableColumn::new(number, name, ty) };
        column.default = self.define_default(&column, default)?;
        table.columns.push(column);
        table.next_column = number.next();
        sequence.as_ref().map_or(Ok(()), |sequence| self.add_sequence(table, table.columns.len() - 1, sequence))
    }

    pub(super) fn create(
        &mut self,
        mut table: Table,
        given: Option<&DistributedBy>,
        default: Distribution,
    ) -> Result<Arc<Table>> {
        table.distribution = given.map_or(Ok(default), |given| declared_distribution(&table, given))?;
        table.has_default_distribution = given.is_none();
        Self::settle_enforcement(None, &mut table);
        self.partition_for_tests(&mut table);
        let table = Arc::new(table);
        self.create_relation(Relation::Table(table.clone()))?;
        Ok(table)
    }

    /// Partitions a table whose first column is an `integer` or a `bigint`, if the environment asks for that. The ranges
    /// are 1 to 3, 4 to 15, 16 to 63 and so on, so that small tables and large ones both fill several. The default
    /// partition takes the rest.
    fn partition_for_tests(&self, table: &mut Table) {
        let ranges = self.environment.new_table_partitions() - 1;
        let key = table
            .columns
            .first()
            .filter(|column| ranges > 0 && table.external.is_none() && matches!(column.ty, Type::Int4 | Type::Int8));
        let Some(key) = key else { return };
        let bound = |power| vec![RangeBound::Value(Value::Int(4i128.pow(power)))];
        table.partitioning.key = vec![key.number];
        table.partitioning.partitions.extend((0..ranges).map(|power| {
            let bounds = Bounds::Range { from: bound(power), to: bound(power + 1) };
            Partition::unnamed(bounds, self.fresh_storage_for(&table.name))
        }));
    }

    /// The same table with new storages.
    pub(super) fn emptied(&self, table: &Table) -> Table {
        let mut new = table.clone();
        for partition in &mut new.partitioning.partitions {
            *partition = partition.truncated_to(self.fresh_storage_for(&table.name));
        }
        new
    }

    pub fn truncate(&mut self, names: &[(Name, bool)], restarts_identity: bool, cascade: bool) -> Result<Statement> {
        let mut ids = Vec::new();
        for (name, only) in names {
            let table = self.table(name)?;
            if *only && table.partitioning.is_declared() {
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table"));
            }
            ids.push(table.id);
        }
        if cascade {
            self.add_referring_tables(&mut ids);
        }
        ids.iter().for_each(|id| self.require_on_rows(*id, Privileges::TRUNCATE));
        if self.denial.is_none() {
            self.check_may_truncate(&ids)?;
            self.check_logs_go_with_tables(&ids.iter().copied().collect(), "truncate")?;
        }
        for id in ids {
            let Some(old) = self.catalog.get(id).and_then(Relation::as_table).cloned() else {
                self.truncate_partition(id)?;
                continue;
            };
            for owned in old.sequences.iter().filter(|_| restarts_identity) {
                self.require_owner(owned.sequence)?;
                self.change_sequence(
                    owned.sequence,
                    &SequenceClauses { restart: Some(None), ..Default::default() },
                    true,
                )?;
            }
            let mut new = self.emptied(&old);
            super::reshape::end_move(&mut new);
            self.replace(Relation::Table(old), Relation::Table(Arc::new(new)))?;
            self.truncate_file_logs(id)?;
        }
        Ok(self.defined("TRUNCATE TABLE"))
    }

    /// Adds the tables that have a foreign key to one of these, and so on.
    fn add_referring_tables(&mut self, ids: &mut Vec<ObjectId>) {
        let catalog = self.catalog.clone();
        let mut next = 0;
        while let Some(&id) = ids.get(next) {
            for (table, _) in self.with_file_logs(&[id]).into_iter().flat_map(|id| catalog.foreign_keys_to(id)) {
                if !ids.contains(&table.id) {
                    ids.push(table.id);
                    let message = format!("truncate cascades to table \"{}\"", table.name.name);
                    self.notice(SqlState::SUCCESSFUL_COMPLETION, message);
                }
            }
            next += 1;
        }
    }
}
