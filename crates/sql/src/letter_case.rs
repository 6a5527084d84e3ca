//! What a collation changes. Under "C.utf8" all of Unicode's letters have cases, and not only those of ASCII. Under
//! "und-x-icu" so do they, and texts are ordered by keys instead of by their bytes.
//!
//! As in PostgreSQL, a collation passes
//! from a text to whatever text is made of it. COLLATE leaves a mark in the expression, and the calls that care look for it.
//!
//! Invariant: a call is refused if its collation is in doubt, as it is where two meet, or for a column that was never noted.

use std::collections::HashMap;

use expr::{Coercion, Column, ColumnId, CompareOp, Expr};
use model::{ObjectId, Result, SqlError, Type, Value};

use crate::binder::Binder;
use crate::mentions::Mention;
use crate::refusal::refuse;
use crate::scope::Field;
use crate::type_name::{ICU_COLLATION, check_collatable, knows_unicode};
use crate::variables::Letters;

const MARK: &str = "(collate)";
const ICU_MARK: &str = "(collate_icu)";
const ICU_KEY: &str = "(icu_key)";

/// The second argument of a mark that hides those beneath it. It cannot be NULL, which would make the value NULL.
fn no_collation() -> Expr {
    Expr::IsNull(Box::new(Expr::TRUE))
}

#[derive(Default)]
pub(crate) struct LetterCases {
    /// The first column that was made after the statement named a collation that knows Unicode, if it has.
    first_suspect: Option<ColumnId>,
    known: HashMap<ColumnId, Letters>,
    has_named_icu: bool,
    /// The relations for whose [collations](crate::column_collations) the query is being bound.
    pub sought: Vec<ObjectId>,
}

impl LetterCases {
    pub fn may_be_unicode(&self) -> bool {
        self.first_suspect.is_some()
    }

    /// `columns` have been made so far. A collation that was named before the first that knows Unicode has left no mark.
    pub fn collate(&mut self, value: Expr, collation: &str, columns: usize, has_named_another: bool) -> Result<Expr> {
        if self.first_suspect.is_none() {
            refuse(has_named_another, &format!("using collation \"{collation}\" after another"))?;
            self.first_suspect = Some(ColumnId(columns as u32));
        }
        let value =
            if value.ty() == Type::Unknown { expr::coerce(value, Type::Text, Coercion::Implicit)? } else { value };
        if collation == ICU_COLLATION {
            self.has_named_icu = true;
            return expr::call(ICU_MARK, vec![value]);
        }
        expr::call(MARK, vec![value, if knows_unicode(collation) { Expr::TRUE } else { Expr::FALSE }])
    }

    pub fn note(&mut self, column: Column, value: &Expr) {
        self.note_all(column, [value]);
    }

