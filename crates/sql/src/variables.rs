//! The parameters and variables that the statements of a routine may name.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

pub use expr::Collation;
use expr::{ArrayDirectory, ColumnId, Expr};
use model::{Result, SqlError, SqlState, Type};

/// The type of a variable.
#[derive(Clone, Copy)]
pub struct DeclaredType {
    pub ty: Type,
    pub second_digits: Option<u8>,
    /// The collation of the column that it comes from. Any other variable has that of the call.
    pub collation: Option<Collation>,
    /// If it is of one, `ty` is that domain's base type.
    pub domain: Option<model::ObjectId>,
}

/// Which of a domain's constraints a value must pass.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Strictness {
    Full,
    /// For a part of a row that may come from a column of the same domain, which PostgreSQL would not check again.
    /// So only what holds for all such values is asked: not NOT VALID checks, nothing of a NULL, and no check that needs a query.
    OfStoredRow,
}

#[derive(Clone, Default)]
pub struct Variables {
    /// Outermost first, so a later one hides an earlier one of its name.
    pub list: Vec<Variable>,
    /// How many of the first are also known as `$1`, `$2` and so on.
    pub numbered: usize,
    pub on_conflict: NameConflict,
    /// As in PostgreSQL, a text variable has the collation of the call's arguments, unless its type gives it one.
    pub collation: Collation,
    /// Whether earlier statements of the routine may have renamed what a `regclass` stands for, or hidden its name.
    pub may_have_stale_names: bool,
}

#[derive(Clone)]
pub struct Variable {
    pub name: String,
    /// The name of its routine or the label of its block, which may qualify it.
    pub label: Option<String>,
    pub content: Content,
    /// What an assignment converts to: one for a scalar, and one for each field that a record has.
    pub types: Vec<DeclaredType>,
    pub directories: Directories,
}

impl Variable {
    pub fn new(name: &str, label: Option<&str>, content: Content, types: Vec<DeclaredType>) -> Self {
        let directories = Directories::default();
        Self { name: name.to_owned(), label: label.map(str::to_owned), content, types, directories }
    }

    pub fn set(&mut self, content: Content) {
        self.content = content;
        self.directories = Directories::default();
    }
}

/// The directories of the arrays that a variable holds, by their fields. A copy starts without any.
#[derive(Default)]
pub struct Directories(Mutex<BTreeMap<usize, ArrayDirectory>>);

impl Directories {
    /// A scalar is its own field 0.
    pub fn with<T>(&self, field: usize, work: impl FnOnce(&mut ArrayDirectory) -> T) -> T {
        work(self.0.lock().unwrap_or_else(PoisonError::into_inner).entry(field).or_default())
    }
}

impl Clone for Directories {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[derive(Clone)]
pub enum Content {
    /// A literal; or, in a function that is being inlined, what stands for an argument.
    Scalar(Expr),
    /// A record has no fields until it is given a row.
    Record(Option<Vec<(String, Expr)>>),
    /// Another name for the variable at this position.
    Alias(usize),
}

/// What a name means if it is both a column's and a variable's.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum NameConflict {
    #[default]
    Error,
    UseColumn,
    UseVariable,
}

impl Variables {
    /// The position of the variable that a dotted name begins with, and the rest of the name.
    pub fn find<'n>(&self, name: &'n [String]) -> Option<(usize, &'n [String])> {
        self.list.iter().enumerate().rev().find_map(|(position, variable)| {
            let position = self.follow(position);
            let max_fields = usize::from(matches!(self.list[position].content, Content::Record(_)));
            let unqualified = name.strip_prefix(variable.label.as_slice()).filter(|_| variable.label.is_some());
            let rests = [Some(name), unqualified].map(|name| name?.strip_prefix(std::slice::from_ref(&variable.name)));
            Some((position, rests.into_iter().flatten().find(|rest| rest.len() <= max_fields)?))
        })
    }

    /// The same for a name that must be a variable's, and may be `$1` or the like.
    pub fn find_target<'n>(&self, name: &'n [String]) -> Result<(usize, &'n [String])> {
        let by_number = || {
            let number = name.first()?.strip_prefix('$')?.parse::<usize>().ok()?;
            (1..=self.numbered).contains(&number).then(|| (number - 1, &name[1..]))
        };
        self.find(name)
            .or_else(by_number)
            .ok_or_else(|| grammar::syntax_error(format!("\"{}\" is not a known variable", name.join("."))))
    }

    /// Whether the column stands for an argument of a function that is being inlined.
    pub(crate) fn uses(&self, column: ColumnId) -> bool {
        self.list.iter().any(|it| matches!(it.content, Content::Scalar(Expr::Column(own)) if own.id == column))
    }

    fn follow(&self, position: usize) -> usize {
        if let Content::Alias(original) = self.list[position].content { original } else { position }
    }

    /// The fields of the record at a position.
    pub fn fields(&self, position: usize) -> Result<&[(String, Expr)]> {
        let Variable { name, content, .. } = &self.list[position];
        let Content::Record(Some(fields)) = content else {
            let message = format!("record \"{name}\" is not assigned yet");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        };
        Ok(fields)
    }

    pub fn field_position(&self, position: usize, field: &str) -> Result<usize> {
        self.fields(position)?.iter().position(|(name, _)| name == field).ok_or_else(|| {
            let message = format!("record \"{}\" has no field \"{field}\"", self.list[position].name);
            SqlError::new(SqlState::UNDEFINED_COLUMN, message)
        })
    }

    /// The value of what [`Variables::find`] found.
    pub fn value(&self, position: usize, rest: &[String]) -> Result<&Expr> {
        match (&self.list[position].content, rest) {
            (Content::Scalar(value), _) => Ok(value),
            (_, [field]) => Ok(&self.fields(position)?[self.field_position(position, field)?].1),
            _ => Err(SqlError::unsupported("a whole record as a value")),
        }
    }
}
