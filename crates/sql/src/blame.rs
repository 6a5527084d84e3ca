//! Points an error at the part of a statement that is at fault, as PostgreSQL would.
//!
//! An error keeps the first position that it is given, so the innermost blame wins.

use model::{Position, SqlError, SqlState, Type};

use crate::ast::{Access, Body, Expr, ExprKind, Literal, Output, Query};

/// Points an error at a position, if the fault lies in how the statement is written.
pub(crate) fn blame(position: Position, error: SqlError) -> SqlError {
    let is_of_text = matches!(&error.state.as_str()[..2], "42" | "3F" | "0A");
    if is_of_text && error.state != SqlState::INSUFFICIENT_PRIVILEGE { error.at(position) } else { error }
}

/// For values that could not be given one type: blames the first that does not go with those before it.
pub(crate) fn blame_mismatch<'e>(values: impl IntoIterator<Item = (&'e Expr, Type)>, mut error: SqlError) -> SqlError {
    let mut common = None;
    for (value, ty) in values {
        if error.state.is_caused_by_data() {
            error = value.blame_value(error);
        } else if ty != Type::Unknown {
            common = expr::common_type("", &[common.unwrap_or(ty), ty]).ok();
            if common.is_none() {
                return value.blame_value(error);
            }
        }
    }
    error
}

impl Expr {
    /// For an error from binding this expression.
    pub fn blame(&self, error: SqlError) -> SqlError {
        let operands = match &self.kind {
            ExprKind::Access(root, _) => return root.blame_value(error),
            _ if !error.state.is_caused_by_data() => return blame(self.position(), error),
            ExprKind::Cast(operand, _) => vec![&**operand],
            ExprKind::Infix(left, _, right) => vec![&**left, &**right],
            ExprKind::Between { low, high, .. } => vec![&**low, &**high],
            ExprKind::InList { items, .. } => items.iter().collect(),
            ExprKind::Call(call) => call.args.iter().collect(),
            _ => Vec::new(),
        };
        operands.into_iter().fold(error, |error, operand| operand.blame_value(error))
    }

    /// For an error from putting its value to some use.
    pub fn blame_value(&self, error: SqlError) -> SqlError {
        match &self.kind {
            ExprKind::Literal(Literal::Text(text))
                if error.state.is_caused_by_data() && error.message.contains(&format!("\"{text}\"")) =>
            {
                error.at(self.position())
            }
            _ => blame(self.start(), error),
        }
    }

    /// Where its first word or sign is, parentheses aside.
    pub fn start(&self) -> Position {
        let leftmost = std::iter::successors(Some(self), |expr| expr.first_operand());
        Position(leftmost.filter_map(|expr| expr.position().0).min())
    }

    /// The operand that may be written before the operator.
    fn first_operand(&self) -> Option<&Expr> {
        match &self.kind {
            ExprKind::Cast(first, _)
            | ExprKind::Collate(first, _)
            | ExprKind::Infix(first, ..)
            | ExprKind::Access(first, _)
            | ExprKind::IsNull { operand: first, .. }
            | ExprKind::IsTruth { operand: first, .. }
            | ExprKind::IsDistinct { left: first, .. }
            | ExprKind::Between { value: first, .. }
            | ExprKind::InList { value: first, .. }
            | ExprKind::Quantified { value: first, .. } => Some(first),
            ExprKind::And(operands) | ExprKind::Or(operands) => operands.first(),
            ExprKind::Call(call) if call.is_sql_syntax => call.args.last(),
            _ => None,
        }
    }
}

impl Query {
    /// For an error from putting one of its outputs to some use.
    pub fn blame_output(&self, output: usize, error: SqlError) -> SqlError {
        match &self.body {
            Body::Select(select) => blame_output(&select.outputs, output, error),
            Body::Values(rows) if let Some(value) = rows[0].get(output) => value.blame_value(error),
            Body::SetOperations(first, _) => first.blame_output(output, error),
            Body::Values(_) | Body::Write(_) => error,
        }
    }
}

/// The same for a select list. After a `*` that is not its last item, it is not known which item gives an output.
pub(crate) fn blame_output(list: &[Output], output: usize, error: SqlError) -> SqlError {
    let gives_many = |item: &Output| match &item.expr.kind {
        ExprKind::Access(_, path) => matches!(path.last(), Some(Access::AllFields(_))),
        other => matches!(other, ExprKind::Star(_)),
    };
    let item = match list.iter().take(output).position(gives_many) {
        Some(star) => list.last().filter(|_| star + 1 == list.len()),
        None => list.get(output),
    };
    match item {
        Some(item) => item.expr.blame_value(error),
        None => error,
    }
}