    /// Notes a column that is made of all these values, as that of an aggregate or a UNION is.
    pub fn note_all<'e>(&mut self, column: Column, values: impl IntoIterator<Item = &'e Expr>) {
        if self.may_be_unicode() {
            self.known.insert(column.id, self.of_all(values.into_iter()));
        }
    }

    /// The collation that an output gives to another statement, unless that knows only bytes.
    pub fn passed_on_by(&self, output: Column) -> Option<Letters> {
        let output = output.into();
        (!self.is_plain(&output)).then(|| self.of(&output))
    }

    pub fn note_stored(&mut self, column: Column) {
        self.note_as(column, Letters::Default);
    }

    pub fn note_as(&mut self, column: Column, letters: Letters) {
        self.known.extend(self.first_suspect.map(|_| (column.id, letters)));
    }

    pub fn is_plain(&self, value: &Expr) -> bool {
        matches!(self.of(value), Letters::Default | Letters::Ascii)
    }

    pub fn of(&self, value: &Expr) -> Letters {
        let Some(first_suspect) = self.first_suspect else { return Letters::Default };
        match value {
            _ if check_collatable(value.ty()).is_err() && !value.ty().has_records() => Letters::Default,
            Expr::Call { name, args, .. } if name == MARK && args[1] == Expr::TRUE => Letters::Unicode,
            Expr::Call { name, args, .. } if name == MARK && args[1] == no_collation() => Letters::Default,
            Expr::Call { name, .. } if name == MARK => Letters::Ascii,
            Expr::Call { name, .. } if name == ICU_MARK => Letters::Icu,
            // A record passes on no collation, but its fields keep theirs.
            Expr::Call { name, args, .. } if name == "(field)" && !self.is_plain(&args[0]) => Letters::InDoubt,
            Expr::Column(column) if let Some(letters) = self.known.get(&column.id) => *letters,
            Expr::Column(column) if column.id < first_suspect => Letters::Default,
            Expr::Column(_) => Letters::InDoubt,
            Expr::Call { name, args, .. } if name == "(field)" || name == "(row)" => self.of_all(args.iter()),
            _ => self.of_all(
                value.children().into_iter().filter(|part| !part.ty().has_records() || value.ty().has_records()),
            ),
        }
    }

    pub fn of_all<'e>(&self, values: impl Iterator<Item = &'e Expr>) -> Letters {
        values.map(|value| self.of(value)).fold(Letters::Default, |a, b| match (a, b) {
            (Letters::Default, other) | (other, Letters::Default) => other,
            _ if a == b => a,
            _ => Letters::InDoubt,
        })
    }

    /// Whether values that are compared with one another are ordered otherwise than by their bytes.
    pub fn orders_by_keys<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Result<bool> {
        match self.has_named_icu.then(|| self.of_all(values.into_iter())) {
            Some(Letters::InDoubt) => Err(SqlError::unsupported("ordering values whose collation is not certain")
                .hint("Add a COLLATE clause to them.")),
            letters => Ok(letters == Some(Letters::Icu)),
        }
    }

    /// What to sort by in order to sort the value.
    pub fn order_key(&self, value: Expr) -> Result<Expr> {
        if self.orders_by_keys([&value])? { key_of_text(value) } else { Ok(value) }
    }

    /// As [`expr::compare`], under the operands' collation.
    pub fn compare(&self, op: CompareOp, left: Expr, right: Expr) -> Result<Expr> {
        let needs_order = matches!(op, CompareOp::Lt | CompareOp::LtEq | CompareOp::Gt | CompareOp::GtEq);
        if !needs_order || !self.orders_by_keys([&left, &right])? {
            return expr::compare(op, left, right);
        }
        check_has_key(&left).and(check_has_key(&right))?;
        // The type in which the operands meet decides whether their last blanks count.
        match expr::compare(op, left, right)? {
            Expr::Compare(op, left, right) => expr::compare(op, key_of_text(*left)?, key_of_text(*right)?),
            decided => Ok(decided),
        }
    }

    /// As [`expr::call`], under the arguments' collation.
    pub fn call(&self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        self.check_pattern(name, &args)?;
        let call = expr::call(name, args)?;
        let Expr::Call { name, args, .. } = &call else { return Ok(call) };
        if matches!(name.as_str(), "greatest" | "least") && self.orders_by_keys(args)? {
            let keys = args.iter().cloned().map(key_with_padding).collect::<Result<_>>()?;
            return text_of_key(expr::call(name, keys)?, call.ty());
        }
        if !matches!(name.as_str(), "lower" | "upper" | "initcap" | "~~*" | "!~~*") {
            return Ok(call);
        }
        match self.of_all(args.iter()) {
            Letters::Default | Letters::Ascii => Ok(call),
            Letters::InDoubt => Err(SqlError::unsupported(format!("{name} of a value whose collation is not certain"))
                .hint("Add a COLLATE clause to the argument.")),
            Letters::Icu if name == "initcap" => Err(SqlError::unsupported("initcap under this collation")),
            letters @ (Letters::Unicode | Letters::Icu) => {
                let cases = if letters == Letters::Icu { "icu" } else { "unicode" };
                match name.strip_suffix('*') {
                    Some(like) => expr::call(like, args.iter().map(|arg| lowered(arg, cases)).collect::<Result<_>>()?),
                    None => expr::call(&format!("({cases}_{name})"), args.clone()),
                }
            }
        }
    }

    /// A collation changes a regular expression's classes too, and those know only ASCII.
    pub fn check_pattern(&self, name: &str, args: &[Expr]) -> Result<()> {
        let is_regex = name.starts_with("regexp_")
            || matches!(name, "~" | "~*" | "!~" | "!~*")
            || name == "substring" && args.get(1).is_some_and(|pattern| !pattern.ty().is_integer());
        refuse(
            is_regex && !args.iter().all(|arg| self.is_plain(arg)) && !args.iter().all(is_ascii_constant),
            "a regular expression under a collation that knows Unicode",
        )
    }
}

fn check_has_key(text: &Expr) -> Result<()> {
    refuse(!text.ty().is_string() && text.ty() != Type::Unknown, "ordering arrays or rows under this collation")
}

pub(crate) fn key_of_text(text: Expr) -> Result<Expr> {
    check_has_key(&text)?;
    expr::call(ICU_KEY, vec![text])
}

/// A key from which [`text_of_key`] gets back the last blanks of a `character` whose type does not tell its length.
pub(crate) fn key_with_padding(text: Expr) -> Result<Expr> {
    // This reads the value twice.
    if text.ty() != Type::Char(None) || text.is_volatile() {
        return key_of_text(text);
    }
    let padded = key_of_text(expr::call("concat", vec![text.clone()])?)?;
    let ended = expr::call("||", vec![key_of_text(text)?, Expr::Literal(Value::Bytes(vec![0]), Type::Bytea)])?;
    expr::call("||", vec![ended, padded])
}

pub(crate) fn is_order_key(value: &Expr) -> bool {
    type_behind_key(value).is_some()
}

