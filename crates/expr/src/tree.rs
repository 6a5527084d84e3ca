//! The typed expression tree. One tree serves the binder, the planner and the executor.

use std::collections::BTreeSet;
use std::sync::Arc;

use model::{Type, Value};

use crate::Derivation;
use crate::program::Program;
use crate::system::SystemFunction;

/// Names a column throughout one statement, so that moving an expression around a plan never renumbers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ColumnId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Column {
    pub id: ColumnId,
    pub ty: Type,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CompareOp {
    Eq,
    NotEq,
    Lt,
    LtEq,
    Gt,
    GtEq,
    /// `IS NOT DISTINCT FROM`: equality in which NULL equals NULL.
    NotDistinct,
}

/// A built-in function or operator, resolved to one overload, and the collation under which it runs.
///
/// It does not give out its name, except to be displayed. Recognise it by [`Self::meaning`] or [`Self::operator`].
/// Synonyms are not equal, as they are not in PostgreSQL.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Function {
    pub(crate) target: Target,
    pub(crate) derivation: Derivation,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Target {
    /// A position in this build's table of overloads. It is never sent.
    Resolved(u16),
    /// No overload of this name takes the arguments. Such a call is taken to be hazardous, and cannot be evaluated.
    Unresolved(Box<str>),
}

#[derive(Debug, Eq, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "it compares just what the derived one would")]
pub enum Expr {
    Column(Column),
    Literal(Value, Type),
    /// `$n`, from 1, while a statement is only being described. A statement that runs has literals instead.
    Parameter(u16, Type),
    /// `explicit` matters only for text that is too long: a CAST cuts it, an assignment refuses it.
    Cast {
        input: Box<Expr>,
        to: Type,
        explicit: bool,
    },
    /// A built-in function or operator, with arguments already coerced to its overload.
    Call {
        function: Function,
        args: Vec<Expr>,
        ty: Type,
    },
    /// A call that only the coordinator can answer: see [`crate::system`].
    SystemFunctionCall {
        function: Box<SystemFunction>,
        args: Vec<Expr>,
        ty: Type,
    },
    /// Both sides have one type, but for the length of a text type.
    Compare(CompareOp, Box<Expr>, Box<Expr>),
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    IsNull(Box<Expr>),
    /// The items have the type of the value that is sought.
    InList(Box<Expr>, Vec<Expr>),
    /// The results all have one type. A branch is evaluated only for the rows that reach it.
    Case {
        branches: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    /// The arguments all have one type. Each is evaluated only for the rows that reach it.
    Coalesce(Vec<Expr>),
    /// A call of a user's function that any site can run.
    Program {
        program: Arc<Program>,
        args: Vec<Expr>,
    },
}

/// Copying is how a short statement becomes a huge plan, so this is where one is stopped.
impl Clone for Expr {
    fn clone(&self) -> Self {
        memory::checkpoint();
        match self {
            Expr::Column(column) => Expr::Column(*column),
            Expr::Literal(value, ty) => Expr::Literal(value.clone(), *ty),
            Expr::Parameter(number, ty) => Expr::Parameter(*number, *ty),
            Expr::Cast { input, to, explicit } => Expr::Cast { input: input.clone(), to: *to, explicit: *explicit },
            Expr::Call { function, args, ty } => Expr::Call { function: function.clone(), args: args.clone(), ty: *ty },
            Expr::SystemFunctionCall { function, args, ty } => {
                Expr::SystemFunctionCall { function: function.clone(), args: args.clone(), ty: *ty }
            }
            Expr::Compare(op, left, right) => Expr::Compare(*op, left.clone(), right.clone()),
            Expr::And(parts) => Expr::And(parts.clone()),
            Expr::Or(parts) => Expr::Or(parts.clone()),
            Expr::Not(operand) => Expr::Not(operand.clone()),
            Expr::IsNull(operand) => Expr::IsNull(operand.clone()),
            Expr::InList(sought, items) => Expr::InList(sought.clone(), items.clone()),
            Expr::Case { branches, otherwise } => {
                Expr::Case { branches: branches.clone(), otherwise: otherwise.clone() }
            }
            Expr::Coalesce(args) => Expr::Coalesce(args.clone()),
            Expr::Program { program, args } => Expr::Program { program: program.clone(), args: args.clone() },
        }
    }
}

/// Seeking each expression among all the others is how a long statement becomes slow, so this is where one is preempted.
impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        memory::checkpoint();
        match self {
            Expr::Column(column) => matches!(other, Expr::Column(other) if column == other),
            Expr::Literal(value, ty) => matches!(other, Expr::Literal(a, b) if (value, ty) == (a, b)),
            Expr::Parameter(number, ty) => matches!(other, Expr::Parameter(a, b) if (number, ty) == (a, b)),
            Expr::Cast { input, to, explicit } => {
                matches!(other, Expr::Cast { input: a, to: b, explicit: c } if (to, explicit, input) == (b, c, a))
            }
            Expr::Call { function, args, ty } => {
                matches!(other, Expr::Call { function: a, args: b, ty: c } if (function, ty, args) == (a, c, b))
            }
            Expr::SystemFunctionCall { function, args, ty } => {
                matches!(other, Expr::SystemFunctionCall { function: a, args: b, ty: c } if (function, ty, args) == (a, c, b))
            }
            Expr::Compare(op, left, right) => matches!(other, Expr::Compare(a, b, c) if (op, left, right) == (a, b, c)),
            Expr::And(parts) => matches!(other, Expr::And(others) if parts == others),
            Expr::Or(parts) => matches!(other, Expr::Or(others) if parts == others),
            Expr::Not(operand) => matches!(other, Expr::Not(other) if operand == other),
            Expr::IsNull(operand) => matches!(other, Expr::IsNull(other) if operand == other),
            Expr::InList(sought, items) => matches!(other, Expr::InList(a, b) if (sought, items) == (a, b)),
            Expr::Case { branches, otherwise } => {
                matches!(other, Expr::Case { branches: a, otherwise: b } if (branches, otherwise) == (a, b))
            }
            Expr::Coalesce(args) => matches!(other, Expr::Coalesce(others) if args == others),
            Expr::Program { program, args } => {
                matches!(other, Expr::Program { program: a, args: b } if (args, program) == (b, a))
            }
        }
    }
}

