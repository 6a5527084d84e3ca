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
    if keys.is_empty() && matches!(query.row_order(), RowOrder::Positional | RowOrder::Written) {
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
