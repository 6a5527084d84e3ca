//! Which relation a name means, and the plan that reads it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use expr::system::Heading;
use expr::{Column, ColumnId, Expr};
use model::catalog::{
    Distribution, Partitioning, Privileges, QualifiedName, Relation, Table, TableColumn, View, changed_meanwhile,
};
use model::{ColumnNumber, LockMode, ObjectId, Result, RoleId, SqlError, SqlState, StorageId, Type, Value};
use plan::logical::{Logical, Scan, ScanColumn, SystemScan};

use crate::binder::Binder;
use crate::past::OtherMoment;
use crate::refusal::refuse;
use crate::scope::{Field, RowReading, Source, WholeRow};

pub(crate) const SEGMENT_ID: &str = "gp_segment_id";

/// What the statement has read so far.
#[derive(Default)]
pub(crate) struct Usage {
    pub columns: HashSet<ColumnId>,
    /// Whether a view has read a relation that the user may not.
    pub has_hidden_rows: bool,
    /// Each relation that a FOR UPDATE around it would reach, and the role by whose right it is read.
    pub relations: Vec<(ObjectId, RoleId)>,
    /// Those of them that have policies, each with a column of its scan.
    pub guarded_scans: Vec<(Guarded, Column)>,
    /// The columns in scope that their reader has not been granted, with their relations.
    pub forbidden: HashMap<ColumnId, ObjectId>,
}

pub(crate) fn no_such_relation(name: &[String]) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{}\" does not exist", name.join(".")))
}

pub(crate) fn is_external(table: &Table) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is an external table", table.name.name))
        .detail("A readable one can only be read, and a writable one can only be inserted into.")
}

pub(crate) fn wrong_kind(name: &QualifiedName, wanted: &str) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not a {wanted}", name.name))
}

/// The table as ONLY sees it. A partitioned table has no rows of its own.
pub(crate) fn without_partitions(table: &Arc<Table>) -> Arc<Table> {
    if !table.partitioning.is_declared() {
        return table.clone();
    }
    let partitioning = Partitioning { partitions: Vec::new(), branches: Vec::new(), ..table.partitioning.clone() };
    Arc::new(Table { partitioning, ..Table::clone(table) })
}

pub(crate) fn have_types_of(fields: &[Field], view: &View) -> bool {
    fields.iter().zip(&view.columns).all(|(field, own)| field.column.ty.oid() == own.ty.oid())
}

/// A table whose policies bind the role by whose right it is used.
#[derive(Clone, Copy)]
pub(crate) struct Guarded {
    pub table: ObjectId,
    pub role: RoleId,
}

/// The scan that a FROM item is, beneath any policies. A view with a barrier may give one of another relation.
pub(crate) fn scan_of(item: &mut Logical) -> Option<&mut Scan> {
    fn first_scan(node: &mut Logical) -> Option<&mut Scan> {
        match node {
            Logical::Scan(scan) => Some(scan),
            other => first_scan(other.inputs_mut().into_iter().next()?),
        }
    }
    if matches!(item, Logical::Scan(_) | Logical::Barrier { .. }) { first_scan(item) } else { None }
}

