//! The window operator.

use std::sync::Arc;

use model::Result;
use plan::physical::Node;

use crate::operator::{Breaker, Setup};

pub fn window(_node: &Node, _setup: &Setup) -> Result<Arc<dyn Breaker>> {
    todo!()
}

pub fn minimum_memory(_node: &Node) -> usize {
    1 << 20
}
