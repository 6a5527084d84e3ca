//! Reads text into the enums of another moment than the statement's.
//!
//! A running plan has the labels of its statement's catalog. A view of the past must not see a label that was added later, a
//! policy under `ledgerline.as_of` must, and a column of the past may have an enum that has been dropped since.
//!
//! Invariant: a cast that the statement's own labels would read wrongly carries the right ones in its expression.

use std::sync::Arc;

use expr::program::{Action, Program, Step};
use expr::{Column, ColumnId, Expr, Meaning};
use model::catalog::{Catalog, Enums, UserType};
use model::{Result, SqlError, SqlState, Type, Value};

use crate::binder::Binder;
use crate::recorder::untyped_text;
use crate::scalar::{is_null, not};

/// The operand, if this reads a text into an enum or an array of one, and whether a text that is no label gives NULL.
fn text_read_by(part: &Expr) -> Option<(&Expr, bool)> {
    part.ty().enum_id()?;
    let (operand, is_tried) = match part {
        Expr::Cast { input, .. } => (&**input, false),
        Expr::Call { function, args, .. } if function.meaning() == Some(Meaning::TryCast) => (&args[0], true),
        _ => return None,
    };
    operand.ty().enum_id().is_none().then_some((operand, is_tried))
}

fn text(text: &str) -> Value {
    Value::Text(text.to_owned())
}

/// The value whose label is this text, or NULL.
fn labelled(ty: &UserType, label: Expr) -> Result<Expr> {
    let array = |element, values: Vec<Value>| {
        expr::array_type(element).map(|array| Expr::Literal(expr::array_value(array, &values), array))
    };
    let texts = array(Type::Text, ty.labels().iter().map(|it| text(&it.text)).collect())?;
    let values = array(ty.base(), ty.labels().iter().map(|it| Value::Bytes(it.value())).collect())?;
    expr::call("subscript", vec![values, expr::call("array_position", vec![texts, label])?])
}

/// The same, but a text that is no label is an error.
fn labelled_or_error(ty: &UserType, label: Expr) -> Result<Expr> {
    let given = Expr::Column(Column { id: ColumnId(0), ty: Type::Text });
    let found = Expr::Column(Column { id: ColumnId(1), ty: ty.base() });
    let start = Expr::Literal(text(&format!("invalid input value for enum {}: \"", ty.name.name)), Type::Text);
    let message = expr::call("concat", vec![start, given.clone(), Expr::Literal(text("\""), Type::Text)])?;
    let none = Expr::null(Type::Text);
    let actions = [
        Action::Assign { variable: ColumnId(1), value: labelled(ty, given.clone())? },
        Action::JumpUnless { condition: Expr::And(vec![is_null(found.clone()), not(is_null(given))]), target: 3 },
        Action::Raise { state: SqlState::INVALID_TEXT_REPRESENTATION, message, detail: none.clone(), hint: none },
        Action::Return(found),
    ];
    let program = Program {
        name: ty.name.name.clone(),
        variables: vec![Type::Text, ty.base()],
        inputs: vec![ColumnId(0)],
        steps: actions.map(|action| Step { action, handlers: Vec::new(), context: String::new() }).into(),
        returns: ty.base(),
        is_volatile: false,
        is_declared_volatile: false,
    };
    Ok(Expr::Program { program: Arc::new(program), args: vec![label] })
}

impl Binder<'_> {
    /// Notes a moment that the statement reads, since its columns may be of enums that are gone.
    pub fn note_enums_of(&mut self, past: &Catalog) {
        self.enums_of_pasts.extend(past.enums().filter(|enums| !self.enums_of_pasts.contains(enums)));
    }

    /// An enum of the binder's catalog, or else of a moment that has been read.
    pub fn enum_in_force(&self, id: model::ObjectId) -> Option<&Arc<UserType>> {
        self.catalog.user_type(id).or_else(|| self.enums_of_pasts.iter().rev().find_map(|enums| enums.get(id)))
    }

    /// Takes each expression as it is bound, and the whole plan at the end.
    pub fn read_enums_of_moment(&self, value: &mut Expr) -> Result<()> {
        if self.other_moment.is_none() && self.enums_of_pasts.is_empty() {
            return Ok(());
        }
        let mut outcome = Ok(());
        value.replace(&mut |part| self.with_own_labels(part).map_err(|error| outcome = Err(error)).ok()?);
        outcome
    }

    fn with_own_labels(&self, part: &Expr) -> Result<Option<Expr>> {
        let Some((operand, is_tried)) = text_read_by(part) else { return Ok(None) };
        let of_statement = |ty: &UserType| self.environment.catalog().user_type(ty.id).map(|it| it.labels());
        let ty = part.ty().enum_id().and_then(|id| self.enum_in_force(id));
        let Some(ty) = ty.filter(|ty| of_statement(ty) != Some(ty.labels())) else { return Ok(None) };
        if untyped_text(operand).is_some() || matches!(operand, Expr::Literal(..)) && is_tried {
            let context = expr::Context { enums: Some(Enums::of(ty)), ..expr::Context::default() };
            return Ok(Some(Expr::Literal(expr::evaluate_constant(part, &context)?, part.ty())));
        }
        if part.ty().element().is_some() {
            return Err(SqlError::unsupported("a cast to an array of an enum whose labels were others at that moment")
                .hint("Cast each element, or SET ledgerline.as_of instead."));
        }
        let mut label = expr::coerce(operand.clone(), Type::Text, expr::Coercion::Explicit)?;
        self.read_enums_of_moment(&mut label)?;
        if is_tried { labelled(ty, label) } else { labelled_or_error(ty, label) }.map(Some)
    }
}