impl Binder<'_> {
    /// A name's schema, if it has one, and its last part.
    pub fn split_name(&self, name: &[String]) -> Result<(Option<String>, String)> {
        match name {
            [name] => Ok((None, name.clone())),
            [schema, name] if schema == "pg_temp" => Ok((Some(self.environment.temp_schema()), name.clone())),
            [schema, name] => Ok((Some(schema.clone()), name.clone())),
            [database, rest @ ..] if rest.len() == 2 && *database == self.current_database() => self.split_name(rest),
            _ => Err(SqlError::unsupported(format!("the cross-database reference \"{}\"", name.join(".")))),
        }
    }

    pub fn current_database(&self) -> String {
        match self.environment.session_function("current_database", &[]) {
            Some(Ok((Value::Text(name), _))) => name,
            _ => String::new(),
        }
    }

    /// What a name could mean, in the order in which to try.
    pub fn candidates(&self, name: &[String]) -> Result<impl Iterator<Item = QualifiedName> + use<>> {
        let (schema, name) = self.split_name(name)?;
        // The names in a view or a policy were looked up when it was made, with the rights of whoever made it.
        if let Some(schema) = schema.as_ref().filter(|_| self.views.is_empty() && self.policies.is_empty()) {
            self.require_on_schema(self.user(), schema, Privileges::USAGE)?;
        }
        let schemas = schema.map(|schema| vec![schema]).unwrap_or_else(|| {
            let named = self.search_path();
            let mut implicit = vec![self.environment.temp_schema(), "pg_catalog".to_owned()];
            implicit.retain(|schema| !named.contains(schema));
            [implicit, named].concat()
        });
        Ok(schemas.into_iter().map(move |schema| QualifiedName { schema, name: name.clone() }))
    }

    /// For any purpose but to read it, so a system relation is refused.
    pub fn find_relation(&self, name: &[String]) -> Result<Option<Relation>> {
        memory::checkpoint();
        for candidate in self.candidates(name)? {
            if let Some(relation) = self.catalog.find(&candidate) {
                return Ok(Some(relation.clone()));
            }
            if self.system_relation(&candidate).is_some() {
                return Err(SqlError::denied(format!("permission denied: \"{}\" is a system catalog", candidate.name)));
            }
        }
        Ok(None)
    }

    /// PostgreSQL lets a superuser write to its catalogs. Ours are computed when they are read.
    pub fn refuse_writing_to_system(&self, name: &[String]) -> Result<()> {
        refuse(self.is_superuser() && self.is_system_relation(name), "writing to a system catalog")
    }

    /// A partition comes as a table that has only its rows.
    pub fn table(&self, name: &[String]) -> Result<Arc<Table>> {
        let table = self.any_table(name)?;
        if table.external.is_some() { Err(is_external(&table)) } else { Ok(table) }
    }

    /// It may be external.
    pub fn any_table(&self, name: &[String]) -> Result<Arc<Table>> {
        let relation = self.find_relation(name)?.ok_or_else(|| no_such_relation(name))?;
        self.catalog.table_of(&relation).ok_or_else(|| wrong_kind(relation.name(), "table"))
    }

    /// For a statement in which PostgreSQL would take a view too.
    pub fn table_for(&self, statement: &str, name: &[String]) -> Result<Arc<Table>> {
        self.any_table(name).map_err(|error| match error.state {
            SqlState::WRONG_OBJECT_TYPE => SqlError::unsupported(format!("{statement} of a view")),
            _ => error,
        })
    }

    pub fn is_system_relation(&self, name: &[String]) -> bool {
        let exists = |name: &QualifiedName| self.catalog.find(name).is_some() || self.system_relation(name).is_some();
        let first = self.candidates(name).ok().and_then(|mut candidates| candidates.find(exists));
        first.is_some_and(|name| self.catalog.find(&name).is_none())
    }

    /// Reads a table, view or system relation.
    pub fn read_relation(&mut self, name: &[String], alias: Option<&str>) -> Result<(Logical, Source)> {
        for candidate in self.candidates(name)? {
            if let Some(relation) = self.catalog.find(&candidate).cloned() {
                return self.read_stored(&relation, alias);
            }
            if let Some(heading) = self.system_relation(&candidate) {
                self.check_system_relation_suits_moment(heading.name)?;
                return Ok(self.system_scan(heading, alias));
            }
        }
        Err(no_such_relation(name))
    }

    fn system_relation(&self, name: &QualifiedName) -> Option<&'static Heading> {
        let system = self.environment.context().system.as_ref()?;
        // Greenplum has some of its views there. It is no real schema, since pg_dump would take that for a user's.
        if name.schema == "gp_toolkit" && name.name.starts_with("gp_") {
            return system.relation(&QualifiedName { schema: "pg_catalog".to_owned(), name: name.name.clone() });
        }
        system.relation(name)
    }

    fn system_scan(&mut self, heading: &Heading, alias: Option<&str>) -> (Logical, Source) {
        let field = |&(name, ty): &(&str, Type)| {
            let column = self.columns.add(format!("{}.{name}", alias.unwrap_or(heading.name)), ty);
            if ty.is_collatable() {
                self.collations.note_as(column, self.collations.of_names());
            }
            Field { name: name.to_owned(), column }
        };
        let fields: Vec<_> = heading.columns.iter().map(field).collect();
        let version = heading.is_catalog().then(|| self.field("xmin".to_owned(), Type::Xid));
        let columns = fields.iter().chain(&version).map(|field| field.column).zip(0..).collect();
        self.calls.tables_read.push(crate::SYSTEM_STATE);
        let scan = SystemScan { relation: heading.id, name: heading.name.to_owned(), columns };
        let name = vec![heading.schema.to_owned(), heading.name.to_owned()];
        let own_id = self.field("tableoid".to_owned(), Type::Oid);
        let plan = Logical::SystemScan(scan)
            .extend(vec![(own_id.column, Expr::Literal(Value::Int(heading.id.0.into()), Type::Oid))]);
        let hidden = [own_id].into_iter().chain(version).collect();
        (plan, Source { name, hidden, ..Source::anonymous(fields) })
    }

    pub fn read_stored(&mut self, relation: &Relation, alias: Option<&str>) -> Result<(Logical, Source)> {
        if relation.is_composite() {
            let message = format!("\"{}\" is a composite type", relation.name().name);
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        self.require_on_columns(relation.id(), Privileges::SELECT, &[]);
        self.usage.relations.push((relation.id(), self.reader()));
        self.require_name_in_old_view(relation);
        let is_plain = matches!(relation, Relation::View(_) | Relation::Partition(_))
            || matches!(relation, Relation::Table(table) if table.external.is_none());
        if !is_plain {
            self.calls.tables_read.push(crate::SYSTEM_STATE);
        }
        let (plan, mut source) = match relation {
            Relation::Table(table) if let Some(external) = &table.external => {
                if matches!(self.other_moment, Some(OtherMoment::Past(_))) {
                    return Err(is_external(table));
                }
                self.read_external(table, external, alias)?
            }
            Relation::Table(_) | Relation::Partition(_) => {
                let table = self.catalog.table_of(relation).ok_or_else(changed_meanwhile)?;
                self.calls.tables_read.extend(self.catalog.root_table(table.id).map(|root| root.id));
                if table.materialized.as_ref().is_some_and(|it| !it.is_populated) && self.denial.is_none() {
                    let message = format!("materialized view \"{}\" has not been populated", table.name.name);
                    let error = SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
                    self.denial = Some(error.hint("Use the REFRESH MATERIALIZED VIEW command."));
                }
                if self.denial.is_none() {
                    self.denial = self.past_in_force().and_then(|past| past.check_is_kept(&table).err());
                }
                let scanned = self.at_moment_in_force(&table)?;
                let (scan, source) = self.scan(&scanned, alias);
                if table.materialized.is_some() {
                    let collation = self.collations_of_columns(relation)?;
                    source.fields.iter().zip(collation).for_each(|(field, it)| self.give_collation(field.column, it));
                }
                (self.visible_rows(scan, table.id)?, source)
            }
            Relation::Sequence(sequence) => self.read_sequence(sequence.id)?,
            Relation::View(view) => {
                self.relied_on.push(view.id);
                let (mut plan, fields) = self.expand_view(view)?;
                if self.catalog.access(view.id).is_some_and(|access| access.is_barrier) {
                    self.columns.note_hidden_read(!self.catalog.owns(self.user(), view.id));
                    plan = Logical::Barrier { input: Box::new(plan) };
                }
                let renamed = |(field, column): (Field, &TableColumn)| Field { name: column.name.clone(), ..field };
                (plan, Source::anonymous(fields.into_iter().zip(&view.columns).map(renamed).collect()))
            }
        };
        self.forbid_ungranted(relation.id(), &relation.own_columns(), &source);
        let attributes = relation.attributes();
        let numbered = source.fields.iter().zip(attributes.iter());
        self.columns.origins.extend(numbered.map(|(field, column)| (field.column.id, (relation.id(), column.number))));
        source.row = WholeRow::OfRelation(relation.id());
        source.name = vec![relation.name().schema.clone(), relation.name().name.clone()];
        Ok((plan, source))
    }

    pub fn scan(&mut self, table: &Arc<Table>, alias: Option<&str>) -> (Scan, Source) {
        let alias = alias.unwrap_or(&table.name.name).to_owned();
        let segment_id = self.columns.add(format!("{alias}.{SEGMENT_ID}"), Type::Int4);
        let mut columns = Vec::new();
        let mut fields = Vec::new();
        for stored in &table.columns {
            let column = self.columns.add(format!("{alias}.{}", stored.name), stored.ty);
            self.columns.set_modifier(column, Some(plan::Modifier::of_stored(stored)));
            self.note_stored_collation(column, stored);
            columns.push((column, ScanColumn::Stored(stored.clone())));
            fields.push(Field { name: stored.name.clone(), column });
        }
        columns.push((segment_id, ScanColumn::SegmentId));
        let table_oid = self.columns.add(format!("{alias}.tableoid"), Type::Oid);
        columns.push((table_oid, ScanColumn::PartitionId));
        let mut hidden = vec![
            Field { name: SEGMENT_ID.to_owned(), column: segment_id },
            Field { name: "tableoid".to_owned(), column: table_oid },
        ];
        if fields.iter().all(|field| field.name != "ctid") {
            let tid = self.columns.add(format!("{alias}.ctid"), Type::Tid);
            columns.push((tid, ScanColumn::Tid));
            hidden.push(Field { name: "ctid".to_owned(), column: tid });
        }
        let name = vec![table.name.schema.clone(), table.name.name.clone()];
        (
            Scan { table: table.clone(), alias, columns, recent: None },
            Source { name, fields, hidden, ..Source::default() },
        )
    }

    /// FOR UPDATE or FOR SHARE. Whole tables are locked, unless the query turns out to be [simple](crate::for_update).
    /// `named` are the relations that FROM has led to. UPDATE on each is asked of the role that reads it.
    pub fn lock_rows_of(&mut self, from: &Logical, named: &[(ObjectId, RoleId)]) {
        let mut tables = Vec::new();
        from.visit(&mut |node| {
            if let Logical::Scan(scan) = node {
                tables.push(scan.table.id);
            }
        });
        for &(relation, role) in named {
            let is_scanned = tables.contains(&relation);
            if is_scanned || matches!(self.catalog.get(relation), Some(Relation::View(_))) {
                self.require_on_columns_of(role, relation, Privileges::UPDATE, &[]);
            }
            if is_scanned {
                self.lock(relation, LockMode::Modify);
                self.locks_rows = true;
            }
        }
    }

    /// Binds what an outer FOR UPDATE does not reach: a subquery in an expression, a WITH query or a function's body.
    pub fn beyond_row_locks<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let earlier = self.usage.relations.len();
        let earlier_guarded = self.usage.guarded_scans.len();
        let bound = bind(self);
        self.usage.relations.truncate(earlier);
        self.usage.guarded_scans.truncate(earlier_guarded);
        bound
    }

    pub fn expand_view(&mut self, view: &Arc<View>) -> Result<(Logical, Vec<Field>)> {
        if self.views.iter().any(|enclosing| enclosing.id == view.id) {
            let message = format!("infinite recursion detected in rules for relation \"{}\"", view.name.name);
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        self.drift().map_or(Ok(()), |drift| drift.check_owner(self.user(), view.id))?;
        let may_explain = self.denial.is_none() && !self.lends_to(self.reader(), view.id);
        let query = self.stored_query(&view.query)?;
        self.views.push(view.clone());
        let bind = |binder: &mut Self| binder.query(&query).and_then(|rows| binder.materialize(rows));
        let has_its_types = |(_, fields): &(Logical, Vec<Field>)| have_types_of(fields, view);
        let rows = self.in_either_reading(|binder| binder.apart(|binder| binder.unrecorded(bind)), has_its_types);
        self.views.pop();
        if let Some((past, denial)) = self.past_in_force().zip(self.denial.clone()).filter(|_| may_explain) {
            self.denial = Some(past.explain_denial(denial, view.id));
        }
        rows
    }

    /// Binds stored text, and does so again as earlier builds read it if only that gives something that `fits`.
    pub fn in_either_reading<T>(
        &mut self,
        bind: impl Fn(&mut Self) -> Result<T>,
        fits: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let outer_reading = std::mem::take(&mut self.row_reading);
        let mut bound = bind(self);
        if self.row_reading == RowReading::Current && !bound.as_ref().is_ok_and(&fits) {
            self.row_reading = RowReading::Earlier;
            bound = bind(self).ok().filter(fits).map_or(bound, Ok);
        }
        self.row_reading = outer_reading;
        bound
    }

    pub fn field(&mut self, name: String, ty: Type) -> Field {
        let column: Column = self.columns.add(name.as_str(), ty);
        Field { name, column }
    }
}

pub(crate) fn empty_table(id: ObjectId, name: QualifiedName, storage: StorageId) -> Table {
    Table {
        id,
        name,
        partitioning: Partitioning::single(storage),
        columns: Vec::new(),
        next_column: ColumnNumber(1),
        distribution: Distribution::Random,
        segments: 1,
        spreading: None,
        checks: Vec::new(),
        is_unlogged: false,
        indexes: Vec::new(),
        materialized: None,
        log_of: None,
        file_log_of: None,
        missing_file_logs: Vec::new(),
        has_first_numbers: true,
        renumberings: Vec::new(),
        foreign_keys: Vec::new(),
        sequences: Vec::new(),
        has_default_distribution: false,
        external: None,
    }
}