impl From<Column> for Expr {
    fn from(column: Column) -> Self {
        Expr::Column(column)
    }
}

impl Expr {
    pub const TRUE: Expr = Expr::Literal(Value::Bool(true), Type::Bool);
    pub const FALSE: Expr = Expr::Literal(Value::Bool(false), Type::Bool);

    pub fn null(ty: Type) -> Expr {
        Expr::Literal(Value::Null, ty)
    }

    pub fn bigint(value: i64) -> Expr {
        Expr::Literal(Value::Int(value.into()), Type::Int8)
    }

    pub fn all(mut conjuncts: Vec<Expr>) -> Expr {
        if conjuncts.len() > 1 { Expr::And(conjuncts) } else { conjuncts.pop().unwrap_or(Expr::TRUE) }
    }

    /// The parts that must all be true for this to be.
    pub fn into_conjuncts(self) -> Vec<Expr> {
        match self {
            Expr::And(parts) => parts.into_iter().flat_map(Expr::into_conjuncts).collect(),
            Expr::Literal(Value::Bool(true), _) => Vec::new(),
            other => vec![other],
        }
    }

    pub fn ty(&self) -> Type {
        match self {
            Expr::Column(column) => column.ty,
            Expr::Literal(_, ty)
            | Expr::Parameter(_, ty)
            | Expr::Cast { to: ty, .. }
            | Expr::Call { ty, .. }
            | Expr::SystemFunctionCall { ty, .. } => *ty,
            Expr::Case { otherwise, .. } => otherwise.ty(),
            Expr::Coalesce(args) => args[0].ty(),
            Expr::Program { program, .. } => program.returns,
            Expr::Compare(..) | Expr::And(_) | Expr::Or(_) | Expr::Not(_) | Expr::IsNull(_) | Expr::InList(..) => {
                Type::Bool
            }
        }
    }

    pub fn as_column(&self) -> Option<Column> {
        if let Expr::Column(column) = self { Some(*column) } else { None }
    }

    pub fn children(&self) -> Vec<&Expr> {
        memory::checkpoint();
        match self {
            Expr::Column(_) | Expr::Literal(..) | Expr::Parameter(..) => Vec::new(),
            Expr::Cast { input, .. } | Expr::Not(input) | Expr::IsNull(input) => vec![input],
            Expr::Call { args, .. }
            | Expr::SystemFunctionCall { args, .. }
            | Expr::Program { args, .. }
            | Expr::And(args)
            | Expr::Or(args)
            | Expr::Coalesce(args) => args.iter().collect(),
            Expr::Compare(_, left, right) => vec![left, right],
            Expr::InList(sought, items) => [&**sought].into_iter().chain(items).collect(),
            Expr::Case { branches, otherwise } => {
                branches.iter().flat_map(|(when, then)| [when, then]).chain([&**otherwise]).collect()
            }
        }
    }

    pub fn children_mut(&mut self) -> Vec<&mut Expr> {
        memory::checkpoint();
        match self {
            Expr::Column(_) | Expr::Literal(..) | Expr::Parameter(..) => Vec::new(),
            Expr::Cast { input, .. } | Expr::Not(input) | Expr::IsNull(input) => vec![input],
            Expr::Call { args, .. }
            | Expr::SystemFunctionCall { args, .. }
            | Expr::Program { args, .. }
            | Expr::And(args)
            | Expr::Or(args)
            | Expr::Coalesce(args) => args.iter_mut().collect(),
            Expr::Compare(_, left, right) => vec![left, right],
            Expr::InList(sought, items) => [&mut **sought].into_iter().chain(items).collect(),
            Expr::Case { branches, otherwise } => {
                branches.iter_mut().flat_map(|(when, then)| [when, then]).chain([&mut **otherwise]).collect()
            }
        }
    }

    /// Visits every node, parents first.
    pub fn visit<'a>(&'a self, visitor: &mut impl FnMut(&'a Expr)) {
        visitor(self);
        self.children().into_iter().for_each(|child| child.visit(visitor));
    }

    pub fn columns(&self) -> BTreeSet<ColumnId> {
        let mut columns = BTreeSet::new();
        self.visit(&mut |expr| columns.extend(expr.as_column().map(|column| column.id)));
        columns
    }

    /// Replaces each node for which `replacement` has one, parents first, and does not look inside replacements.
    pub fn replace(&mut self, replacement: &mut impl FnMut(&Expr) -> Option<Expr>) {
        match replacement(self) {
            Some(new) => *self = new,
            None => self.children_mut().into_iter().for_each(|child| child.replace(replacement)),
        }
    }
}
