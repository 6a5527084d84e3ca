//! Makes a call or a comparison run under a collation. The binder decides which collation that is.
//!
//! Operators order texts by their bytes. Under any other order, they are given *keys* in place of the texts.

use model::{IcuLocale, Result, SqlError, Type, Value};

use super::{Coercion, call, coerce, compare};
use crate::functions::{Case, Meaning};
use crate::{Collation, CompareOp, Derivation, Expr, Function};

/// Marks a value as having a collation. The mark hides any that are beneath it.
pub fn collate(value: Expr, derivation: Derivation) -> Expr {
    let ty = value.ty();
    let knows_unicode = if derivation.collation.knows_unicode() { Expr::TRUE } else { Expr::FALSE };
    Expr::resolved_call("(collate)", vec![value, knows_unicode], ty).with_derivation(derivation)
}

impl Function {
    /// Whether its result depends on the order of its arguments' values.
    pub fn uses_order(&self) -> bool {
        matches!(self.meaning(), Some(Meaning::Greatest | Meaning::Least))
    }
}

/// Restates a call of a function that [uses letters](Function::uses_letters) or [order](Function::uses_order).
/// The caller has put the database's locale in the place of the default.
pub fn call_under(collation: Collation, plain: Expr) -> Result<Expr> {
    let Expr::Call { function, args, ty } = &plain else { return Ok(plain) };
    let hint = "Add COLLATE \"C.utf8\" to the argument.";
    match collation {
        Collation::Icu(locale) if function.uses_order() => {
            let keys = args.iter().map(|arg| key_with_padding(arg.clone(), locale)).collect::<Result<_>>()?;
            text_of_key(function.call(keys)?, *ty, locale)
        }
        _ if function.uses_order() => Ok(plain),
        Collation::Default | Collation::C => Ok(plain),
        Collation::Indeterminate => {
            Err(SqlError::unsupported(format!("{function} of a value whose collation is not certain")).hint(hint))
        }
        // ICU has rules of its own for where a word ends.
        Collation::Icu(_) if function.meaning() == Some(Meaning::ChangeOfCase(Case::Title)) => {
            Err(SqlError::unsupported("initcap under an ICU collation").hint(hint))
        }
        _ => Ok(plain.with_derivation(Derivation::implicit(collation))),
    }
}

/// Compares two texts by their keys.
pub fn compare_by_keys(op: CompareOp, left: Expr, right: Expr, locale: IcuLocale) -> Result<Expr> {
    check_has_key(&left).and(check_has_key(&right))?;
    // The type in which the operands meet decides whether their last blanks count.
    match compare(op, left, right)? {
        Expr::Compare(op, left, right) => compare(op, key_of_text(*left, locale)?, key_of_text(*right, locale)?),
        decided => Ok(decided),
    }
}

fn check_has_key(text: &Expr) -> Result<()> {
    match text.ty().is_string() || text.ty() == Type::Unknown {
        true => Ok(()),
        false => Err(SqlError::unsupported("ordering arrays or rows under an ICU collation")),
    }
}

/// Bytes whose order is that of the text in this locale.
pub fn key_of_text(text: Expr, locale: IcuLocale) -> Result<Expr> {
    check_has_key(&text)?;
    let tag = (locale != IcuLocale::ROOT).then(|| Expr::Literal(Value::Text(locale.tag().to_owned()), Type::Text));
    let key = call("(icu_key)", [text].into_iter().chain(tag).collect())?;
    Ok(key.with_derivation(Derivation::implicit(Collation::Icu(locale))))
}

/// A key from which [`text_of_key`] gets back the last blanks of a `character` whose type does not tell its length.
pub fn key_with_padding(text: Expr, locale: IcuLocale) -> Result<Expr> {
    // This reads the value twice.
    if text.ty() != Type::Char(None) || text.is_volatile() {
        return key_of_text(text, locale);
    }
    let padded = key_of_text(call("concat", vec![text.clone()])?, locale)?;
    let ended = call("||", vec![key_of_text(text, locale)?, Expr::Literal(Value::Bytes(vec![0]), Type::Bytea)])?;
    call("||", vec![ended, padded])
}

/// The type and the locale of the value of which this is the key, if it is one.
pub fn behind_key(key: &Expr) -> Option<(Type, IcuLocale)> {
    let ty = match key.arguments_of(Meaning::CollationKey)?.first()? {
        Expr::Cast { input, explicit: false, .. } => input.ty(),
        text => text.ty(),
    };
    Some((ty, key.function()?.collation().icu_locale()?))
}

/// Undoes [`key_of_text`] of a value of that type.
pub fn text_of_key(key: Expr, ty: Type, locale: IcuLocale) -> Result<Expr> {
    let text = call("(icu_text)", vec![key])?;
    let value = if let Type::Char(_) | Type::Varchar(_) = ty { coerce(text, ty, Coercion::Explicit)? } else { text };
    Ok(collate(value, Derivation::implicit(Collation::Icu(locale))))
}
