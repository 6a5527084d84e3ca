//! Derives the collation of each text, and assigns it to the calls and comparisons that depend on one.
//!
//! The rules are PostgreSQL's. A collation passes from a text to whatever text is made of it. One that COLLATE gives
//! overrides a column's or a variable's, and those override the database's. COLLATE leaves a mark in the expression.
//! Each node is assigned its collation as it is bound, since a function's body is bound under that of its arguments.
//!
//! Invariant: whatever needs a collation is refused where two of equal standing meet, or a column was never noted.

use std::collections::HashMap;

use expr::{Collation, Column, ColumnId, CompareOp, Derivation, Expr, Meaning};
use model::catalog::{Table, TableColumn};
use model::{IcuLocale, ObjectId, Result, SqlError, SqlState, Type};

use crate::binder::Binder;
use crate::mentions::Mention;
use crate::scope::Source;

/// The collations of one statement's columns.
pub(crate) struct Collations {
    /// The database's.
    locale: Collation,
    /// Whether that may order texts otherwise than by their bytes.
    is_locale_icu: bool,
    /// The first column that was made after the statement met a collation that is unlike the database's, if it has.
    first_suspect: Option<ColumnId>,
    known: HashMap<ColumnId, Collation>,
    /// Whether any text so far may be ordered otherwise than by its bytes.
    has_icu: bool,
    has_explicit: bool,
    /// The one name of "C" that the statement's own COLLATE clauses use.
    name_of_c: Option<String>,
    /// The relations for whose [collations](crate::column_collations) the query is being bound.
    pub sought: Vec<ObjectId>,
}

fn may_hold_text(value: &Expr) -> bool {
    value.ty().is_collatable() || value.ty().has_records()
}

impl Collations {
    pub fn new(locale: Collation) -> Self {
        Self::empty(locale, locale.icu_locale().is_some())
    }

    /// Whatever needs the letters of the database's locale is refused, and so is whatever needs its order if that is in doubt too.
    pub fn of_unknown_locale(has_unknown_order: bool) -> Self {
        Self::empty(Collation::Indeterminate, has_unknown_order)
    }

    /// For a binder whose columns are others.
    pub fn of_same_locale(&self) -> Self {
        Self::empty(self.locale, self.is_locale_icu)
    }

    fn empty(locale: Collation, is_locale_icu: bool) -> Self {
        Self {
            locale,
            is_locale_icu,
            first_suspect: None,
            known: HashMap::new(),
            has_icu: is_locale_icu,
            has_explicit: false,
            name_of_c: None,
            sought: Vec::new(),
        }
    }

    /// "C" and "POSIX" are one collation here. PostgreSQL fails where the two meet, so a statement may name only one.
    pub fn note_name_of_c(&mut self, name: &str) -> Result<()> {
        match self.name_of_c.get_or_insert_with(|| name.to_owned()) {
            first if first == name => Ok(()),
            first => Err(SqlError::unsupported(format!("using both collations \"{first}\" and \"{name}\""))),
        }
    }

    /// Whether it does all that the database's does, and no more.
    pub fn is_like_default(&self, collation: Collation) -> bool {
        collation.or(self.locale) == self.locale
    }

    /// From now on, when the statement has so many columns, one that is not noted may have this collation.
    fn meet(&mut self, collation: Collation, columns: usize) {
        if !self.is_like_default(collation) {
            self.first_suspect.get_or_insert(ColumnId(columns as u32));
        }
        self.has_icu |= collation.icu_locale().is_some();
    }

    pub fn note(&mut self, column: Column, value: &Expr) {
        self.note_all(column, [value]);
    }

