//! Sets of the relations of a join graph.

/// Some of a graph's relations, one bit for each.
pub(super) type Set = u64;

pub(super) fn members(mut set: Set) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let member = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        member
    })
}

pub(super) fn is_within(part: Set, whole: Set) -> bool {
    part & !whole == 0
}
