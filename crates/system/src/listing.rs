//! The system's own schemas, relations and functions, which the catalogs list beside the users'.

use std::collections::HashMap;
use std::sync::Arc;

use expr::system::{FunctionId, Heading, Signature};
use model::catalog::{QualifiedName, Relation, TableColumn, View};
use model::{ColumnNumber, ObjectId, Type, Value};

pub(crate) const PG_CATALOG: (&str, ObjectId) = ("pg_catalog", ObjectId(11));
pub(crate) const SCHEMAS: [(&str, ObjectId); 2] = [PG_CATALOG, ("information_schema", ObjectId(13_000))];
const FIRST_ROUTINE: u32 = 1000;

/// Made once for a process.
pub struct Listing {
    pub(crate) headings: Vec<&'static Heading>,
    /// The same, in the form that users' views have.
    pub(crate) relations: Vec<Relation>,
    pub(crate) overloads: HashMap<&'static str, Vec<(FunctionId, &'static Signature)>>,
    routines: Vec<Routine>,
}

/// A function or an operator.
pub(crate) struct Routine {
    pub id: ObjectId,
    pub name: String,
    pub parameters: &'static [Type],
    pub returns: Type,
    /// As `provolatile` spells it.
    pub volatility: char,
    pub is_strict: bool,
}

impl Routine {
    pub fn is_operator(&self) -> bool {
        !self.name.starts_with(|first: char| first.is_alphabetic() || first == '_')
    }
}

impl Listing {
    pub(crate) fn new(
        headings: Vec<&'static Heading>,
        signatures: &[&'static Signature],
        type_routines: impl Iterator<Item = (String, Signature)>,
    ) -> Self {
        let mut overloads = HashMap::<_, Vec<_>>::new();
        for (id, &signature) in (0..).map(FunctionId).zip(signatures) {
            overloads.entry(signature.name).or_default().push((id, signature));
        }
        let mut routines = Vec::new();
        let mut list = |name: &str, signature: &Signature, volatility| {
            let &Signature { parameters, returns, is_volatile, is_strict, .. } = signature;
            let id = ObjectId(FIRST_ROUTINE + routines.len() as u32);
            let name = name.to_owned();
            let volatility = if is_volatile { 'v' } else { volatility };
            routines.push(Routine { id, name, parameters, returns, volatility, is_strict });
        };
        type_routines.for_each(|(name, signature)| list(&name, &signature, 'i'));
        // Nothing records which of these depend on the time zone, and "stable" is true of them all.
        expr::signatures().for_each(|signature| list(signature.name, &signature, 's'));
        signatures.iter().for_each(|signature| list(signature.name, signature, 's'));
        Self { relations: headings.iter().copied().map(as_view).collect(), headings, overloads, routines }
    }

    pub fn has_relation(&self, id: ObjectId) -> bool {
        self.headings.iter().any(|heading| heading.id == id)
    }

    pub(crate) fn routines(&self) -> impl Iterator<Item = &Routine> {
        self.routines.iter()
    }

    pub(crate) fn routine(&self, id: ObjectId) -> Option<&Routine> {
        self.routines.get(id.0.checked_sub(FIRST_ROUTINE)? as usize)
    }
}

fn as_view(heading: &Heading) -> Relation {
    let column = |(number, &(name, ty)): (u16, &(&str, Type))| TableColumn {
        number: ColumnNumber(number),
        name: name.to_owned(),
        ty,
        second_digits: None,
        collation: None,
        not_null: false,
        default: None,
        missing: Value::Null,
        domain: None,
        generated: None,
    };
    Relation::View(Arc::new(View {
        id: heading.id,
        name: QualifiedName { schema: heading.schema.to_owned(), name: heading.name.to_owned() },
        columns: (1..).zip(heading.columns).map(column).collect(),
        query: Default::default(),
        is_composite: false,
    }))
}

/// Whether PostgreSQL would call it a table.
pub(crate) fn is_table(relation: &Relation) -> bool {
    relation.is_table_or_partition() || relation.id() < Heading::FIRST_VIEW
}

/// Whether PostgreSQL would call it a view.
pub(crate) fn is_view(relation: &Relation) -> bool {
    matches!(relation, Relation::View(view) if !view.is_composite) && !is_table(relation)
}

/// A view, if it is a user's. The system's have no query.
pub(crate) fn as_users_view(relation: &Relation) -> Option<&View> {
    if let Relation::View(view) = relation { Some(&**view).filter(|view| !view.query.terms.is_empty()) } else { None }
}
