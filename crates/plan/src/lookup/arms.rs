//! Spells a condition as an OR of ANDs, whether it was written with those, CASE, COALESCE, IN or IS NOT FALSE.

use expr::{CompareOp, Expr};
use model::Value;

use super::{Sides, is_null};

/// Each arm may cost an index of the build side.
pub const MAX_ARMS: usize = 16;

/// Comparisons of nested CASEs could multiply the work at each level.
const MAX_DEPTH: usize = 7;

/// Wherever the condition is true, so are all the parts of at least one arm.
pub type Arms = Vec<Vec<Expr>>;

impl Sides<'_> {
    /// What reads only one side, or would make too many arms, is left whole.
    pub fn arms(self, condition: &Expr) -> Arms {
        self.arms_at(condition, 0)
    }

    fn arms_at(self, condition: &Expr, depth: usize) -> Arms {
        let arms = match condition {
            Expr::Literal(value, _) => Some(if *value == Value::Bool(true) { vec![Vec::new()] } else { Vec::new() }),
            _ if depth < MAX_DEPTH && self.are_both_in(condition) => self.split(condition, depth),
            _ => None,
        };
        arms.filter(|arms| arms.len() <= MAX_ARMS).unwrap_or_else(|| vec![vec![condition.clone()]])
    }

    fn split(self, condition: &Expr, depth: usize) -> Option<Arms> {
        let compare = |op, a: &Expr, b: &Expr| Expr::Compare(op, Box::new(a.clone()), Box::new(b.clone()));
        let not = |operand: &Expr| match operand {
            Expr::Literal(Value::Bool(value), ty) => Expr::Literal(Value::Bool(!value), *ty),
            Expr::Compare(op, a, b) if let Some(opposite) = op.negated() => compare(opposite, a, b),
            _ => Expr::Not(Box::new(operand.clone())),
        };
        match condition {
            Expr::Or(parts) if parts.len() <= MAX_ARMS => {
                Some(parts.iter().flat_map(|it| self.arms_at(it, depth + 1)).collect())
            }
            Expr::And(parts) => Some(product(parts.iter().map(|part| self.arms_at(part, depth + 1)))),
            Expr::InList(sought, items) => {
                self.split(&Expr::Or(items.iter().map(|item| compare(CompareOp::Eq, sought, item)).collect()), depth)
            }
            Expr::IsNull(tested) => match &**tested {
                Expr::Compare(_, a, b) => Some(vec![vec![is_null(a)], vec![is_null(b)]]),
                Expr::And(parts) => {
                    let is_not_false = |part: &Expr| Expr::Or(vec![part.clone(), is_null(part)]);
                    self.split(&Expr::And(parts.iter().map(is_not_false).collect()), depth)
                }
                _ => None,
            },
            Expr::Not(choice) => self.choices(choice, depth, not),
            Expr::Compare(op, a, b) => self
                .choices(a, depth, |a| compare(*op, a, b))
                .or_else(|| self.choices(b, depth, |b| compare(*op, a, b))),
            _ => self.choices(condition, depth, Expr::clone),
        }
    }

    /// The arms of a test of a CASE or COALESCE that reads both sides.
    fn choices(self, choice: &Expr, depth: usize, test: impl Fn(&Expr) -> Expr) -> Option<Arms> {
        // Each result, with the condition under which it is taken, and the one under which it is passed over.
        let steps: Vec<(&Expr, Expr, Expr)> = match choice {
            _ if !self.are_both_in(choice) => return None,
            Expr::Case { branches, otherwise } => {
                let fails = |when: &Expr| Expr::Not(Box::new(Expr::Coalesce(vec![when.clone(), Expr::FALSE])));
                let branches = branches.iter().map(|(when, then)| (then, when.clone(), fails(when)));
                branches.chain([(&**otherwise, Expr::TRUE, Expr::FALSE)]).collect()
            }
            Expr::Coalesce(args) => args.iter().map(|arg| (arg, Expr::TRUE, is_null(arg))).collect(),
            _ => return None,
        };
        if steps.len() > MAX_ARMS {
            return None;
        }
        let mut arms = Vec::new();
        let mut reached = vec![Vec::new()];
        for (result, taken, passed_over) in steps {
            arms.extend(product([
                self.arms_at(&test(result), depth + 1),
                self.arms_at(&taken, depth + 1),
                reached.clone(),
            ]));
            // That a test of both sides has failed would only multiply the arms.
            if !(matches!(passed_over, Expr::Not(_)) && self.are_both_in(&passed_over)) {
                reached = product([reached, self.arms_at(&passed_over, depth + 1)]);
            }
        }
        Some(arms)
    }
}

/// The arms of an AND. A factor that would make too many is left out, which only weakens them.
pub fn product(factors: impl IntoIterator<Item = Arms>) -> Arms {
    factors.into_iter().fold(vec![Vec::new()], |arms, factor| {
        if arms.len() * factor.len() > MAX_ARMS {
            return arms;
        }
        arms.iter().flat_map(|arm| factor.iter().map(|more| [&arm[..], more].concat())).collect()
    })
}
