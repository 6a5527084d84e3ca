//! Makes a call or a comparison run under a collation. The binder decides which collation that is.
//!
//! Operators order texts by their bytes. Under any other order, they are given *keys* in place of the texts.

use model::{Result, SqlError, Type, Value};

use super::{Coercion, call, coerce, compare};
use crate::functions::{Meaning, name_under};
use crate::{Collation, CompareOp, Derivation, Expr, Function};

/// Marks a value as having a collation. The mark hides any that are beneath it.
pub fn collate(value: Expr, derivation: Derivation) -> Result<Expr> {
    let value = if value.ty() == Type::Unknown { coerce(value, Type::Text, Coercion::Implicit)? } else { value };
    let mark = match derivation.collation {
        Collation::Icu => call("(collate_icu)", vec![value]),
        Collation::CUtf8 => call("(collate)", vec![value, Expr::TRUE]),
        Collation::Default | Collation::C | Collation::Indeterminate => call("(collate)", vec![value, Expr::FALSE]),
    };
    Ok(mark?.with_derivation(derivation))
}

impl Function {
    /// Whether its result depends on which letters its collation knows.
    pub fn uses_letters(&self) -> bool {
        self.uses_regex()
            || matches!(self.meaning(), Some(Meaning::ChangeOfCase(_) | Meaning::ILike | Meaning::NotILike))
    }

    /// Whether its result depends on the order of its arguments' values.
    pub fn uses_order(&self) -> bool {
        matches!(self.meaning(), Some(Meaning::Greatest | Meaning::Least))
    }
}

/// Restates a call of a function that [uses letters](Function::uses_letters) or [order](Function::uses_order).
pub fn call_under(collation: Collation, plain: Expr) -> Result<Expr> {
    let Expr::Call { function, args, ty } = &plain else { return Ok(plain) };
    let collated = match (function.meaning(), collation) {
        _ if collation.is_plain() => plain,
        // The classes of a regular expression know only ASCII.
        _ if function.uses_regex() && !args.iter().all(is_ascii_constant) => {
            return Err(SqlError::unsupported("a regular expression under a collation that knows Unicode"));
        }
        (Some(Meaning::Greatest | Meaning::Least), Collation::Icu) => {
            let keys = args.iter().cloned().map(key_with_padding).collect::<Result<_>>()?;
            return text_of_key(function.call(keys)?, *ty);
        }
        (Some(Meaning::ChangeOfCase(_) | Meaning::ILike | Meaning::NotILike), Collation::Indeterminate) => {
            return Err(SqlError::unsupported(format!("{function} of a value whose collation is not certain"))
                .hint("Add a COLLATE clause to the argument."));
        }
        (Some(meaning @ Meaning::ChangeOfCase(_)), _) => {
            let absent = || SqlError::unsupported(format!("{function} under this collation"));
            call(name_under(meaning, collation).ok_or_else(absent)?, args.clone())?
        }
        (Some(meaning @ (Meaning::ILike | Meaning::NotILike)), _) => {
            let lowered = args.iter().map(|arg| lowered(arg, collation)).collect::<Result<_>>()?;
            return call(if meaning == Meaning::ILike { "~~" } else { "!~~" }, lowered);
        }
        _ => plain,
    };
    Ok(collated.with_derivation(Derivation::implicit(collation)))
}

/// Compares two texts by their keys.
pub fn compare_by_keys(op: CompareOp, left: Expr, right: Expr) -> Result<Expr> {
    check_has_key(&left).and(check_has_key(&right))?;
    // The type in which the operands meet decides whether their last blanks count.
    match compare(op, left, right)? {
        Expr::Compare(op, left, right) => compare(op, key_of_text(*left)?, key_of_text(*right)?),
        decided => Ok(decided),
    }
}

fn check_has_key(text: &Expr) -> Result<()> {
    match text.ty().is_string() || text.ty() == Type::Unknown {
        true => Ok(()),
        false => Err(SqlError::unsupported("ordering arrays or rows under this collation")),
    }
}

/// Bytes whose order is that of the text under [`Collation::Icu`].
pub fn key_of_text(text: Expr) -> Result<Expr> {
    check_has_key(&text)?;
    call("(icu_key)", vec![text])
}

/// A key from which [`text_of_key`] gets back the last blanks of a `character` whose type does not tell its length.
pub fn key_with_padding(text: Expr) -> Result<Expr> {
    // This reads the value twice.
    if text.ty() != Type::Char(None) || text.is_volatile() {
        return key_of_text(text);
    }
    let padded = key_of_text(call("concat", vec![text.clone()])?)?;
    let ended = call("||", vec![key_of_text(text)?, Expr::Literal(Value::Bytes(vec![0]), Type::Bytea)])?;
    call("||", vec![ended, padded])
}

/// The type of the value of which this is the key, if it is one.
pub fn type_behind_key(key: &Expr) -> Option<Type> {
    match key.arguments_of(Meaning::CollationKey)? {
        [Expr::Cast { input, explicit: false, .. }] => Some(input.ty()),
        args => args.first().map(Expr::ty),
    }
}

/// Undoes [`key_of_text`] of a value of that type.
pub fn text_of_key(key: Expr, ty: Type) -> Result<Expr> {
    let text = call("(icu_text)", vec![key])?;
    let value = if let Type::Char(_) = ty { coerce(text, ty, Coercion::Explicit)? } else { text };
    collate(value, Derivation::implicit(Collation::Icu))
}

/// ICU classes even some of ASCII's marks in its own way.
fn is_ascii_constant(value: &Expr) -> bool {
    match value {
        Expr::Literal(Value::Text(text), _) => text.is_ascii(),
        Expr::Literal(..) => true,
        Expr::Cast { input, explicit: false, .. } => is_ascii_constant(input),
        Expr::Call { function, args, .. } if function.meaning() == Some(Meaning::Collate) => {
            function.collation() != Collation::Icu && is_ascii_constant(&args[0])
        }
        _ => false,
    }
}

/// LIKE would see the blanks that pad a `char(n)`, which this drops.
fn lowered(text: &Expr, collation: Collation) -> Result<Expr> {
    if matches!(text.ty(), Type::Char(_)) {
        return Err(SqlError::unsupported("ILIKE of type character under a collation that knows Unicode"));
    }
    call_under(collation, call("lower", vec![text.clone()])?)
}
