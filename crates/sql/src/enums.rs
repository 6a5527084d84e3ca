//! The literals of enums, and the functions that list their labels.

use expr::{Coercion, Expr};
use model::catalog::type_is_gone;
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::recorder::untyped_text;

impl Binder<'_> {
    /// As in PostgreSQL, a literal that is no label fails its statement, whether or not a row comes to need it.
    pub fn read_enum_literals(&self, plan: &mut Logical) -> Result<()> {
        let mut outcome = Ok(());
        let mut read = |part: &Expr| {
            let value = match part {
                Expr::Cast { input, to, .. } if to.enum_id().and(untyped_text(input)).is_some() => Ok(part.clone()),
                Expr::Literal(Value::Bytes(_), ty) if self.may_hold_undone_label(*ty) => {
                    expr::coerce(part.clone(), Type::Text, Coercion::Explicit)
                        .and_then(|text| expr::coerce(text, *ty, Coercion::Explicit))
                }
                _ => return None,
            };
            let value = value.and_then(|value| self.evaluate_constant(value));
            Some(Expr::Literal(value.map_err(|error| outcome = Err(error)).ok()?, part.ty()))
        };
        if !self.enums_of_pasts.is_empty() {
            let mut of_moments = Ok(());
            plan.visit_mut(&mut |node| {
                if of_moments.is_ok() {
                    of_moments = node.exprs_mut().into_iter().try_for_each(|expr| self.read_enums_of_moment(expr));
                }
            });
            of_moments?;
        }
        if self.catalog.enums().is_some() {
            plan.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut read)));
        }
        outcome
    }

    /// A routine's variable keeps its value when the ADD VALUE that made the label is rolled back.
    fn may_hold_undone_label(&self, ty: Type) -> bool {
        ty.enum_id().is_some_and(|id| self.catalog.user_type(id).is_some())
            && !matches!(ty, Type::ZeroBasedArray(_))
            && self.writes.feed.is_none()
            && self.environment.as_of().is_none()
    }

    /// `enum_first`, `enum_last` and `enum_range`, if this is a call of one. Each is a constant of the plan.
    pub fn enum_function(&mut self, name: &str, args: &[Expr]) -> Result<Option<Expr>> {
        let Some(ty @ Type::Enum(id)) = args.iter().map(Expr::ty).find(|ty| *ty != Type::Unknown) else {
            return Ok(None);
        };
        let labels = self.enum_in_force(id).ok_or_else(|| type_is_gone(id))?.labels();
        let mut values = Vec::from_iter(labels.iter().map(|label| label.value()));
        self.modifiers.stable_values += 1;
        match (name, args) {
            ("enum_first" | "enum_last", [_]) => {
                let value = if name == "enum_first" { values.into_iter().next() } else { values.pop() };
                let message = || format!("enum {ty} contains no values");
                let value =
                    value.ok_or_else(|| SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message()))?;
                return Ok(Some(Expr::Literal(Value::Bytes(value), ty)));
            }
            ("enum_range", [_]) => {}
            ("enum_range", [low, high]) => {
                let mut bound =
                    |value: &Expr| match self.constant(&expr::coerce(value.clone(), ty, Coercion::Implicit)?)? {
                        Some(Value::Bytes(bytes)) => Ok(Some(bytes)),
                        None if !self.is_describing() => {
                            Err(SqlError::unsupported("enum_range between values that vary"))
                        }
                        _ => Ok(None),
                    };
                let low = bound(low)?;
                let high = bound(high)?;
                values.retain(|it| {
                    low.as_ref().is_none_or(|low| it >= low) && high.as_ref().is_none_or(|high| it <= high)
                });
            }
            _ => return Ok(None),
        }
        let array = expr::array_type(ty)?;
        let values = Vec::from_iter(values.into_iter().map(Value::Bytes));
        Ok(Some(Expr::Literal(expr::array_value(array, &values), array)))
    }
}
