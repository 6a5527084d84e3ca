//! Gives the dates and times that are written in a prepared statement the values that they had when it was prepared.
//!
//! A prepared statement is bound again each time that it runs. If reading a quoted literal needs the time zone, the order
//! of a date's parts, the style of intervals or the clock, `expr` leaves a cast of the untyped text. Those casts are evaluated here, as of
//! PREPARE. The literals in the body of an inlined function are not the statement's, and are left alone.

use std::collections::HashSet;
use std::sync::Arc;

use expr::{Context, Expr};
use model::{Result, Type, Value};
use plan::logical::Logical;

#[derive(Default)]
pub(crate) struct PreparedLiterals {
    /// Set if the statement was prepared.
    pub context: Option<Arc<Context>>,
    /// The statement's own literals that might be read otherwise now.
    texts: HashSet<String>,
}

fn may_mention_present(text: &str) -> bool {
    let mut words = text.split(|c: char| !c.is_ascii_alphabetic());
    words.any(|word| ["now", "today", "tomorrow", "yesterday"].iter().any(|it| it.eq_ignore_ascii_case(word)))
}

impl PreparedLiterals {
    /// Notes a quoted literal of the statement's own text, which is being bound in the context `now`.
    pub fn note(&mut self, text: &str, now: &Context) {
        let Some(then) = &self.context else { return };
        let has_other_style = then.is_day_first != now.is_day_first || then.interval_style != now.interval_style;
        if then.time_zone != now.time_zone || has_other_style || may_mention_present(text) {
            self.texts.insert(text.to_owned());
        }
    }

    /// Whether one would be read otherwise now.
    pub fn has_any(&self) -> bool {
        !self.texts.is_empty()
    }

    pub fn read(&self, expr: &mut Expr) -> Result<()> {
        let Some(context) = self.context.as_ref().filter(|_| !self.texts.is_empty()) else { return Ok(()) };
        let mut outcome = Ok(());
        expr.replace(&mut |part| {
            let Expr::Cast { input, to, .. } = part else { return None };
            let Expr::Literal(Value::Text(text), Type::Unknown) = &**input else { return None };
            if !expr::is_read_by_settings(*to) || !self.texts.contains(text) {
                return None;
            }
            let value = expr::evaluate_constant(part, context).map_err(|error| outcome = Err(error)).ok()?;
            Some(Expr::Literal(value, *to))
        });
        outcome
    }

    pub fn read_in_plan(&self, plan: &mut Logical) -> Result<()> {
        let mut outcome = Ok(());
        if !self.texts.is_empty() {
            plan.visit_mut(&mut |node| {
                if outcome.is_ok() {
                    outcome = node.exprs_mut().into_iter().try_for_each(|expr| self.read(expr));
                }
            });
        }
        outcome
    }
}

/// Gives all the dates and times that are written in a plan the values that they have in a context.
pub fn read_literals(plan: &mut Logical, context: Context) -> Result<()> {
    let mut texts = HashSet::new();
    let mut note = |part: &Expr| {
        if let Expr::Literal(Value::Text(text), Type::Unknown) = part {
            texts.insert(text.clone());
        }
    };
    plan.visit(&mut |node| node.exprs().into_iter().for_each(|expr| expr.visit(&mut note)));
    PreparedLiterals { context: Some(Arc::new(context)), texts }.read_in_plan(plan)
}
