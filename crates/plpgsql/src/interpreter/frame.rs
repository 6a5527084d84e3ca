//! The variables of one call.

use std::collections::HashMap;
use std::sync::Arc;

use expr::program::Program;
use expr::{Coercion, Context, Expr, Format, ValueWriter};
use memory::Reservation;
use model::{ObjectId, Result, SqlError, SqlState, Type, Value};
use sql::{Content, DeclaredType, Parsed, Strictness, TypeResolver, Variable, Variables};

use super::cursor::Cursor;
use crate::evaluator::Evaluator;
pub(super) use crate::evaluator::Row;

pub(super) type Typed = (Value, Type);

/// What only the interpreter knows about a variable.
#[derive(Default)]
pub(super) struct Slot {
    /// One for a scalar, one for each field of a `%ROWTYPE`, and none for a `record`.
    pub types: Vec<DeclaredType>,
    pub is_constant: bool,
    pub is_not_null: bool,
    /// The query of a bound cursor.
    pub query: Option<Parsed>,
    pub cursor: Option<Cursor>,
    /// How many blocks with handlers had been entered when the cursor was opened.
    pub subtransactions_before: u64,
    /// What its value takes.
    pub bytes: usize,
}

pub(super) struct Frame {
    pub variables: Arc<Variables>,
    /// One for each variable.
    pub slots: Vec<Slot>,
    /// Accounts for the values of the variables.
    pub memory: Reservation,
    /// What checks the values of each domain that has been assigned to so far, if it has constraints.
    pub guards: HashMap<(ObjectId, Strictness), Option<Arc<Program>>>,
}

fn bytes_of<'a>(values: impl Iterator<Item = &'a Value>) -> usize {
    values.map(|value| size_of::<Expr>() + value.heap_bytes()).sum()
}

pub(super) fn literal_of(expr: &Expr) -> Typed {
    let Expr::Literal(value, ty) = expr else { unreachable!("the variables of an interpreted routine are literals") };
    (value.clone(), *ty)
}

/// As its type's output function spells it. NULL has no text.
pub(super) fn text_of((value, ty): &Typed, context: &Context) -> Result<Option<String>> {
    let array = Value::to_array(ty.layout(), std::slice::from_ref(value));
    let mut bytes = Vec::new();
    let is_present = ValueWriter::new(&array, *ty, Format::Text, context)?.write(0, &mut bytes);
    Ok(is_present.then(|| String::from_utf8_lossy(&bytes).into_owned()))
}

/// Where no cast is allowed in an assignment, PL/pgSQL goes by way of text.
pub(super) fn convert(from: Typed, to: DeclaredType, context: &Context) -> Result<Value> {
    if from.0.is_null() || from.1 == to.ty && to.second_digits.is_none() {
        return Ok(from.0);
    }
    let converted = match to.assign(Expr::Literal(from.0.clone(), from.1)) {
        Err(error) if error.state == SqlState::DATATYPE_MISMATCH => {
            let text = Expr::Literal(text_of(&from, context)?.map_or(Value::Null, Value::Text), Type::Unknown);
            to.assign(expr::coerce(text, to.ty.unconstrained(), Coercion::Explicit)?)?
        }
        converted => converted?,
    };
    expr::evaluate_constant(&converted, context)
}

impl Frame {
    /// Returns its position.
    pub fn declare(&mut self, name: &str, label: Option<&str>, content: Content, slot: Slot) -> usize {
        let types = slot.types.clone();
        let variable = Variable::new(name, label, content, types);
        Arc::make_mut(&mut self.variables).list.push(variable);
        self.slots.push(slot);
        self.slots.len() - 1
    }

    pub fn declare_scalar(&mut self, name: &str, label: Option<&str>, value: Typed) -> Result<usize> {
        let declared = DeclaredType::plain(value.1);
        self.declare_as(name, label, value, declared)
    }

