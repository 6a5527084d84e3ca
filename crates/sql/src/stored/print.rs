//! A [`Definition`] as SQL, with the names that things have now.

use std::collections::{HashMap, HashSet};

use expr::{Coercion, Context, Expr, quote_identifier};
use model::catalog::{Catalog, DOMAIN_VALUE, Definition, RangeIndex, Relation, TableColumn, Term};
use model::{ObjectId, Registry, Result, SqlError, SqlState, Type, Value};

use super::expression::{brackets_if, quote_text, spell_type};

/// The session that will read the text.
pub trait Reader {
    /// Whether the name of a relation, a function or a type finds it without its schema.
    fn is_on_search_path(&self, relation: ObjectId) -> bool;
    /// Whether a call of this name may find a user's function before the built-in one.
    fn hides_built_in(&self, _function: &str) -> bool {
        false
    }
    /// Without a name, a `regclass` or one of its kin is printed as its number.
    fn object_name(&self, registry: Registry, object: ObjectId) -> Option<String>;
    fn time_zone(&self) -> &str;
    /// What to qualify the name of a function or a type by, in place of its schema.
    fn qualifier(&self, _object: ObjectId) -> Option<String> {
        None
    }
}

pub struct Printer<'a> {
    pub catalog: &'a Catalog,
    pub reader: &'a dyn Reader,
    pub is_pretty: bool,
}

/// Hands out names that differ from each other: `t`, `t_1`, `t_2`.
#[derive(Default)]
pub(super) struct UniqueNames {
    /// Each name that is taken, with the last suffix that was tried on it.
    taken: HashMap<String, usize>,
}

impl UniqueNames {
    pub fn reserve(&mut self, name: &str) {
        self.taken.entry(name.to_owned()).or_default();
    }

    pub fn take(&mut self, wanted: &str) -> String {
        /// The scanner cuts a longer name, which would lose its suffix.
        const MAX_BYTES: usize = 63;
        let mut name = wanted.to_owned();
        while self.taken.contains_key(&name) {
            let number = self.taken.entry(wanted.to_owned()).or_default();
            *number += 1;
            let suffix = format!("_{number}");
            name = format!("{}{suffix}", &wanted[..wanted.floor_char_boundary(MAX_BYTES - suffix.len())]);
        }
        self.reserve(&name);
        name
    }
}

fn dangling() -> SqlError {
    SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, "a stored definition uses a relation or column that was dropped")
}

fn aliases_in(definition: &Definition) -> HashSet<&str> {
    definition
        .terms
        .iter()
        .filter_map(|term| if let Term::Alias(alias) = term { Some(alias.as_str()) } else { None })
        .collect()
}

