//! Rows as values: `ROW(a, b)`, the name of a FROM item, and the fields of either.

use expr::{Coercion, Expr};
use itertools::Itertools;
use model::catalog::{Relation, no_such_schema};
use model::{ObjectId, Result, SqlError, SqlState, Type, Value};
use plan::Modifier;

use super::function::wrong_use;
use super::{is_null, not, resolve_unknown};
use crate::binder::Binder;
use crate::refusal::refuse;
use crate::row_shapes::Shape;
use crate::scope::{Presence, WholeRow};
use crate::syntax::ast;
use crate::type_name::{missing_type, schema_of_missing_type};

/// Each level of records and arrays doubles the quotes in a value's text.
const MAX_DEPTH: usize = 5;
const MAX_FIELDS: usize = 1664;

/// Whether it ends in `.*`, and so stands for several items of a list.
pub(crate) fn is_expansion(item: &ast::Expr) -> bool {
    match &item.kind {
        ast::ExprKind::Access(_, path) => matches!(path.last(), Some(ast::Access::AllFields(_))),
        _ => matches!(&item.kind, ast::ExprKind::Star(_)),
    }
}

impl Binder<'_> {
    pub fn record_of(&mut self, fields: Vec<(String, Expr)>, relation: Option<ObjectId>) -> Result<Expr> {
        if fields.len() > MAX_FIELDS {
            return Err(SqlError::new(
                SqlState::TOO_MANY_COLUMNS,
                format!("a row can have at most {MAX_FIELDS} fields"),
            ));
        }
        let mut shape = Shape { fields: Vec::new(), relation, depth: 1 };
        let mut args = Vec::new();
        for (name, value) in fields {
            let value = resolve_unknown(value)?;
            let ty = value.ty().unconstrained();
            refuse(matches!(value.ty(), Type::Numbered(_) | Type::ZeroBasedArray(_)), "such a field in a row")?;
            let within = self.shapes.shape_of(ty.element().unwrap_or(ty)).map_or(0, |inner| inner.depth);
            shape.depth = shape.depth.max(1 + within + usize::from(ty.element().is_some()));
            shape.fields.push((name, ty));
            args.push(expr::coerce(value, ty, Coercion::Implicit)?);
        }
        refuse(shape.depth > MAX_DEPTH, &format!("nesting rows and arrays more than {MAX_DEPTH} deep"))?;
        let columns = relation.and_then(|id| self.catalog.row_columns(id).ok()).unwrap_or_default();
        let entries =
            shape.fields.iter().enumerate().map(|(position, (name, ty))| {
                (name.as_str(), *ty, columns.get(position).and_then(|column| column.domain))
            });
        args.insert(0, expr::record_heading(entries));
        expr::call_as("(row)", args, self.shapes.intern(shape))
    }

    pub(super) fn row_value(&mut self, items: &[ast::Expr]) -> Result<Expr> {
        let fields = (1..).map(|number| format!("f{number}")).zip(self.row_items(items)?).collect();
        self.record_of(fields, None)
    }

    /// The fields of `ROW(items)`.
    pub(super) fn row_items(&mut self, items: &[ast::Expr]) -> Result<Vec<Expr>> {
        let mut fields = Vec::new();
        for item in items {
            match &item.kind {
                ast::ExprKind::Star(name) => fields.extend(self.whole_row(item, name)?),
                _ if is_expansion(item) => fields.extend(self.expansion(item)?.into_iter().map(|(_, field, _)| field)),
                _ => fields.push(self.scalar(item)?),
            }
        }
        Ok(fields)
    }

    /// The row of the FROM item of this name. It is NULL where an outer join found none, unlike a row of NULLs.
    pub(super) fn whole_row_value(&mut self, node: &ast::Expr, name: &[String]) -> Result<Expr> {
        let (depth, source) = self.source(name).map(|(depth, source)| (depth, source.clone()))?;
        self.record_whole_row(node, &source)?;
        self.referenced_levels.push(depth);
        self.use_columns(source.fields.iter().map(|field| field.column));
        // PostgreSQL folds no row, though its fields be constants.
        let constants = &self.levels[depth].constants;
        self.modifiers.stable_values +=
            usize::from(source.fields.iter().any(|it| constants.contains_key(&it.column.id)));
        if source.row == WholeRow::Scalar {
            return Ok(source.fields[0].column.into());
        }
        let mut fields: Vec<_> = source.fields.iter().map(|field| (field.name.clone(), field.column.into())).collect();
        // That of the relation, if the fields go by aliases.
        let mut heading = None;
        if let WholeRow::OfResult(id) = source.row {
            let columns = self.catalog.row_columns(id)?;
            let has_aliases = fields.iter().zip(columns.iter()).any(|((name, _), column)| *name != column.name);
            if has_aliases && (self.taken_apart == Some(node.id()) || self.row_reading.is_earlier()) {
                heading = Some(expr::record_heading(
                    columns.iter().map(|it| (it.name.as_str(), it.ty.unconstrained(), it.domain)),
                ));
            } else {
                fields.iter_mut().zip(columns.iter()).for_each(|((name, _), column)| name.clone_from(&column.name));
            }
        }
        refuse(source.row == WholeRow::Renamed, "a whole row of a table whose columns are given aliases")?;
        let relation = if let WholeRow::OfRelation(id) | WholeRow::OfResult(id) = source.row { Some(id) } else { None };
        let mut record = self.record_of(fields, relation)?;
        if let (Some(heading), Expr::Call { args, .. }) = (heading, &mut record) {
            args[0] = heading;
            self.recorder.note_aliased_row(record.ty());
        }
        if source.outer_joins == 0 {
            return Ok(record);
        }
        refuse(source.row == WholeRow::OfJoin, "a whole row of a join that is inside an outer join")?;
        let anchor = source.fields.first().ok_or_else(|| SqlError::unsupported("a whole row without columns"))?.column;
        let outer_joins = source.outer_joins;
        let presences = &mut self.levels[depth].presences;
        let known = presences.iter().find(|known| (known.anchor, known.outer_joins) == (anchor, outer_joins));
        let marker = known.map(|known| known.marker).unwrap_or_else(|| {
            let marker = self.columns.add(format!("{}.*", name.join(".")), Type::Bool);
            presences.push(Presence { marker, anchor, outer_joins });
            marker
        });
        let otherwise = Box::new(Expr::null(record.ty()));
        Ok(Expr::Case { branches: vec![(not(is_null(marker.into())), record)], otherwise })
    }

    pub(super) fn field_of(&mut self, record: Expr, name: &str) -> Result<Expr> {
        let missing = || {
            SqlError::new(
                SqlState::UNDEFINED_COLUMN,
                format!("could not identify column \"{name}\" in record data type"),
            )
        };
        match (record.ty(), name) {
            (Type::Numbered(_), "x" | "n") => expr::call(&format!("({name})"), vec![record]),
            (Type::Numbered(_), _) => Err(missing()),
            (ty, _) if let Some(shape) = self.shapes.shape_of(ty) => {
                match shape.fields.iter().positions(|(own, _)| own == name).at_most_one() {
                    Ok(position) => field_at(shape, record, position.ok_or_else(missing)?),
                    Err(_) => Err(SqlError::unsupported(format!("taking the field \"{name}\" of a row that has two"))),
                }
            }
            (ty, _) => {
                Err(wrong_use(format!("column notation .{name} applied to type {ty}, which is not a composite type")))
            }
        }
    }

    /// The names, values and modifiers that `(record).*` stands for.
    pub fn expansion(&mut self, item: &ast::Expr) -> Result<Vec<(String, Expr, Option<Modifier>)>> {
        let ast::ExprKind::Access(root, path) = &item.kind else {
            return Err(SqlError::internal("only a value is expanded"));
        };
        let record = self.access(root, &path[..path.len() - 1])?;
        self.record_row_type(&path[path.len() - 1], &record);
        let fields = self.fields_of(&record)?;
        self.recorder.note_expansion(item, &fields);
        let with_modifier = |(name, value): (String, Expr)| {
            let modifier = self.modifier_of_field(&record, &name);
            (name, value, modifier)
        };
        Ok(fields.into_iter().map(with_modifier).collect())
    }

    pub fn fields_of(&mut self, record: &Expr) -> Result<Vec<(String, Expr)>> {
        refuse(matches!(record.ty(), Type::Numbered(_)), "expanding a row of _pg_expandarray")?;
        let not_a_record = || wrong_use(format!("type {} is not composite", record.ty()));
        let count = self.shapes.shape_of(record.ty()).ok_or_else(not_a_record)?.fields.len();
        let mut fields = Vec::new();
        for position in 0..count {
            let copy = self.copy_of(record)?;
            let shape = self.shapes.shape_of(record.ty()).ok_or_else(not_a_record)?;
            fields.push((shape.fields[position].0.clone(), field_at(shape, copy, position)?));
        }
        Ok(fields)
    }

    /// Most names of types are resolved without the catalog, so a relation's row type is taken for a mistake.
    /// Nor is it known there whether the type's schema exists.
    pub fn refuse_row_type(&self, error: SqlError) -> SqlError {
        let name = missing_type(&error).map(|name| name.split('.').map(str::to_owned).collect_vec());
        if let Some(schema) = schema_of_missing_type(&error)
            && self.lacks_schema(schema)
        {
            return no_such_schema(schema);
        }
        match name.and_then(|name| self.find_relation(&name).ok()?) {
            Some(relation) => {
                SqlError::unsupported(format!("the row type of \"{}\" in this place", relation.name().name))
            }
            None => error,
        }
    }

    /// The relation whose rows are of the type with this name.
    pub fn row_type(&self, name: &ast::TypeName) -> Option<Relation> {
        self.find_relation(&name.name.split('.').map(str::to_owned).collect_vec()).ok().flatten()
    }
}

fn field_at(shape: &Shape, record: Expr, position: usize) -> Result<Expr> {
    let number = Expr::Literal(Value::Int(position as i128), Type::Int4);
    expr::call_as("(field)", vec![record, number], shape.fields[position].1)
}
