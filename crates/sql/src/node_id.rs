//! The identities of a syntax tree's nodes, by which the binder keeps notes about them.
//!
//! Invariant: no two nodes in a process have the same id. One binder sees the trees of many texts (the statement, its
//! views and the functions that it inlines), and a note about one must never be found for another.

use std::sync::atomic::{AtomicU64, Ordering};

use model::Position;

/// The key of a note about a node. It is never stored or sent, and its value decides nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct NodeId(u64);

/// The field in which a node holds its id, and where it was written.
pub(crate) struct Identity(NodeId, Position);

impl Identity {
    pub fn new() -> Self {
        Self::at(Position::default())
    }

    pub fn at(position: Position) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NodeId(NEXT.fetch_add(1, Ordering::Relaxed)), position)
    }

    pub fn position(&self) -> Position {
        self.1
    }

    pub fn id(&self) -> NodeId {
        self.0
    }
}

impl Default for Identity {
    fn default() -> Self {
        Self::new()
    }
}

/// A copy of a node gets a new id, since it may mean something else in its new place.
impl Clone for Identity {
    fn clone(&self) -> Self {
        Self::at(self.1)
    }
}

/// Trees that are written alike are equal, whatever their ids.
impl PartialEq for Identity {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use crate::ast::{Expr, ExprKind};
    use crate::syntax::parse_expr;

    #[test]
    fn copied_and_reparsed_trees_are_equal_but_share_no_id() {
        let first = parse_expr("f('1', '1')").unwrap();
        let trees = [first.clone(), parse_expr("f('1', '1')").unwrap(), first];
        let ids = |tree: &Expr| {
            let ExprKind::Call(call) = &tree.kind else { panic!("it is a call") };
            [tree.id(), call.id(), call.args[0].id(), call.args[1].id()]
        };
        assert!(trees.iter().all_equal());
        assert!(trees.iter().flat_map(ids).all_unique());
        assert!(trees[0] != parse_expr("f('1', '2')").unwrap());
    }
}