    /// The first value is taken as it is. Later ones are converted to `declared`.
    pub fn declare_as(
        &mut self,
        name: &str,
        label: Option<&str>,
        (value, ty): Typed,
        declared: DeclaredType,
    ) -> Result<usize> {
        let slot = Slot { types: vec![declared], ..Slot::default() };
        let position = self.declare(name, label, Content::Scalar(Expr::null(ty)), slot);
        self.put(position, Content::Scalar(Expr::Literal(value, ty))).map(|()| position)
    }

    /// Forgets the variables from this position on.
    pub fn leave(&mut self, first: usize) {
        let freed: usize = self.slots.drain(first..).map(|slot| slot.bytes).sum();
        Arc::make_mut(&mut self.variables).list.truncate(first);
        assert!(self.memory.try_resize(self.memory.size() - freed), "a reservation can always shrink");
    }

    pub fn find<'n>(&self, name: &'n [String]) -> Result<(usize, &'n [String])> {
        self.variables.find_target(name)
    }

    /// The position of the record that a name means, if it means one.
    pub fn record(&self, name: &[String]) -> Option<usize> {
        let (position, rest) = self.variables.find(name)?;
        (rest.is_empty() && matches!(self.variables.list[position].content, Content::Record(_))).then_some(position)
    }

    /// How many fields of a row these targets take. A `record` takes any number.
    pub fn fields_wanted(&self, targets: &[Vec<String>]) -> Option<usize> {
        let record = if let [only] = targets { self.record(only) } else { None };
        Some(record.map_or(targets.len(), |position| self.slots[position].types.len())).filter(|count| *count > 0)
    }

    /// Replaces a value without any check of its type.
    pub fn put(&mut self, position: usize, content: Content) -> Result<()> {
        let exprs: Vec<_> = match &content {
            Content::Scalar(value) => vec![value],
            Content::Record(fields) => fields.iter().flatten().map(|(_, value)| value).collect(),
            Content::Alias(_) => Vec::new(),
        };
        let bytes = bytes_of(
            exprs.into_iter().filter_map(|it| if let Expr::Literal(value, _) = it { Some(value) } else { None }),
        );
        self.memory.require(self.memory.size() - self.slots[position].bytes + bytes)?;
        self.slots[position].bytes = bytes;
        Arc::make_mut(&mut self.variables).list[position].set(content);
        Ok(())
    }

    fn check_is_variable(&self, position: usize) -> Result<()> {
        if !self.slots[position].is_constant {
            return Ok(());
        }
        let message = format!("variable \"{}\" is declared CONSTANT", self.variables.list[position].name);
        Err(SqlError::new(SqlState::ERROR_IN_ASSIGNMENT, message))
    }

    pub fn guard(
        &mut self,
        declared: DeclaredType,
        strictness: Strictness,
        evaluator: &Evaluator,
    ) -> Result<Option<Arc<Program>>> {
        let Some(domain) = declared.domain else { return Ok(None) };
        if let Some(known) = self.guards.get(&(domain, strictness)) {
            return Ok(known.clone());
        }
        let guard = TypeResolver::of_session(evaluator).guard(declared, strictness)?;
        self.guards.insert((domain, strictness), guard.clone());
        Ok(guard)
    }

    /// Converts a value to a variable's or a field's type, and holds it to that type's domain.
    pub fn fit(
        &mut self,
        value: Typed,
        to: DeclaredType,
        strictness: Strictness,
        evaluator: &Evaluator,
    ) -> Result<Expr> {
        let value = Expr::Literal(convert(value, to, &evaluator.context)?, to.ty);
        if let Some(program) = self.guard(to, strictness, evaluator)? {
            expr::evaluate_constant(&Expr::Program { program, args: vec![value.clone()] }, &evaluator.context)?;
        }
        Ok(value)
    }

    pub fn assign(&mut self, name: &[String], value: Typed, evaluator: &Evaluator) -> Result<()> {
        let (position, rest) = self.find(name)?;
        self.check_is_variable(position)?;
        let ty = self.variables.value(position, rest)?.ty();
        let field = rest.first().map(|field| self.variables.field_position(position, field)).transpose()?;
        let slot = &self.slots[position];
        if slot.is_not_null && value.0.is_null() {
            let message = format!("null value cannot be assigned to variable \"{}\" declared NOT NULL", name.join("."));
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        let declared = self.variables.list[position].types.get(field.unwrap_or(0)).copied();
        let mut declared = declared.unwrap_or(DeclaredType::plain(ty.unconstrained()));
        declared.ty = declared.ty.with_subscripts_of(value.1);
        let value = self.fit(value, declared, Strictness::Full, evaluator)?;
        let Some(field) = field else { return self.put(position, Content::Scalar(value)) };
        let mut fields = self.variables.fields(position)?.to_vec();
        fields[field].1 = value;
        self.put(position, Content::Record(Some(fields)))
    }

    /// The value of a variable that a domain constrains.
    pub fn guarded_value(&self, name: &[String]) -> Result<Option<Typed>> {
        let (position, rest) = self.find(name)?;
        let field = rest.first().map_or(Ok(0), |field| self.variables.field_position(position, field))?;
        let is_guarded = self.variables.list[position].types.get(field).is_some_and(|it| it.domain.is_some());
        is_guarded.then(|| Ok(literal_of(self.variables.value(position, rest)?))).transpose()
    }

    /// Changes an array where it is. The value has the type of its elements.
    pub fn assign_element(&mut self, name: &[String], subscript: i64, value: &Value) -> Result<()> {
        let (position, rest) = self.find(name)?;
        self.check_is_variable(position)?;
        let field = rest.first().map_or(Ok(0), |field| self.variables.field_position(position, field))?;
        let Variable { content, directories, .. } = &mut Arc::make_mut(&mut self.variables).list[position];
        let variable = match content {
            Content::Scalar(variable) => Some(variable),
            Content::Record(fields) => fields.as_mut().map(|fields| &mut fields[field].1),
            Content::Alias(_) => None,
        };
        let Some(Expr::Literal(array, ty)) = variable else { unreachable!("the caller has found an array") };
        let mut first = Vec::new();
        let bytes = if let Value::Bytes(bytes) = array { bytes } else { &mut first };
        // Any other subscript would move the array's lower bound.
        let element = usize::try_from(subscript - ty.lower_bound()).ok().filter(|it| *it == 0 || !bytes.is_empty());
        let element = element.ok_or_else(|| SqlError::unsupported("an array whose first subscript is not 1"))?;
        let slot = &mut self.slots[position];
        let before = bytes.len();
        let account = |after| {
            self.memory.require(self.memory.size() - before + after)?;
            slot.bytes = slot.bytes - before + after;
            Ok(())
        };
        directories.with(field, |directory| directory.assign(bytes, *ty, element, value, account))?;
        if array.is_null() {
            *array = Value::Bytes(first);
        }
        Ok(())
    }

    /// Gives a row to a record, or its fields to a list of variables. Those that it lacks become NULL.
    pub fn assign_row(&mut self, targets: &[Vec<String>], row: Row, evaluator: &Evaluator) -> Result<()> {
        let record = if let [only] = targets { self.record(only) } else { None };
        if let Some(position) = record.filter(|position| self.slots[*position].types.is_empty()) {
            self.check_is_variable(position)?;
            let (fields, types) =
                row.into_iter().map(|(name, value, ty, it)| ((name, Expr::Literal(value, ty)), it)).unzip();
            self.put(position, Content::Record(Some(fields)))?;
            Arc::make_mut(&mut self.variables).list[position].types = types;
            return Ok(());
        }
        let mut values =
            row.into_iter().map(|(_, value, ty, _)| (value, ty)).chain(std::iter::repeat((Value::Null, Type::Text)));
        let Some(position) = record else {
            return targets.iter().zip(values).try_for_each(|(target, value)| self.assign(target, value, evaluator));
        };
        self.check_is_variable(position)?;
        let mut fields = self.variables.fields(position)?.to_vec();
        for (((_, field), declared), value) in
            fields.iter_mut().zip(self.slots[position].types.clone()).zip(&mut values)
        {
            *field = self.fit(value, declared, Strictness::OfStoredRow, evaluator)?;
        }
        self.put(position, Content::Record(Some(fields)))
    }
}