impl Printer<'_> {
    /// The name by which a policy's condition calls its table.
    pub(super) fn name_of_first_item(&self, definition: &Definition) -> Result<String> {
        Ok(self.name_items(definition, &aliases_in(definition))?.into_iter().next().ok_or_else(dangling)?.1)
    }

    /// For a check, `checked` is the columns of its table.
    pub fn print(&self, definition: &Definition, checked: &[TableColumn]) -> Result<String> {
        let aliases = aliases_in(definition);
        let items = self.name_items(definition, &aliases)?;
        let item = |index: &RangeIndex| items.get(index.0 as usize).ok_or_else(dangling);
        let mut sql = String::new();
        // The name of the column that was printed last, which an output of that name need not repeat.
        // Every operation ends with a parenthesis, if only an optional one, so such a column is the whole output.
        let mut last_column = None;
        for (position, term) in definition.terms.iter().enumerate() {
            let column_before = last_column.take();
            match term {
                Term::Optional(_) if self.is_pretty => {}
                // A serial column's default has its function's name as plain text.
                Term::Sql(text) if text == "nextval(" && self.reader.hides_built_in("nextval") => {
                    sql += "pg_catalog.nextval(";
                }
                Term::Sql(text) | Term::Optional(text) => sql += text,
                Term::Alias(name) => sql += &quote_identifier(name),
                Term::Name(name) => {
                    // Only a built-in function's name is followed at once by a parenthesis.
                    let is_called =
                        matches!(definition.terms.get(position + 1), Some(Term::Sql(next)) if next.starts_with('('));
                    if is_called && !sql.ends_with('.') && self.reader.hides_built_in(name) {
                        sql += "pg_catalog.";
                    }
                    sql += &quote_identifier(name);
                    last_column = Some(name);
                }
                Term::Label(label) if column_before == Some(label) => {}
                Term::Label(label) => sql += &format!(" AS {}", quote_identifier(label)),
                Term::Relation(index) => {
                    let (relation, alias) = item(index)?;
                    let name = relation.name();
                    // A WITH query of the same name would hide it.
                    if !self.reader.is_on_search_path(relation.id()) || aliases.contains(name.name.as_str()) {
                        sql += &format!("{}.", quote_identifier(&name.schema));
                    }
                    sql += &quote_identifier(&name.name);
                    if *alias != name.name {
                        sql += &format!(" {}", quote_identifier(alias));
                    }
                }
                Term::Qualifier(index) => sql += &format!("{}.", quote_identifier(&item(index)?.1)),
                Term::Column(None, DOMAIN_VALUE) => sql += "VALUE",
                Term::Column(index, number) => {
                    let columns = if let Some(index) = index { item(index)?.0.columns() } else { checked };
                    let column = columns.iter().find(|column| column.number == *number).ok_or_else(dangling)?;
                    sql += &quote_identifier(&column.name);
                    last_column = Some(&column.name);
                }
                Term::Routine(id) | Term::Type(id) => sql += &self.name(*id)?,
                Term::Constant(Value::Int(oid), Type::Reg(registry)) => {
                    sql += &self.object(*registry, ObjectId(*oid as u32));
                }
                Term::Constant(value, ty) => {
                    let name = match ty.enum_id() {
                        Some(id) => self.name(id)? + brackets_if(ty.element().is_some()),
                        None => spell_type(*ty)?,
                    };
                    sql += &format!("{}::{name}", constant(value, *ty, self.reader.time_zone())?);
                }
            }
        }
        Ok(sql)
    }

    /// That of a function or a type.
    fn name(&self, object: ObjectId) -> Result<String> {
        let name = self.catalog.name_of(object).ok_or_else(dangling)?;
        let schema = || (!self.reader.is_on_search_path(object)).then(|| quote_identifier(&name.schema));
        let qualifier = self.reader.qualifier(object).or_else(schema);
        Ok(qualifier.map_or_else(String::new, |it| it + ".") + &quote_identifier(&name.name))
    }

    /// The relation of each entry of the range table, and a name for it that no other FROM item has.
    fn name_items(&self, definition: &Definition, aliases: &HashSet<&str>) -> Result<Vec<(&Relation, String)>> {
        let mut names = UniqueNames::default();
        aliases.iter().for_each(|alias| names.reserve(alias));
        definition.range_table.iter().flat_map(|entry| &entry.alias).for_each(|alias| names.reserve(alias));
        let mut items = Vec::new();
        for entry in definition.range_table.iter() {
            let relation = self.catalog.get(entry.relation).ok_or_else(dangling)?;
            items.push((relation, entry.alias.clone().unwrap_or_else(|| names.take(&relation.name().name))));
        }
        Ok(items)
    }

    fn object(&self, registry: Registry, object: ObjectId) -> String {
        let name = self.reader.object_name(registry, object).unwrap_or_else(|| object.0.to_string());
        format!("{}::{}", quote_text(&name), Type::Reg(registry))
    }
}

/// A moment is spelled with its offset, so that every session reads it alike.
fn constant(value: &Value, ty: Type, time_zone: &str) -> Result<String> {
    let context = Context { time_zone: time_zone.to_owned(), ..Context::default() };
    let spelled = expr::coerce(Expr::Literal(value.clone(), ty), Type::Text, Coercion::Explicit)?;
    match expr::evaluate_constant(&spelled, &context)? {
        Value::Text(text) => Ok(quote_text(&text)),
        _ => Err(SqlError::internal("a stored constant is NULL")),
    }
}
