//! Grouping and aggregation.

use std::sync::Arc;

use model::Result;
use plan::physical::Node;

use crate::operator::{Breaker, Setup, Transform};

pub fn partial(_node: &Node, _setup: &Setup) -> Result<Box<dyn Transform>> {
    todo!()
}

pub fn complete(_node: &Node, _setup: &Setup) -> Result<Arc<dyn Breaker>> {
    todo!()
}

pub fn minimum_memory(_node: &Node) -> usize {
    1 << 20
}
