//! Turns a long OR of equalities with constants into lookups, as `(a, b) IN ((1, 2), (3, 4), ...)` is bound.
//!
//! Invariant: the result is true, false or NULL just where the OR is.

use itertools::Itertools;
use model::Type;

use crate::context::Clock;
use crate::eval::constant_value;
use crate::{CompareOp, Expr};

/// Fewer rows are as quickly compared one after another.
const MIN_ROWS: usize = 16;
/// There is a list for each subset of the fields, since any may be NULL.
const MAX_FIELDS: usize = 5;

/// The operands of an OR, with each large group that tests the same values made one. If `is_negated`, they are the
/// operands of an AND, which test for inequality. It is `None` if there is no such group.
pub(crate) fn as_lookups(parts: &[Expr], is_negated: bool, clock: &Clock) -> Option<Vec<Expr>> {
    if parts.len() < MIN_ROWS {
        return None;
    }
    let rows = parts.iter().enumerate().filter_map(|(position, part)| {
        let (subjects, constants) = fields_of(part, is_negated)?;
        Some((subjects, (position, constants)))
    });
    let mut groups = rows.into_group_map().into_iter().filter(|(_, rows)| rows.len() >= MIN_ROWS).collect_vec();
    groups.sort_by_key(|(_, rows)| rows[0].0);
    let mut rewritten = (!groups.is_empty()).then(|| parts.iter().cloned().map(Some).collect_vec())?;
    for (subjects, rows) in groups {
        let (positions, rows): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let found = lookup(&subjects, &rows, clock)?;
        positions.iter().for_each(|position| rewritten[*position] = None);
        rewritten[positions[0]] = Some(if is_negated { Expr::Not(Box::new(found)) } else { found });
    }
    Some(rewritten.into_iter().flatten().collect())
}

/// What one operand compares, and with which constants.
fn fields_of(part: &Expr, is_negated: bool) -> Option<(Vec<&Expr>, Vec<&Expr>)> {
    let tests = match (part, is_negated) {
        (Expr::And(tests), false) | (Expr::Or(tests), true) if tests.len() <= MAX_FIELDS => tests,
        _ => std::slice::from_ref(part),
    };
    let wanted = if is_negated { CompareOp::NotEq } else { CompareOp::Eq };
    let fields = tests.iter().map(|test| match test {
        Expr::Compare(op, subject, constant) if *op == wanted && !subject.is_volatile() => {
            let is_known = matches!(&**constant, Expr::Literal(value, _) if !value.is_null());
            // A later field may be computed only where the earlier ones are equal.
            (is_known && (tests.len() == 1 || !subject.can_fail() && subject.ty().array().is_some()))
                .then_some((&**subject, &**constant))
        }
        _ => None,
    });
    fields.collect()
}

fn lookup(subjects: &[&Expr], rows: &[Vec<&Expr>], clock: &Clock) -> Option<Expr> {
    let key = |row: &[&Expr], fields: &[usize]| match fields {
        [field] => row[*field].clone(),
        _ => Expr::resolved_call("(row_key)", fields.iter().map(|field| row[*field].clone()).collect(), Type::Bytea),
    };
    let is_listed = |fields: &[usize]| {
        let item = |row: &Vec<&Expr>| match key(row, fields) {
            call @ Expr::Call { .. } => Some(Expr::Literal(constant_value(&call, clock).ok()?, Type::Bytea)),
            literal => Some(literal),
        };
        let items: Vec<Expr> = rows.iter().map(item).collect::<Option<_>>()?;
        Some(Expr::InList(Box::new(key(subjects, fields)), items.into_iter().unique().collect()))
    };
    // Each field's own list is implied, and is what a scan can skip blocks by.
    let mut tests: Vec<Expr> = (0..subjects.len()).map(|field| is_listed(&[field])).collect::<Option<_>>()?;
    // The largest set of fields that are not NULL decides. If that is not all of them, a test above is NULL.
    let mut largest_first = Vec::new();
    for fields in (2..=subjects.len()).rev().flat_map(|count| (0..subjects.len()).combinations(count)) {
        largest_first.push(is_listed(&fields)?);
    }
    if !largest_first.is_empty() {
        tests.push(if largest_first.len() > 1 { Expr::Coalesce(largest_first) } else { largest_first.remove(0) });
    }
    Some(Expr::all(tests))
}
