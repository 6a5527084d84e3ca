//! A group of relations and functions, which is the unit in which they are registered.

use crate::{Function, Relation};

/// Some relations and functions whose formulas read a `State`.
pub struct Module<State: 'static> {
    pub relations: &'static [Relation<State>],
    pub functions: &'static [Function<State>],
}

pub(crate) fn relations<State: 'static>(
    modules: impl IntoIterator<Item = &'static Module<State>>,
) -> impl Iterator<Item = &'static Relation<State>> {
    modules.into_iter().flat_map(|module| module.relations)
}

pub(crate) fn functions<State: 'static>(
    modules: impl IntoIterator<Item = &'static Module<State>>,
) -> impl Iterator<Item = &'static Function<State>> {
    modules.into_iter().flat_map(|module| module.functions)
}
