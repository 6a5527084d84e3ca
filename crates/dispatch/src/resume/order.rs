//! Finds the keys by which a plan's result is sorted, even if the client does not get them.

use expr::Column;
use plan::RowOrder;
use plan::logical::Logical;
use plan::physical::{Motion, Node, Operator, Routing};

/// Makes `root` output its sort keys, after its other columns if they are not among them. Returns the keys' positions.
///
/// It returns `None` if `query` promises an order whose keys were not found.
pub(crate) fn expose_sort_keys(query: &Logical, root: &mut Node) -> Option<Vec<usize>> {
    let keys = expose(root)?;
    if keys.is_empty() && is_ordered(query) {
        return None;
    }
    keys.iter().map(|key| root.columns.iter().position(|column| column == key)).collect()
}

fn expose(node: &mut Node) -> Option<Vec<Column>> {
    let keys = match &node.operator {
        Operator::Sort { keys, .. } | Operator::Motion(Motion { routing: Routing::Gather { merge: keys }, .. }) => {
            keys.iter().map(|key| key.expr.as_column()).collect::<Option<_>>()?
        }
        Operator::With { .. } => expose(&mut node.inputs[1])?,
        operator if operator.properties().keeps_order => expose(&mut node.inputs[0])?,
        _ => Vec::new(),
    };
    for key in &keys {
        if !node.columns.contains(key) {
            node.columns.push(*key);
        }
    }
    Some(keys)
}

fn is_ordered(query: &Logical) -> bool {
    let has_order = |plan: &Logical| plan.row_order() != RowOrder::Unspecified;
    // A recursion gives the rows of its first part first, in their order, but has no keys for that.
    let mut has_ordered_seed = false;
    query.visit(&mut |node| has_ordered_seed |= matches!(node, Logical::Recursive { seed, .. } if has_order(&seed.0)));
    has_ordered_seed || has_order(query)
}
