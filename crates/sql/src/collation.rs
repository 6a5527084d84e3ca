//! Derives the collation of each text, and assigns it to the calls and comparisons that depend on one.
//!
//! The rules are PostgreSQL's. A collation passes from a text to whatever text is made of it. One that COLLATE gives
//! overrides a column's or a variable's, and those override the default. COLLATE leaves a mark in the expression.
//! Each node is assigned its collation as it is bound, since a function's body is bound under that of its arguments.
//!
//! Invariant: whatever needs a collation is refused where two of equal standing meet, or a column was never noted.

use std::collections::{BTreeSet, HashMap};

use expr::{Collation, Column, ColumnId, CompareOp, Derivation, Expr, Meaning};
use model::{ObjectId, Result, SqlError};

use crate::binder::Binder;
use crate::mentions::Mention;
use crate::refusal::refuse;
use crate::scope::Field;
use crate::type_name::check_collatable;

/// The collations of one statement's columns.
#[derive(Default)]
pub(crate) struct Collations {
    /// The first column that was made after the statement named a collation that knows Unicode, if it has.
    first_suspect: Option<ColumnId>,
    known: HashMap<ColumnId, Collation>,
    has_named_icu: bool,
    /// The one collation that knows only bytes which the statement's own COLLATE clauses name.
    named: Option<String>,
    /// Those that the views, defaults and checks which it reads name.
    named_in_stored_text: BTreeSet<String>,
    /// The relations for whose [collations](crate::column_collations) the query is being bound.
    pub sought: Vec<ObjectId>,
}

impl Collations {
    pub fn may_be_unicode(&self) -> bool {
        self.first_suspect.is_some()
    }

    /// Values do not carry a collation that knows only bytes. PostgreSQL fails where two of those meet, so a statement
    /// may name only one.
    pub fn note_named(&mut self, collation: &str) -> Result<()> {
        match self.named.get_or_insert_with(|| collation.to_owned()) {
            first if first == collation => Ok(()),
            first => Err(SqlError::unsupported(format!("using both collations \"{first}\" and \"{collation}\""))),
        }
    }

    pub fn has_named(&self) -> bool {
        self.named.is_some()
    }

    pub fn note_named_in_stored_text(&mut self, collation: &str) {
        self.named_in_stored_text.insert(collation.to_owned());
    }

    pub fn into_named_in_stored_text(self) -> BTreeSet<String> {
        self.named_in_stored_text
    }

    /// Marks a value with a collation, once the statement has so many columns. Until it names one that knows Unicode, no
    /// value is marked or noted.
    pub fn mark(&mut self, value: Expr, derivation: Derivation, columns: usize) -> Result<Expr> {
        if !self.may_be_unicode() {
            let has_named_another = self.has_named() || !self.named_in_stored_text.is_empty();
            refuse(has_named_another, "using a collation that knows Unicode after another")?;
            self.first_suspect = Some(ColumnId(columns as u32));
        }
        self.has_named_icu |= derivation.collation == Collation::Icu;
        expr::collate(value, derivation)
    }

    /// A table's column keeps no collation, so it would come to answer otherwise than PostgreSQL's.
    pub fn check_may_store(&self, field: &Field) -> Result<()> {
        if self.is_plain(&field.column.into()) {
            return Ok(());
        }
        Err(SqlError::unsupported(format!("storing column \"{}\" with a collation that knows Unicode", field.name))
            .hint("Add COLLATE \"default\" to its expression."))
    }

    pub fn note(&mut self, column: Column, value: &Expr) {
        self.note_all(column, [value]);
    }

