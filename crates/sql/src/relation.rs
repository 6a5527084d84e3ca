//! Which relation a name means, and the plan that reads it.
//!
//! A view is kept as text and bound again at each use. So that it means what it meant when it was made, whatever
//! has been renamed or added since, it also keeps what each of its names referred to, and the columns that each had.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use expr::system::Heading;
use expr::{Column, ColumnId, Expr};
use model::catalog::{Privileges, QualifiedName, Relation, Table, View, ViewReference};
use model::{ColumnNumber, ObjectId, Result, SqlError, SqlState, Type, Value};
use plan::logical::{Logical, Scan, ScanColumn, SystemScan};

use crate::binder::Binder;
use crate::scope::{Field, Source};
use crate::syntax::parse_query;

pub(crate) const SEGMENT_ID: &str = "gp_segment_id";

/// What the statement's own text names, leaving aside what the views in it name.
#[derive(Default)]
pub(crate) struct Usage {
    pub relations: Vec<ViewReference>,
    pub columns: HashSet<ColumnId>,
    stored_as: HashMap<ColumnId, (ObjectId, ColumnNumber)>,
}

impl Usage {
    pub fn includes(&self, table: ObjectId, column: ColumnNumber) -> bool {
        self.columns.iter().any(|id| self.stored_as.get(id) == Some(&(table, column)))
    }
}

pub(crate) fn no_such_relation(name: &[String]) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{}\" does not exist", name.join(".")))
}

