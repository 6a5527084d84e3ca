//! A body whose syntax is good. Its names and types are looked up when it runs.

use model::SqlState;
use sql::{NameConflict, Parsed};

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

pub(crate) struct Handler {
    pub conditions: Vec<Condition>,
    pub body: Vec<Step>,
}

pub(crate) enum Condition {
    Others,
    /// One that ends in `000` stands for its whole class.
    State(SqlState),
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
    Range { variable: String, from: Expression, to: Expression, by: Option<Expression>, is_reversed: bool },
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