    /// Notes a column that is made of all these values, as that of an aggregate or a UNION is.
    pub fn note_all<'e>(&mut self, column: Column, values: impl IntoIterator<Item = &'e Expr>) {
        if may_hold_text(&column.into()) {
            self.note_as(column, self.shared_by(values));
        }
    }

    /// The collation that an output gives to another statement, unless that is the default.
    pub fn passed_on_by(&self, output: Column) -> Option<Collation> {
        Some(self.of(&output.into())).filter(|collation| *collation != Collation::Default)
    }

    pub fn note_as(&mut self, column: Column, collation: Collation) {
        if collation != Collation::Default || self.first_suspect.is_some() || !self.known.is_empty() {
            self.known.insert(column.id, collation);
        }
    }

    pub fn of(&self, value: &Expr) -> Collation {
        self.derive([value]).collation
    }

    /// The collation of a call of a user's function. A record among the arguments has its fields', which nothing overrides.
    pub fn of_arguments(&self, arguments: &[Expr]) -> Collation {
        if arguments.iter().any(|it| it.ty().has_records()) {
            return self.shared_by(arguments);
        }
        match self.derive(arguments) {
            // COLLATE "default" overrides the other arguments', and so must reach the body.
            Derivation { collation, is_explicit: true } => collation.or(self.locale),
            Derivation { collation, .. } => collation,
        }
    }

    /// That of a text which is made of these operands.
    pub fn derive<'e>(&self, operands: impl IntoIterator<Item = &'e Expr>) -> Derivation {
        let mut derived = Derivation::default();
        let mut pending = Vec::from_iter(operands);
        while let Some(value) = pending.pop() {
            match self.own_derivation(value) {
                Some(own) => derived = derived.combine(own),
                None => pending.extend(
                    value.children().into_iter().filter(|it| !it.ty().has_records() || value.ty().has_records()),
                ),
            }
        }
        derived
    }

    /// `None` if it has that of its operands.
    fn own_derivation(&self, value: &Expr) -> Option<Derivation> {
        Some(Derivation::implicit(match value {
            _ if !may_hold_text(value) => Collation::Default,
            Expr::Column(column) if let Some(collation) = self.known.get(&column.id) => *collation,
            Expr::Column(column) if self.first_suspect.is_none_or(|first| column.id < first) => Collation::Default,
            Expr::Column(_) => Collation::Indeterminate,
            Expr::Literal(_, Type::Name) | Expr::SystemFunctionCall { ty: Type::Name, .. } => self.of_names(),
            Expr::Call { function, .. } if function.meaning() == Some(Meaning::Collate) => {
                return Some(function.derivation());
            }
            // A record passes on no collation. Its fields keep theirs, but which field has which is not known.
            _ if let Some(fields) = value.arguments_of(Meaning::Row) => self.shared_by(fields),
            _ if let Some([record, _]) = value.arguments_of(Meaning::Field) => match self.of(record) {
                shared if self.is_like_default(shared) => shared,
                // The catalog's rows are records of names, and their order must not be in doubt.
                Collation::C if self.first_suspect.is_none() => Collation::C,
                _ => Collation::Indeterminate,
            },
            _ => return None,
        }))
    }

    /// A `name`, and each text of the catalog, has "C". That needs no saying where the database has it too.
    pub fn of_names(&self) -> Collation {
        if self.locale == Collation::C { Collation::Default } else { Collation::C }
    }

    /// For values that are not operands of one another, so that a COLLATE on one says nothing of the rest.
    fn shared_by<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Collation {
        values.into_iter().map(|value| self.of(value)).fold(Collation::Default, Collation::combine)
    }

    /// The locale that orders values which are compared with one another, unless their bytes do.
    pub fn order_of<'e>(&self, values: impl IntoIterator<Item = &'e Expr> + Clone) -> Result<Option<IcuLocale>> {
        let is_jsonb = |value: &Expr| value.ty().element().unwrap_or(value.ty()) == Type::Jsonb;
        // Its strings are ordered by the database's locale, whatever COLLATE says.
        if self.is_locale_icu && values.clone().into_iter().any(is_jsonb) {
            return Err(SqlError::unsupported("ordering jsonb in a database with an ICU locale")
                .hint("Take the value out with ->> or a cast, and order that."));
        }
        if !self.has_icu || !values.clone().into_iter().all(may_hold_text) {
            return Ok(None);
        }
        match self.derive(values).collation.or(self.locale) {
            Collation::Indeterminate => Err(SqlError::unsupported("ordering values whose collation is not certain")
                .hint("Add a COLLATE clause to them.")),
            collation => Ok(collation.icu_locale()),
        }
    }

    /// What to sort by in order to sort the value.
    pub fn order_key(&self, value: Expr) -> Result<Expr> {
        match self.order_of([&value])? {
            Some(locale) => expr::key_of_text(value, locale),
            None => Ok(value),
        }
    }

    fn check_no_conflict<'e>(&self, operands: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        let operands = operands.into_iter().filter(|it| self.has_explicit && it.ty().is_collatable());
        let mut explicit = operands.map(|it| self.derive([it])).filter(|it| it.is_explicit).map(|it| it.collation);
        let Some(first) = explicit.next() else { return Ok(()) };
        let Some(other) = explicit.find(|other| *other != first) else { return Ok(()) };
        let message =
            format!("collation mismatch between explicit collations \"{}\" and \"{}\"", first.name(), other.name());
        Err(SqlError::new(SqlState::COLLATION_MISMATCH, message))
    }

    /// As [`expr::compare`], under the operands' collation.
    pub fn compare(&self, op: CompareOp, left: Expr, right: Expr) -> Result<Expr> {
        self.check_no_conflict([&left, &right])?;
        let needs_order = matches!(op, CompareOp::Lt | CompareOp::LtEq | CompareOp::Gt | CompareOp::GtEq);
        match if needs_order { self.order_of([&left, &right])? } else { None } {
            Some(locale) => expr::compare_by_keys(op, left, right, locale),
            None => expr::compare(op, left, right),
        }
    }

    /// As [`expr::call`], under the arguments' collation.
    pub fn call(&self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        self.check_no_conflict(&args)?;
        let of_name = self.of_name_among(&args);
        let call = expr::call(name, args)?;
        match &call {
            Expr::Call { function, args, .. }
                if function.uses_letters() || function.uses_order() && self.order_of(args)?.is_some() =>
            {
                let derivation = of_name.unwrap_or_else(|| self.derive(args));
                let is_by_keys = function.uses_order();
                // A key keeps the last blanks of such a value only by reading it twice.
                if is_by_keys && args.iter().any(|arg| arg.ty() == Type::Char(None) && arg.is_volatile()) {
                    let what = format!("{name} of volatile character values of several lengths under an ICU collation");
                    return Err(SqlError::unsupported(what));
                }
                let call = expr::call_under(derivation.collation.or(self.locale), call)?;
                Ok(if is_by_keys { expr::collate(call, derivation) } else { self.keeping(of_name, call) })
            }
            _ => Ok(self.keeping(of_name, call)),
        }
    }

    /// The derivation of some operands, if one is a constant `name`. That has "C" by its type, which a cast to text loses.
    pub fn of_name_among(&self, operands: &[Expr]) -> Option<Derivation> {
        operands.iter().any(|it| matches!(it, Expr::Literal(_, Type::Name))).then(|| self.derive(operands))
    }

    /// What has been made of such operands.
    pub fn keeping(&self, of_operands: Option<Derivation>, value: Expr) -> Expr {
        match of_operands {
            Some(it) if value.ty().is_collatable() && self.derive([&value]) != it => expr::collate(value, it),
            _ => value,
        }
    }
}