/// The type of the value of which this is the key, if it is one.
pub(crate) fn type_behind_key(key: &Expr) -> Option<Type> {
    match key {
        Expr::Call { name, args, .. } if name == ICU_KEY => Some(match &args[0] {
            Expr::Cast { input, explicit: false, .. } => input.ty(),
            text => text.ty(),
        }),
        _ => None,
    }
}

/// Undoes [`LetterCases::order_key`] of a value of that type.
pub(crate) fn text_of_key(key: Expr, ty: Type) -> Result<Expr> {
    let text = expr::call("(icu_text)", vec![key])?;
    let value = if let Type::Char(_) = ty { expr::coerce(text, ty, Coercion::Explicit)? } else { text };
    expr::call(ICU_MARK, vec![value])
}

fn is_ascii_constant(value: &Expr) -> bool {
    match value {
        Expr::Literal(Value::Text(text), _) => text.is_ascii(),
        Expr::Literal(..) => true,
        Expr::Call { name, args, .. } if name == MARK => is_ascii_constant(&args[0]),
        _ => false,
    }
}

/// LIKE would see the blanks that pad a `char(n)`, which this drops.
fn lowered(text: &Expr, cases: &str) -> Result<Expr> {
    refuse(matches!(text.ty(), Type::Char(_)), "ILIKE of type character under a collation that knows Unicode")?;
    expr::call(&format!("({cases}_lower)"), vec![text.clone()])
}

impl Binder<'_> {
    /// Gives a variable or a result of a function the collation of the call, if its type has one.
    pub fn under_letters(&mut self, value: Expr, letters: Letters) -> Result<Expr> {
        if matches!(letters, Letters::Default | Letters::Ascii) || check_collatable(value.ty()).is_err() {
            return Ok(value);
        }
        let has_named_another = self.collation.is_some() || !self.stored_collations.is_empty();
        let mut collate = |value, name| self.letter_cases.collate(value, name, self.columns.count(), has_named_another);
        if letters != Letters::InDoubt {
            return collate(value, if letters == Letters::Icu { ICU_COLLATION } else { "C.utf8" });
        }
        // Two marks that disagree leave it in doubt.
        Ok(Expr::Coalesce(vec![collate(Expr::null(value.ty()), "C.utf8")?, collate(value, "C")?]))
    }

    /// A function's result has the collation of its arguments, whatever marks its body has left in it.
    pub fn result_under_letters(&mut self, value: Expr, letters: Letters) -> Result<Expr> {
        match letters {
            _ if check_collatable(value.ty()).is_err() || self.letter_cases.of(&value) == letters => Ok(value),
            Letters::Default => expr::call(MARK, vec![value, no_collation()]),
            Letters::Ascii => expr::call(MARK, vec![value, Expr::FALSE]),
            // Most columns that are in doubt have no collation, so a result that has none is not refused for their sake.
            Letters::InDoubt if self.letter_cases.is_plain(&value) => Ok(value),
            Letters::InDoubt | Letters::Unicode | Letters::Icu => self.under_letters(value, letters),
        }
    }

    pub fn variable(&mut self, position: usize, rest: &[String]) -> Result<Expr> {
        self.mention(|| Mention::Variable(position, rest.to_vec()));
        let variables = self.calls.variables.clone();
        let value = self.copy_of(variables.value(position, rest)?)?;
        let field = rest.first().map_or(Ok(0), |field| variables.field_position(position, field))?;
        self.read_variable(value, position, field)
    }

    /// The value of a variable or of a record's field, as the statement sees it.
    pub fn read_variable(&mut self, value: Expr, position: usize, field: usize) -> Result<Expr> {
        let value = self.with_present_names(value)?;
        match self.calls.variables.list[position].types.get(field).and_then(|declared| declared.letters) {
            Some(letters) => self.under_inherited_letters(value, letters),
            None => self.under_letters(value, self.calls.variables.letters),
        }
    }

    /// For a collation that comes from another statement. If that is in doubt, so is the order.
    fn under_inherited_letters(&mut self, value: Expr, letters: Letters) -> Result<Expr> {
        self.letter_cases.has_named_icu |= letters == Letters::InDoubt;
        self.under_letters(value, letters)
    }

    /// Gives the columns of a FROM item the collations that its definition has given them.
    pub fn give_letters(&mut self, columns: impl Iterator<Item = (Column, Letters)>) -> Result<()> {
        for (column, letters) in columns {
            let marked = self.under_inherited_letters(Expr::null(column.ty), letters)?;
            self.letter_cases.note(column, &marked);
        }
        Ok(())
    }

    /// A table's column keeps no collation, so it would come to answer otherwise than PostgreSQL's.
    pub fn check_may_store_collation(&self, field: &Field) -> Result<()> {
        if self.letter_cases.is_plain(&field.column.into()) {
            return Ok(());
        }
        Err(SqlError::unsupported(format!("storing column \"{}\" with a collation that knows Unicode", field.name))
            .hint("Add COLLATE \"default\" to its expression."))
    }
}