    /// Notes a column that is made of all these values, as that of an aggregate or a UNION is.
    pub fn note_all<'e>(&mut self, column: Column, values: impl IntoIterator<Item = &'e Expr>) {
        if self.may_be_unicode() {
            self.known.insert(column.id, self.shared_by(values));
        }
    }

    /// The collation that an output gives to another statement, unless that knows only bytes.
    pub fn passed_on_by(&self, output: Column) -> Option<Collation> {
        Some(self.of(&output.into())).filter(|collation| !collation.is_plain())
    }

    pub fn note_stored(&mut self, column: Column) {
        self.note_as(column, Collation::Default);
    }

    pub fn note_as(&mut self, column: Column, collation: Collation) {
        self.known.extend(self.first_suspect.map(|_| (column.id, collation)));
    }

    pub fn is_plain(&self, value: &Expr) -> bool {
        self.of(value).is_plain()
    }

    pub fn of(&self, value: &Expr) -> Collation {
        self.derive(value).collation
    }

    /// The collation under which a function or an operator takes these arguments.
    pub fn of_all<'e>(&self, args: impl IntoIterator<Item = &'e Expr>) -> Collation {
        self.derive_all(args).collation
    }

    /// The collation of a call of a user's function. A record among the arguments has its fields', which nothing overrides.
    pub fn of_arguments(&self, arguments: &[Expr]) -> Collation {
        if arguments.iter().any(|it| it.ty().has_records()) {
            self.shared_by(arguments)
        } else {
            self.of_all(arguments)
        }
    }

    fn derive(&self, value: &Expr) -> Derivation {
        let Some(first_suspect) = self.first_suspect else { return Derivation::default() };
        let implicit = match value {
            _ if check_collatable(value.ty()).is_err() && !value.ty().has_records() => Collation::Default,
            Expr::Column(column) if let Some(collation) = self.known.get(&column.id) => *collation,
            Expr::Column(column) if column.id < first_suspect => Collation::Default,
            Expr::Column(_) => Collation::Indeterminate,
            Expr::Call { function, .. } if function.meaning() == Some(Meaning::Collate) => {
                return function.derivation();
            }
            // A record passes on no collation. Its fields keep theirs, but which field has which is not known.
            _ if let Some(fields) = value.arguments_of(Meaning::Row) => self.shared_by(fields),
            _ if let Some([record, _]) = value.arguments_of(Meaning::Field) => {
                Some(self.of(record)).filter(|collation| collation.is_plain()).unwrap_or(Collation::Indeterminate)
            }
            _ => {
                let operands = value.children().into_iter();
                return self.derive_all(operands.filter(|it| !it.ty().has_records() || value.ty().has_records()));
            }
        };
        Derivation::implicit(implicit)
    }

    fn derive_all<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Derivation {
        values.into_iter().map(|value| self.derive(value)).fold(Derivation::default(), Derivation::combine)
    }

    /// For values that are not operands of one another, so that a COLLATE on one says nothing of the rest.
    fn shared_by<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Collation {
        values.into_iter().map(|value| self.of(value)).fold(Collation::Default, Collation::combine)
    }

    /// Whether values that are compared with one another are ordered otherwise than by their bytes.
    pub fn orders_by_keys<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Result<bool> {
        match self.has_named_icu.then(|| self.of_all(values)) {
            Some(Collation::Indeterminate) => {
                Err(SqlError::unsupported("ordering values whose collation is not certain")
                    .hint("Add a COLLATE clause to them."))
            }
            collation => Ok(collation == Some(Collation::Icu)),
        }
    }

    /// What to sort by in order to sort the value.
    pub fn order_key(&self, value: Expr) -> Result<Expr> {
        if self.orders_by_keys([&value])? { expr::key_of_text(value) } else { Ok(value) }
    }

    /// As [`expr::compare`], under the operands' collation.
    pub fn compare(&self, op: CompareOp, left: Expr, right: Expr) -> Result<Expr> {
        let needs_order = matches!(op, CompareOp::Lt | CompareOp::LtEq | CompareOp::Gt | CompareOp::GtEq);
        match needs_order && self.orders_by_keys([&left, &right])? {
            true => expr::compare_by_keys(op, left, right),
            false => expr::compare(op, left, right),
        }
    }

    /// As [`expr::call`], under the arguments' collation.
    pub fn call(&self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        let call = expr::call(name, args)?;
        match &call {
            Expr::Call { function, args, .. }
                if function.uses_letters() || function.uses_order() && self.orders_by_keys(args)? =>
            {
                expr::call_under(self.of_all(args), call)
            }
            _ => Ok(call),
        }
    }
}

impl Binder<'_> {
    pub fn mark_collation(&mut self, value: Expr, derivation: Derivation) -> Result<Expr> {
        self.collations.mark(value, derivation, self.columns.count())
    }

    /// Gives a variable or a result of a function the collation of the call, if its type has one.
    pub fn under_collation(&mut self, value: Expr, collation: Collation) -> Result<Expr> {
        // One argument's COLLATE "C" overrides the collations of the others.
        let needs_no_mark =
            collation == Collation::Default || collation == Collation::C && self.collations.is_plain(&value);
        if needs_no_mark || check_collatable(value.ty()).is_err() {
            return Ok(value);
        }
        self.mark_collation(value, Derivation::implicit(collation))
    }

    /// A function's result has the collation of its arguments, whatever marks its body has left in it.
    pub fn result_under_collation(&mut self, value: Expr, collation: Collation) -> Result<Expr> {
        match collation {
            _ if check_collatable(value.ty()).is_err() || self.collations.of(&value) == collation => Ok(value),
            Collation::Default | Collation::C => expr::collate(value, Derivation::implicit(collation)),
            // Most columns that are in doubt have no collation, so a result that has none is not refused for their sake.
            Collation::Indeterminate if self.collations.is_plain(&value) => Ok(value),
            Collation::Indeterminate | Collation::CUtf8 | Collation::Icu => self.under_collation(value, collation),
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
        match self.calls.variables.list[position].types.get(field).and_then(|declared| declared.collation) {
            Some(collation) => self.under_inherited_collation(value, collation),
            None => self.under_collation(value, self.calls.variables.collation),
        }
    }

    /// For a collation that comes from another statement. If that is in doubt, so is the order.
    fn under_inherited_collation(&mut self, value: Expr, collation: Collation) -> Result<Expr> {
        self.collations.has_named_icu |= collation == Collation::Indeterminate;
        self.under_collation(value, collation)
    }

    /// Gives the columns of a FROM item the collations that its definition has given them.
    pub fn give_collations(&mut self, columns: impl Iterator<Item = (Column, Collation)>) -> Result<()> {
        for (column, collation) in columns {
            let marked = self.under_inherited_collation(Expr::null(column.ty), collation)?;
            self.collations.note(column, &marked);
        }
        Ok(())
    }
}