impl Binder<'_> {
    pub fn mark_collation(&mut self, value: Expr, derivation: Derivation) -> Expr {
        self.collations.meet(derivation.collation, self.columns.count());
        self.collations.has_explicit |= derivation.is_explicit;
        expr::collate(value, derivation)
    }

    /// Notes a column of the plan that holds the values of a table's.
    pub fn note_stored_collation(&mut self, column: Column, stored: &TableColumn) {
        let of_type = if stored.ty == Type::Name { self.collations.of_names() } else { Collation::Default };
        self.give_collation(column, stored.collation.unwrap_or(of_type));
    }

    /// A table's columns, as its constraints and RETURNING see them.
    pub fn row_of(&mut self, table: &Table, values: &[Column]) -> Source {
        values.iter().zip(&table.columns).for_each(|(value, stored)| self.note_stored_collation(*value, stored));
        Source::of_row(table, values)
    }

    /// A new column for the same values.
    pub fn column_like(&mut self, original: Column) -> Column {
        let column = self.columns.add_like(original);
        self.collations.note(column, &original.into());
        column
    }

    /// Gives a variable or a result of a function the collation of the call, if its type has one.
    pub fn under_collation(&mut self, value: Expr, collation: Collation) -> Expr {
        // One argument's COLLATE "C" overrides the collations of the others.
        let changes_nothing =
            [collation, self.collations.of(&value)].iter().all(|it| self.collations.is_like_default(*it));
        if collation == Collation::Default || changes_nothing || !value.ty().is_collatable() {
            return value;
        }
        self.mark_collation(value, Derivation::implicit(collation))
    }

    /// A function's result has the collation of its arguments, whatever marks its body has left in it.
    pub fn result_under_collation(&mut self, value: Expr, collation: Collation) -> Expr {
        let collation = if value.ty() == Type::Name { collation.or(self.collations.of_names()) } else { collation };
        let of_body = self.collations.derive([&value]);
        // Most columns that are in doubt have no collation, so a result that has none is not refused for their sake.
        let is_spared = collation == Collation::Indeterminate && self.collations.is_like_default(of_body.collation);
        if !value.ty().is_collatable() || of_body.collation == collation || is_spared {
            return value;
        }
        self.mark_collation(value, Derivation::implicit(collation))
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
        let inherited = self.calls.variables.list[position].types.get(field).and_then(|declared| declared.collation);
        // If one that comes from another statement is in doubt, so is the order.
        self.collations.has_icu |= inherited == Some(Collation::Indeterminate);
        Ok(self.under_collation(value, inherited.unwrap_or(self.calls.variables.collation)))
    }

    /// Gives a column of a FROM item the collation that its definition has given it.
    pub fn give_collation(&mut self, column: Column, collation: Collation) {
        let collation = if column.ty.is_collatable() { collation } else { Collation::Default };
        self.collations.has_icu |= collation == Collation::Indeterminate;
        self.collations.meet(collation, self.columns.count());
        self.collations.note_as(column, collation);
    }
}