pub(crate) fn wrong_kind(name: &QualifiedName, wanted: &str) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not a {wanted}", name.name))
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
    fn candidates(&self, name: &[String]) -> Result<impl Iterator<Item = QualifiedName> + use<>> {
        let (schema, name) = self.split_name(name)?;
        schema.iter().try_for_each(|schema| self.require_on_schema(self.user(), schema, Privileges::USAGE))?;
        let schemas = schema.map(|schema| vec![schema]).unwrap_or_else(|| {
            [vec![self.environment.temp_schema(), "pg_catalog".to_owned()], self.environment.search_path()].concat()
        });
        Ok(schemas.into_iter().map(move |schema| QualifiedName { schema, name: name.clone() }))
    }

    /// For any purpose but to read it, so a system relation is refused.
    pub fn find_relation(&self, name: &[String]) -> Result<Option<Relation>> {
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

    pub fn table(&self, name: &[String]) -> Result<Arc<Table>> {
        match self.find_relation(name)?.ok_or_else(|| no_such_relation(name))? {
            Relation::Table(table) => Ok(table),
            Relation::View(view) => Err(wrong_kind(&view.name, "table")),
        }
    }

    /// Reads a table, view or system relation.
    pub fn read_relation(&mut self, name: &[String], alias: Option<&str>) -> Result<(Logical, Source)> {
        let enclosing = self.views.last().cloned();
        if let Some(reference) = enclosing.iter().flat_map(|view| &view.references).find(|r| r.spelling == name) {
            let relation = self.catalog.get(reference.relation).cloned().ok_or_else(|| no_such_relation(name))?;
            return self.read_as_referenced(&relation, reference, alias);
        }
        for candidate in self.candidates(name)? {
            if let Some(relation) = self.catalog.find(&candidate).filter(|_| enclosing.is_none()).cloned() {
                let reference =
                    ViewReference { spelling: name.to_vec(), relation: relation.id(), columns: columns_of(&relation) };
                if !self.usage.relations.contains(&reference) {
                    self.usage.relations.push(reference.clone());
                }
                return self.read_as_referenced(&relation, &reference, alias);
            }
            if let Some(heading) = self.system_relation(&candidate) {
                return Ok(self.system_scan(heading, alias));
            }
        }
        Err(no_such_relation(name))
    }

    fn system_relation(&self, name: &QualifiedName) -> Option<&'static Heading> {
        self.environment.context().system.as_ref()?.relation(name)
    }

    fn system_scan(&mut self, heading: &Heading, alias: Option<&str>) -> (Logical, Source) {
        let field = |&(name, ty): &(&str, Type)| {
            let column = self.columns.add(format!("{}.{name}", alias.unwrap_or(heading.name)), ty);
            Field { name: name.to_owned(), column }
        };
        let fields: Vec<_> = heading.columns.iter().map(field).collect();
        let columns = fields.iter().map(|field| field.column).zip(0..).collect();
        let scan = SystemScan { relation: heading.id, name: heading.name.to_owned(), columns };
        let name = vec![heading.schema.to_owned(), heading.name.to_owned()];
        let own_id = self.field("tableoid".to_owned(), Type::Oid);
        let plan = Logical::SystemScan(scan)
            .extend(vec![(own_id.column, Expr::Literal(Value::Int(heading.id.0.into()), Type::Oid))]);
        (plan, Source { name, hidden: vec![own_id], ..Source::anonymous(fields) })
    }

    fn read_as_referenced(
        &mut self,
        relation: &Relation,
        reference: &ViewReference,
        alias: Option<&str>,
    ) -> Result<(Logical, Source)> {
        self.require_on_rows(relation.id(), Privileges::SELECT);
        let (plan, mut source) = match relation {
            Relation::Table(table) => {
                let (scan, source) = self.scan(table, &reference.columns, alias);
                (Logical::Scan(scan), source)
            }
            Relation::View(view) => {
                let (plan, fields) = self.expand_view(view)?;
                let renamed = |(field, (_, name)): (Field, &(_, String))| Field { name: name.clone(), ..field };
                (plan, Source::anonymous(fields.into_iter().zip(&reference.columns).map(renamed).collect()))
            }
        };
        let numbered = source.fields.iter().zip(&reference.columns);
        self.columns.origins.extend(numbered.map(|(field, (number, _))| (field.column.id, (relation.id(), *number))));
        source.name = match reference.spelling.as_slice() {
            [name] => vec![relation.name().schema.clone(), name.clone()],
            qualified => qualified[qualified.len() - 2..].to_vec(),
        };
        Ok((plan, source))
    }

    /// Scans a table, whose columns go by these names.
    pub fn scan(
        &mut self,
        table: &Arc<Table>,
        names: &[(ColumnNumber, String)],
        alias: Option<&str>,
    ) -> (Scan, Source) {
        let alias = alias.unwrap_or(&table.name.name).to_owned();
        let segment_id = self.columns.add(format!("{alias}.{SEGMENT_ID}"), Type::Int4);
        let (mut columns, mut fields) = (Vec::new(), Vec::new());
        for (number, name) in names {
            // A view does not use a column that has been dropped, but a list of aliases still counts it.
            let mut column = segment_id;
            if let Some(stored) = table.columns.iter().find(|stored| stored.number == *number) {
                column = self.columns.add(format!("{alias}.{name}"), stored.ty);
                self.note_declared(&column.into(), stored.second_digits);
                columns.push((column, ScanColumn::Stored(stored.clone())));
                if self.views.len() <= 1 {
                    self.usage.stored_as.insert(column.id, (table.id, *number));
                }
            }
            fields.push(Field { name: name.clone(), column });
        }
        columns.push((segment_id, ScanColumn::SegmentId));
        let hidden = vec![Field { name: SEGMENT_ID.to_owned(), column: segment_id }];
        let name = vec![table.name.schema.clone(), table.name.name.clone()];
        (Scan { table: table.clone(), alias, columns }, Source { name, fields, hidden, ..Source::default() })
    }

    pub fn expand_view(&mut self, view: &Arc<View>) -> Result<(Logical, Vec<Field>)> {
        if self.views.iter().any(|enclosing| enclosing.id == view.id) {
            let message = format!("infinite recursion detected in rules for relation \"{}\"", view.name.name);
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        let query = parse_query(&view.sql)?;
        let outer = (
            std::mem::take(&mut self.levels),
            std::mem::take(&mut self.ctes),
            std::mem::take(&mut self.referenced_levels),
        );
        self.views.push(view.clone());
        let rows = self.query(&query).and_then(|rows| self.materialize(rows));
        self.views.pop();
        (self.levels, self.ctes, self.referenced_levels) = outer;
        rows
    }

    pub fn field(&mut self, name: String, ty: Type) -> Field {
        let column: Column = self.columns.add(name.as_str(), ty);
        Field { name, column }
    }
}

pub(crate) fn columns_of(relation: &Relation) -> Vec<(ColumnNumber, String)> {
    relation.columns().iter().map(|column| (column.number, column.name.clone())).collect()
}
