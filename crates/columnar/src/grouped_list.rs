//! A list that shares groups of its items with other lists, so that a version which differs little costs little to make.

use std::ops::Index;
use std::sync::Arc;

/// A list that is collected has groups of so many items.
pub const GROUP_LENGTH: usize = 64;

/// Some neighbours. `N` is what has been worked out about them, for all the lists that share them.
pub struct Group<T, N = ()> {
    pub items: Box<[T]>,
    pub(crate) notes: N,
}

impl<T, N: Default> Group<T, N> {
    pub fn new(items: Vec<T>) -> Arc<Self> {
        Arc::new(Group { items: items.into(), notes: N::default() })
    }
}

/// With the position of its first item.
type PlacedGroup<T, N> = (usize, Arc<Group<T, N>>);

/// It is cheap to clone. No group is empty.
pub struct GroupedList<T, N = ()>(Arc<[PlacedGroup<T, N>]>);

impl<T, N> GroupedList<T, N> {
    pub fn of_groups(groups: impl IntoIterator<Item = Arc<Group<T, N>>>) -> Self {
        let mut end = 0;
        let place = |group: Arc<Group<T, N>>| {
            let start = end;
            end += group.items.len();
            (start, group)
        };
        Self(groups.into_iter().filter(|group| !group.items.is_empty()).map(place).collect())
    }

    /// One list after another.
    pub fn concat(lists: &[Self]) -> Self {
        Self::of_groups(lists.iter().flat_map(|list| list.groups().map(|(_, group)| group.clone())))
    }

    /// Each with the position of its first item.
    pub fn groups(&self) -> impl Iterator<Item = (usize, &Arc<Group<T, N>>)> {
        self.0.iter().map(|(start, group)| (*start, group))
    }

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |(start, group)| start + group.items.len())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, position: usize) -> Option<&T> {
        let (start, group) = &self.0[self.0.partition_point(|(start, _)| *start <= position).checked_sub(1)?];
        group.items.get(position - start)
    }

    pub fn first(&self) -> Option<&T> {
        self.get(0)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.0.iter().flat_map(|(_, group)| &group.items)
    }
}

impl<T, N> Index<usize> for GroupedList<T, N> {
    type Output = T;

    fn index(&self, position: usize) -> &T {
        self.get(position).expect("a position is within its list")
    }
}

impl<T, N> Clone for GroupedList<T, N> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T, N> Default for GroupedList<T, N> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T, N: Default> FromIterator<T> for GroupedList<T, N> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut items = items.into_iter().fuse();
        let groups = std::iter::repeat_with(|| Vec::from_iter(items.by_ref().take(GROUP_LENGTH)));
        Self::of_groups(groups.take_while(|items| !items.is_empty()).map(Group::new))
    }
}

impl<T, N: Default> From<Vec<T>> for GroupedList<T, N> {
    fn from(items: Vec<T>) -> Self {
        items.into_iter().collect()
    }
}

impl<T, N: Default, const LENGTH: usize> From<[T; LENGTH]> for GroupedList<T, N> {
    fn from(items: [T; LENGTH]) -> Self {
        items.into_iter().collect()
    }
}

impl<T: Clone, N: Default> From<&[T]> for GroupedList<T, N> {
    fn from(items: &[T]) -> Self {
        items.iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_run_on_across_groups_of_any_lengths() {
        let parts = [0..0, 0..1, 1..150, 150..150, 150..214].map(GroupedList::<usize>::from_iter);
        let list = GroupedList::concat(&parts);
        assert!(list.iter().copied().eq(0..214) && (0..214).all(|position| list[position] == position));
        assert_eq!((list.len(), list.get(214), parts[0].first()), (214, None, None));
    }
}
