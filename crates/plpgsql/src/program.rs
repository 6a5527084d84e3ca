//! A body whose syntax is good. Its names and types are looked up when it runs.

use expr::Expr;
pub(crate) use expr::program::Condition;
use model::{Result, SqlError, SqlState};
use sql::{Content, DeclaredType, NameConflict, Parsed, TypeResolver, Variables};

/// A dotted name.
pub(crate) type Name = Vec<String>;
/// `SELECT` followed by the expression, as in PostgreSQL.
pub(crate) type Expression = Parsed;

/// The variable that holds the subject of a CASE. No body can name it by accident.
pub(crate) const CASE_SUBJECT: &str = "case subject";

pub(crate) struct Program {
    pub block: Block,
    pub on_conflict: Option<NameConflict>,
}

pub(crate) struct Block {
    pub label: Option<String>,
    pub declarations: Vec<Declaration>,
    pub body: Vec<Step>,
    pub handlers: Vec<Handler>,
}

pub(crate) struct Declaration {
    pub name: String,
    pub kind: Declared,
    pub is_constant: bool,
    pub is_not_null: bool,
    pub default: Option<Expression>,
}

pub(crate) enum Declared {
    /// A type as it was written, and the same as a name if it could be that of a table.
    Type(String, Option<Name>),
    /// `name%TYPE`.
    TypeOf(Name),
    /// `name%ROWTYPE`.
    RowOf(Name),
    Record,
    Alias(Name),
    AliasForParameter(usize),
    /// A bound cursor has its query.
    Cursor(Option<Parsed>),
}

impl Declared {
    /// A variable of this kind before it is given a value, with the type of it or of each of its fields.
    pub fn empty_variable(&self, variables: &Variables, types: &TypeResolver) -> Result<(Content, Vec<DeclaredType>)> {
        let scalar = |declared: DeclaredType| (Content::Scalar(Expr::null(declared.ty)), vec![declared]);
        let row = |columns: Vec<(String, DeclaredType)>| {
            let (fields, types) = columns.into_iter().map(|(name, it)| ((name, Expr::null(it.ty)), it)).unzip();
            (Content::Record(Some(fields)), types)
        };
        Ok(match self {
            Declared::Type(text, as_name) => match (types.parse(text), as_name) {
                (Err(_), Some(table)) if let Ok(columns) = types.column_types(table) => row(columns),
                (declared, _) => scalar(declared?),
            },
            Declared::TypeOf(other) if let Some((position, [])) = variables.find(other) => scalar(
                *variables.list[position]
                    .types
                    .first()
                    .filter(|_| matches!(variables.list[position].content, Content::Scalar(_)))
                    .ok_or_else(|| SqlError::unsupported("%TYPE of a record"))?,
            ),
            Declared::TypeOf(path) => {
                let (column, table) = path.split_last().expect("a name has a part");
                let columns = if table.is_empty() { Vec::new() } else { types.column_types(table)? };
                let missing = || grammar::syntax_error(format!("invalid type name \"{}%TYPE\"", path.join(".")));
                scalar(columns.into_iter().find(|(name, _)| name == column).ok_or_else(missing)?.1)
            }
            Declared::RowOf(table) => row(types.column_types(table)?),
            Declared::Record | Declared::Cursor(_) => (Content::Record(None), Vec::new()),
            Declared::Alias(other) => (Content::Alias(variables.find_target(other)?.0), Vec::new()),
            Declared::AliasForParameter(number) if (1..=variables.numbered).contains(number) => {
                (Content::Alias(number - 1), Vec::new())
            }
            Declared::AliasForParameter(number) => {
                return Err(SqlError::unsupported(format!("an alias for ${number}")));
            }
        })
    }
}

pub(crate) struct Handler {
    pub conditions: Vec<Condition>,
    pub body: Vec<Step>,
}

pub(crate) struct Step {
    pub line: usize,
    pub statement: Statement,
}

pub(crate) enum Statement {
    Block(Block),
    Assign {
        target: Name,
        index: Option<Expression>,
        value: Expression,
    },
    /// IF and CASE. Without `otherwise`, some branch must be taken.
    Choose {
        subject: Option<Expression>,
        branches: Vec<(Expression, Vec<Step>)>,
        otherwise: Option<Vec<Step>>,
    },
    Loop {
        label: Option<String>,
        kind: Iteration,
        body: Vec<Step>,
    },
    /// EXIT or CONTINUE.
    Jump {
        label: Option<String>,
        continues: bool,
        condition: Option<Expression>,
    },
    Return(Option<Returned>),
    ReturnNext(Option<Returned>),
    ReturnQuery(Source),
    /// The last statement of a SQL function that returns no set.
    ReturnFirstRow(Parsed),
    Raise(Raise),
    /// RAISE alone, in a handler.
    RaiseAgain,
    Assert {
        condition: Expression,
        message: Option<Expression>,
    },
    /// A statement whose rows are thrown away.
    Perform(Parsed),
    Run {
        source: Source,
        into: Option<Into>,
    },
    /// With each argument that is a name, and so may take an output.
    Call {
        statement: Parsed,
        targets: Vec<Option<Name>>,
    },
    Diagnostics {
        is_stacked: bool,
        items: Vec<(Name, String)>,
    },
    Open {
        cursor: Name,
        source: Option<Source>,
    },
    Fetch {
        cursor: Name,
        targets: Vec<Name>,
    },
    Close(Name),
    EndTransaction {
        commits: bool,
    },
    Nothing,
}

pub(crate) struct Returned {
    pub value: Expression,
    /// The same, if it is just a name, which may be a record's.
    pub name: Option<Name>,
}

pub(crate) enum Source {
    Static(Parsed),
    Dynamic { text: Expression, using: Vec<Expression> },
}

pub(crate) struct Into {
    pub targets: Vec<Name>,
    pub is_strict: bool,
}

pub(crate) enum Iteration {
    Forever,
    While(Expression),
    Range { variable: String, from: Expression, to: Box<Expression>, by: Option<Expression>, is_reversed: bool },
    Rows { targets: Vec<Name>, source: Source },
    Cursor { record: String, cursor: Name },
    Elements { target: Name, array: Expression },
}

pub(crate) struct Raise {
    pub level: Level,
    pub condition: Option<(SqlState, String)>,
    /// The format, and then the value for each `%` in it.
    pub message: Vec<Expression>,
    pub options: Vec<(String, Expression)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Level {
    Report(model::Severity),
    Exception,
}

/// The texts of a RAISE's format, with `None` wherever a value goes.
pub(crate) fn format_pieces(format: &str) -> Vec<Option<&str>> {
    let mut pieces = Vec::new();
    for (position, part) in format.split("%%").enumerate() {
        pieces.extend((position > 0).then_some(Some("%")));
        for (position, text) in part.split('%').enumerate() {
            pieces.extend((position > 0).then_some(None));
            pieces.push(Some(text));
        }
    }
    pieces
}
