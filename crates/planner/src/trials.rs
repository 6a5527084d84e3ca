//! Decides by cost on the rewrites that help one statement and harm another.
//!
//! A pass *offers* such a rewrite wherever it is sound. The statement is planned without any, and then once for each offer,
//! which is taken if that plan is cheap enough. Trials stop when the plan is too cheap to repay another.
//!
//! Invariant: trials ignore [`Feedback`], so every plan of a statement has the same offers taken and the same columns.

use expr::Context;
use model::Result;
use plan::logical::{Logical, Query};

use crate::rewrite::{Offer, Offers, contains};
use crate::{Environment, Feedback, Rewritten, placed, rewritten_with};

/// A statement whose tables are all smaller is not worth planning twice.
const MIN_TABLE_ROWS: f64 = 100_000.0;
/// Each trial needs so many nanoseconds of the plan's cost, which is several times what it takes.
const COST_PER_TRIAL: f64 = 5e6;
const MAX_TRIALS: usize = 16;

pub fn rewritten_by_cost(query: Query, environment: &Environment) -> Result<Rewritten> {
    let taken = if is_worth_trials(&query.root, environment) { choose(&query, environment) } else { Vec::new() };
    rewritten_with(query, environment.context, environment.options, &mut Offers { made: Vec::new(), taken })
}

fn is_worth_trials(root: &Logical, environment: &Environment) -> bool {
    let mut parts = 0;
    root.visit(&mut |node| {
        parts += match node {
            Logical::Aggregate { aggregates, .. } => aggregates.iter().filter(|(_, it)| it.distinct).count().max(1),
            Logical::GroupingSets { sets, .. } => sets.len(),
            Logical::UnionAll { .. } => 1,
            _ => 0,
        }
    });
    let is_large = |node: &Logical| {
        let Logical::Scan(scan) = node else { return false };
        environment.statistics.get(&scan.table.id).is_some_and(|statistics| statistics.rows >= MIN_TABLE_ROWS)
    };
    (parts > 1 || contains(root, &|node| matches!(node, Logical::With { .. })))
        && (environment.options.exaggeration != 0 || contains(root, &is_large))
        && !root.is_volatile()
        && !contains(root, &|node| matches!(node, Logical::Recursive { .. }))
}

/// Estimates are rough, so a plan may cost only this share of the one that it replaces. It is less the more a wrong one could lose.
fn max_cost_share(offer: Offer) -> f64 {
    match offer {
        Offer::CopyCte(_) | Offer::SeparateSets(_) | Offer::MergeGroupings(_) => 0.6,
        // It saves grouping by long texts, which the costs underrate.
        Offer::GroupUnionInputs(_) => 1.05,
    }
}

fn choose(query: &Query, environment: &Environment) -> Vec<Offer> {
    // No rule of a plan that is thrown away counts as having fired.
    let context = &Context { rules: environment.context.rules.unfired(), ..environment.context.clone() };
    let environment = &Environment { context, feedback: &Feedback::default(), ..*environment };
    let rewrite = |offers: &mut Offers| rewritten_with(query.clone(), context, environment.options, offers);
    let cost = |rewritten: Result<Rewritten>| Some(placed(rewritten.ok()?, environment).ok()?.path.cost);

    let mut first = Offers::default();
    let plain = rewrite(&mut first);
    if first.made.is_empty() || environment.options.exaggeration % 2 == 1 {
        return first.made;
    }
    let mut taken = Vec::new();
    let Some(mut least) = cost(plain) else { return taken };
    for (earlier, offer) in first.made.into_iter().take(MAX_TRIALS).enumerate() {
        if least < COST_PER_TRIAL * (earlier + 1) as f64 {
            break;
        }
        let mut offers = Offers { made: Vec::new(), taken: [&taken[..], &[offer]].concat() };
        if let Some(cost) = cost(rewrite(&mut offers)).filter(|cost| *cost <= max_cost_share(offer) * least) {
            least = cost;
            taken = offers.taken;
        }
    }
    taken
}
