//! Removes the barriers that have done their work, so that a policy is planned as the same WHERE would be.
//!
//! An expression is *leakproof* if it can neither fail nor have an effect, so that evaluating it tells nothing of a row.
//! [Pushdown](super::pushdown) takes only those beneath a barrier. Afterwards a barrier is needless in two places:
//!
//! - Over a scan that tests all the conditions itself. No other row leaves the scan, and one of its conditions that can
//!   fail sees only the rows that have passed those before it.
//! - Beneath conditions and aggregates that are all leakproof, if its outputs are too, since only the search for a join
//!   order could evaluate anything sooner, and it moves nothing else that can fail.
//!
//! Any other stays, and its input is planned as one relation. Run-time filters still reach the scans in it.

use expr::{Expr, Hazard};
use model::{Rule, Rules};
use plan::logical::Logical;

use crate::scalar::{ColumnSet, ids};

/// The outputs of a plan that stand for no expression which is not leakproof.
pub fn leakproof_outputs(node: &Logical) -> ColumnSet {
    let of_inputs: ColumnSet = node.inputs().into_iter().flat_map(leakproof_outputs).collect();
    match node {
        Logical::Project { exprs, .. } => {
            let safe = exprs.iter().filter(|(_, expr)| expr.is_leakproof() && expr.columns().is_subset(&of_inputs));
            safe.map(|(column, _)| column.id).collect()
        }
        Logical::UnionAll { columns, inputs } => {
            let is_safe = |position: &usize| inputs.iter().all(|(_, own)| of_inputs.contains(&own[*position].id));
            (0..columns.len()).filter(is_safe).map(|position| columns[position].id).collect()
        }
        Logical::CteScan { .. } => ColumnSet::new(),
        _ => &of_inputs | &ids(&node.new_columns()),
    }
}

/// What the nodes above may evaluate for the rows of any join beneath them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Above {
    Nothing,
    Leakproof,
    Anything,
}

pub fn remove(root: &mut Logical, rules: &Rules) {
    remove_beneath(Above::Nothing, root, rules);
}

fn remove_beneath(above: Above, node: &mut Logical, rules: &Rules) {
    let all_are_leakproof = || !node.node_risks(&[Hazard::Leak]);
    let own = match node {
        // A grouping may begin beneath a join, and takes the projections that it reads along.
        Logical::Aggregate { .. } if all_are_leakproof() => Above::Leakproof,
        // A projection is evaluated early only as part of a condition or a grouping.
        Logical::Project { .. } if above == Above::Nothing => Above::Nothing,
        _ if node.inputs().is_empty() => return,
        Logical::Filter { .. } | Logical::Join { .. } if all_are_leakproof() => above.max(Above::Leakproof),
        _ if all_are_leakproof() => above,
        _ => Above::Anything,
    };
    let must_follow_scan = matches!(node, Logical::Filter { predicate, .. } if !suits_scan(predicate));
    for input in node.inputs_mut() {
        remove_beneath(own, input, rules);
        if let Logical::Barrier { input: guarded } = input
            && (is_harmless(own, guarded) || is_one_scan(guarded) && !must_follow_scan)
            && rules.try_fire(Rule::BarrierRemoval)
        {
            *input = guarded.take();
        }
    }
    if let Logical::Filter { input, predicate: later } = node
        && !must_follow_scan
        && is_one_scan(input)
        && let Logical::Filter { input: scan, predicate: earlier } = &mut **input
    {
        let conjuncts = [earlier.clone().into_conjuncts(), later.clone().into_conjuncts()].concat();
        *node = scan.take().filter(Expr::all(conjuncts));
    }
}

fn is_harmless(above: Above, guarded: &Logical) -> bool {
    match above {
        Above::Nothing => true,
        // The search puts a projection's expressions into the conditions that read them.
        Above::Leakproof => ids(&guarded.outputs()).is_subset(&leakproof_outputs(guarded)),
        Above::Anything => false,
    }
}

fn suits_scan(predicate: &Expr) -> bool {
    !predicate.is_volatile() && !predicate.needs_coordinator()
}

fn is_one_scan(node: &Logical) -> bool {
    match node {
        Logical::Filter { input, predicate } => matches!(**input, Logical::Scan(_)) && suits_scan(predicate),
        other => matches!(other, Logical::Scan(_)),
    }
}
