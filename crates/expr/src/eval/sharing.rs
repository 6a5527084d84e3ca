//! Common subexpressions: what occurs several times among an operator's expressions is computed once for each batch.
//!
//! Nothing is moved or computed early. Each occurrence is evaluated where it stands unless an earlier one has left its values for
//! the same rows, so sharing can neither raise an error nor hide one.

use std::cell::{Cell, RefCell};

use arrow::compute::FilterPredicate;
use hashbrown::HashMap;
use model::Result;
use model::batch::{BATCH_BYTES, flat_bytes};
use model::dictionary::TextDictionary;

use crate::Expr;
use crate::vector::Datum;

/// Comparing larger expressions at every level would take quadratic time. Their parts are still shared.
const MAX_NODES: usize = 64;
/// What may be kept for one batch. Anything more is computed again.
const MAX_KEPT_BYTES: usize = 2 * BATCH_BYTES;

/// The expressions that occur more than once, each with a number of its own.
#[derive(Default)]
pub(super) struct Repeated<'e>(HashMap<&'e Expr, usize>);

impl<'e> Repeated<'e> {
    pub fn among(exprs: &[&'e Expr]) -> Self {
        let mut counts = HashMap::<&Expr, usize>::new();
        let mut pending = exprs.to_vec();
        while let Some(expr) = pending.pop() {
            if may_be_shared(expr) {
                let count = counts.entry(expr).or_default();
                *count += 1;
                // The parts of a second occurrence will not be evaluated.
                if *count > 1 {
                    continue;
                }
            }
            pending.extend(expr.children());
        }
        let is_worthwhile = |expr: &Expr| !expr.is_volatile() && !expr.columns().is_empty();
        Self(
            counts
                .into_iter()
                .filter(|&(expr, count)| count > 1 && is_worthwhile(expr))
                .map(|(expr, _)| expr)
                .zip(0..)
                .collect(),
        )
    }

    pub fn number_of(&self, expr: &Expr) -> Option<usize> {
        (!self.0.is_empty() && may_be_shared(expr)).then(|| self.0.get(expr).copied())?
    }
}

/// AND and OR are left out, because a filter computes less of them than a projection does.
fn may_be_shared(expr: &Expr) -> bool {
    fn is_small(expr: &Expr, nodes_left: &mut usize) -> bool {
        let Some(left) = nodes_left.checked_sub(1) else { return false };
        *nodes_left = left;
        expr.children().into_iter().all(|child| is_small(child, nodes_left))
    }
    use Expr::*;
    matches!(expr, Call { .. } | Cast { .. } | Compare(..) | InList(..) | Case { .. } | Coalesce(_))
        && is_small(expr, &mut { MAX_NODES })
}

/// The values of repeated expressions for one set of rows, by their numbers.
#[derive(Default)]
pub(super) struct Known<'a> {
    values: RefCell<Vec<Option<Datum>>>,
    bytes: Cell<usize>,
    /// If these rows were picked from others: what is known of those, and which were picked.
    source: Option<(&'a Known<'a>, &'a FilterPredicate)>,
}

impl<'a> Known<'a> {
    pub fn picked_by(&'a self, filter: &'a FilterPredicate) -> Self {
        Self { values: RefCell::default(), bytes: self.bytes.clone(), source: Some((self, filter)) }
    }

    pub fn get(&self, number: usize) -> Result<Option<Datum>> {
        if let Some(Some(datum)) = self.values.borrow().get(number) {
            return Ok(Some(datum.clone()));
        }
        let Some((source, filter)) = self.source else { return Ok(None) };
        Ok(match source.get(number)? {
            Some(all) if !all.is_scalar() => Some(Datum::rows(filter.filter(all.array())?)),
            scalar => scalar,
        })
    }

    pub fn keep(&self, number: usize, datum: &Datum) {
        let array = datum.array();
        let bytes = self.bytes.get() + flat_bytes(TextDictionary::of(array).map_or(array, |text| text.keys()));
        if bytes <= MAX_KEPT_BYTES {
            self.bytes.set(bytes);
            let mut values = self.values.borrow_mut();
            let count = values.len().max(number + 1);
            values.resize(count, None);
            values[number] = Some(datum.clone());
        }
    }
}
