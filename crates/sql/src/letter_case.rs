//! Which letters have an upper and a lower case: those of ASCII, or under the collation "C.utf8" all of Unicode's.
//!
//! Every collation that is accepted sorts by bytes, so this is all that one can change. As in PostgreSQL, a collation passes
//! from a text to whatever text is made of it. COLLATE leaves a mark in the expression, and the calls that care look for it.
//!
//! Invariant: a call is refused if its collation is in doubt, as it is for a column that an aggregate or a UNION has made.

use std::collections::HashMap;

use expr::{Coercion, Column, ColumnId, Expr};
use model::{Result, SqlError, Type, Value};

use crate::binder::Binder;
use crate::mentions::Mention;
use crate::refusal::refuse;
use crate::scope::Field;
use crate::type_name::{check_collatable, knows_unicode};
use crate::variables::Letters;

const MARK: &str = "(collate)";

#[derive(Default)]
pub(crate) struct LetterCases {
    /// The first column that was made after the statement named a collation that knows Unicode, if it has.
    first_suspect: Option<ColumnId>,
    known: HashMap<ColumnId, Letters>,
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
        expr::call(MARK, vec![value, if knows_unicode(collation) { Expr::TRUE } else { Expr::FALSE }])
    }

    pub fn note(&mut self, column: Column, value: &Expr) {
        if self.may_be_unicode() {
            self.known.insert(column.id, self.of(value));
        }
    }

    pub fn note_stored(&mut self, column: Column) {
        self.known.extend(self.first_suspect.map(|_| (column.id, Letters::Default)));
    }

    pub fn is_plain(&self, value: &Expr) -> bool {
        matches!(self.of(value), Letters::Default | Letters::Ascii)
    }

    fn of(&self, value: &Expr) -> Letters {
        let Some(first_suspect) = self.first_suspect else { return Letters::Default };
        match value {
            _ if check_collatable(value.ty()).is_err() && !value.ty().has_records() => Letters::Default,
            Expr::Call { name, args, .. } if name == MARK && args[1] == Expr::TRUE => Letters::Unicode,
            Expr::Call { name, .. } if name == MARK => Letters::Ascii,
            // A record passes on no collation, but its fields keep theirs.
            Expr::Call { name, args, .. } if name == "(field)" && !self.is_plain(&args[0]) => Letters::InDoubt,
            Expr::Column(column) if column.id < first_suspect => Letters::Default,
            Expr::Column(column) => self.known.get(&column.id).copied().unwrap_or(Letters::InDoubt),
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

    /// As [`expr::call`], under the arguments' collation.
    pub fn call(&self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        self.check_pattern(name, &args)?;
        let call = expr::call(name, args)?;
        let Expr::Call { name, args, .. } = &call else { return Ok(call) };
        if !matches!(name.as_str(), "lower" | "upper" | "initcap" | "~~*" | "!~~*") {
            return Ok(call);
        }
        match self.of_all(args.iter()) {
            Letters::Default | Letters::Ascii => Ok(call),
            Letters::InDoubt => Err(SqlError::unsupported(format!("{name} of a value whose collation is not certain"))
                .hint("Add a COLLATE clause to the argument.")),
            Letters::Unicode => match name.strip_suffix('*') {
                Some(like) => expr::call(like, args.iter().map(lowered).collect::<Result<_>>()?),
                None => expr::call(&format!("(unicode_{name})"), args.clone()),
            },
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

fn is_ascii_constant(value: &Expr) -> bool {
    match value {
        Expr::Literal(Value::Text(text), _) => text.is_ascii(),
        Expr::Literal(..) => true,
        Expr::Call { name, args, .. } if name == MARK => is_ascii_constant(&args[0]),
        _ => false,
    }
}

/// LIKE would see the blanks that pad a `char(n)`, which this drops.
fn lowered(text: &Expr) -> Result<Expr> {
    refuse(matches!(text.ty(), Type::Char(_)), "ILIKE of type character under a collation that knows Unicode")?;
    expr::call("(unicode_lower)", vec![text.clone()])
}

impl Binder<'_> {
    /// Gives a variable or a result of a function the collation of the call, if its type has one.
    pub fn under_letters(&mut self, value: Expr, letters: Letters) -> Result<Expr> {
        if matches!(letters, Letters::Default | Letters::Ascii) || check_collatable(value.ty()).is_err() {
            return Ok(value);
        }
        let has_named_another = self.collation.is_some() || !self.stored_collations.is_empty();
        let mut collate = |value, name| self.letter_cases.collate(value, name, self.columns.count(), has_named_another);
        if letters == Letters::Unicode {
            return collate(value, "C.utf8");
        }
        // Two marks that disagree leave it in doubt.
        Ok(Expr::Coalesce(vec![collate(Expr::null(value.ty()), "C.utf8")?, collate(value, "C")?]))
    }

    pub fn variable(&mut self, position: usize, rest: &[String]) -> Result<Expr> {
        self.mention(|| Mention::Variable(position, rest.to_vec()));
        let variables = self.calls.variables.clone();
        let value = self.copy_of(variables.value(position, rest)?)?;
        let value = self.with_present_names(value)?;
        // The fields of a record have the collations of their columns.
        self.under_letters(value, if rest.is_empty() { variables.letters } else { Letters::Default })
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
