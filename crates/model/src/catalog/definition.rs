//! The stored form of a view's query, a default or a check.
//!
//! It is SQL in which everything that a session or a rename could change has been resolved. It is a flat list, so
//! decoding never recurses, and new syntax needs no new stored type. `sql::stored` makes it, prints it and binds it.
//!
//! Invariant: every column reference of a query is qualified, and no two of its FROM items have the same alias.

use std::collections::HashMap;
use std::sync::Arc;

use crate::{ColumnNumber, ObjectId, Registry, Type, Value};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Definition {
    /// One entry for each FROM item that reads a table or a view, as in PostgreSQL's range table.
    pub range_table: Arc<[RangeEntry]>,
    pub terms: Arc<[Term]>,
    /// The tables and views that it reads, or names as a `regclass`. Each comes once.
    pub dependencies: Arc<[ObjectId]>,
    /// The tables whose primary key it groups by, and whose other columns it shows for that reason.
    pub keyed_tables: Vec<ObjectId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RangeEntry {
    pub relation: ObjectId,
    /// Without one, the item goes by the relation's present name.
    pub alias: Option<String>,
}

impl RangeEntry {
    /// An entry that is no FROM item. It stands for a row type, so that the fields of such rows can be kept by number.
    pub fn row_type(relation: ObjectId) -> Self {
        Self { relation, alias: Some(String::new()) }
    }
}

/// A position in [`Definition::range_table`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RangeIndex(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Term {
    /// Keywords, punctuation, operators, types, and literals that mean the same in every session.
    Sql(String),
    /// SQL that changes no meaning, and that the pretty form leaves out, such as needless parentheses.
    Optional(String),
    /// A name that no ALTER can change. It is quoted when it is printed, by the keywords of that day.
    Name(String),
    /// The name of a WITH query, or of a FROM item that is not in the range table.
    Alias(String),
    /// The name of the output that precedes it.
    Label(String),
    /// A FROM item, with its alias.
    Relation(RangeIndex),
    /// The name by which that FROM item qualifies its columns.
    Qualifier(RangeIndex),
    /// The present name of a column of that FROM item or, in a check, of the table that is checked.
    Column(Option<RangeIndex>, ColumnNumber),
    /// A literal as the session that wrote it read it. A `regclass` is its oid.
    Constant(Value, Type),
    /// The present name of a function that a user has defined.
    Routine(ObjectId),
    /// The same of a domain or an enum.
    Type(ObjectId),
}

impl Definition {
    pub fn relations(&self) -> impl Iterator<Item = ObjectId> {
        self.dependencies.iter().copied()
    }

    /// The schemas that it names as a `regnamespace`.
    pub fn schemas(&self) -> impl Iterator<Item = ObjectId> {
        self.terms.iter().filter_map(|term| match term {
            Term::Constant(Value::Int(oid), Type::Reg(Registry::Namespace)) => Some(ObjectId(*oid as u32)),
            _ => None,
        })
    }

    pub fn routines(&self) -> impl Iterator<Item = ObjectId> {
        self.terms.iter().filter_map(|term| if let Term::Routine(id) = term { Some(*id) } else { None })
    }

    /// The domains and enums that it names, or has constants of.
    pub fn types(&self) -> impl Iterator<Item = ObjectId> {
        self.terms.iter().filter_map(|term| match term {
            Term::Type(id) => Some(*id),
            Term::Constant(_, ty) => ty.enum_id(),
            _ => None,
        })
    }

    pub fn entry(&self, index: RangeIndex) -> Option<&RangeEntry> {
        self.range_table.get(index.0 as usize)
    }

    /// All the relations, schemas, routines and types that it names.
    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.relations().chain(self.schemas()).chain(self.routines()).chain(self.types())
    }

    /// The columns that it reads, each with its relation.
    pub fn columns(&self) -> impl Iterator<Item = (ObjectId, ColumnNumber)> {
        self.terms.iter().filter_map(|term| match term {
            Term::Column(Some(index), number) => Some((self.entry(*index)?.relation, *number)),
            _ => None,
        })
    }

    /// Whether a check uses this column of its table.
    pub fn checks_column(&self, column: ColumnNumber) -> bool {
        self.terms.contains(&Term::Column(None, column))
    }

    /// The same, once the columns of these relations have other numbers.
    #[must_use]
    pub fn renumbered_in(&self, relations: &[ObjectId], numbers: &HashMap<ColumnNumber, ColumnNumber>) -> Self {
        let renumber = |term: &Term| match term {
            Term::Column(Some(index), number)
                if self.entry(*index).is_some_and(|it| relations.contains(&it.relation)) =>
            {
                Term::Column(Some(*index), numbers.get(number).copied().unwrap_or(*number))
            }
            other => other.clone(),
        };
        Self { terms: self.terms.iter().map(renumber).collect(), ..self.clone() }
    }

    /// The same condition of a policy, for another table that has the same columns.
    #[must_use]
    pub fn on_table(&self, table: ObjectId) -> Self {
        let mut range_table = self.range_table.to_vec();
        let Some(first) = range_table.first_mut() else { return self.clone() };
        let former = std::mem::replace(&mut first.relation, table);
        let is_named = |term: &Term| matches!(term, Term::Constant(Value::Int(oid), Type::Reg(_)) if ObjectId(*oid as u32) == former);
        let is_still_used = range_table.iter().any(|it| it.relation == former) || self.terms.iter().any(is_named);
        let mut dependencies: Vec<_> = self.relations().map(|id| if id == former { table } else { id }).collect();
        dependencies.extend(is_still_used.then_some(former));
        Self { range_table: range_table.into(), dependencies: dependencies.into(), ..self.clone() }
    }

    /// The same check, for a table whose columns have other numbers.
    #[must_use]
    pub fn renumbered(&self, new_number: impl Fn(ColumnNumber) -> ColumnNumber) -> Self {
        let renumber = |term: &Term| match term {
            Term::Column(None, number) => Term::Column(None, new_number(*number)),
            other => other.clone(),
        };
        Self { terms: self.terms.iter().map(renumber).collect(), ..self.clone() }
    }
}
