//! Finds the partition of a key, by a binary search at each level.

use std::collections::{BTreeSet, HashMap};

use super::bounds::{compare_values, is_above};
use super::{Bounds, Partitioning, RangeBound};
use crate::{ColumnNumber, Result, SqlError, SqlState, Value};

pub struct PartitionIndex {
    /// The table's own, and then one for each branch.
    levels: Vec<Level>,
}

/// The children of the table, or of one branch.
#[derive(Default)]
struct Level {
    /// Positions in [`Partitioning::key_columns`].
    key: Vec<usize>,
    /// Sorted and disjoint. A listed value is in `values` instead.
    ranges: Vec<IndexedRange>,
    /// Sorted, with NULL first.
    values: Vec<(Value, Child)>,
    default: Option<Child>,
}

#[derive(Clone, Copy, PartialEq)]
enum Child {
    Level(usize),
    Partition(usize),
}

struct IndexedRange {
    from: Vec<RangeBound>,
    to: Vec<RangeBound>,
    child: Child,
}

impl PartitionIndex {
    /// Fails if the partitions overlap, or do not suit their keys.
    pub fn new(partitioning: &Partitioning) -> Result<Self> {
        let Partitioning { key, partitions, branches, .. } = partitioning;
        let storages: BTreeSet<_> = partitioning.storages().collect();
        require(storages.len() == partitions.len(), "two partitions have the same storage")?;
        require(!key.is_empty() || partitions.len() == 1, "a table without a partition key must have one partition")?;

        let columns = partitioning.key_columns();
        let position = |column: &ColumnNumber| columns.iter().position(|other| other == column);
        let level = |key: &[ColumnNumber]| Level { key: key.iter().filter_map(position).collect(), ..Level::default() };
        let mut levels = vec![level(key)];
        let mut level_of = HashMap::from([(None, 0)]);
        let children = (1..=branches.len()).map(Child::Level).chain((0..partitions.len()).map(Child::Partition));
        for (member, child) in partitioning.members().zip(children) {
            require(level_of.contains_key(&member.parent), "a partition's parent is gone")?;
            levels[level_of[&member.parent]].add(member.bounds, child)?;
            if let Child::Level(number) = child {
                level_of.insert(member.id, number);
                levels.push(level(&branches[number - 1].key));
            }
        }
        levels.iter_mut().try_for_each(Level::sort)?;
        Ok(Self { levels })
    }

    /// Takes the values of [`Partitioning::key_columns`], and returns a position in the list of partitions.
    pub fn find(&self, values: &[Value]) -> Option<usize> {
        let mut level = &self.levels[0];
        loop {
            match level.find_in_ranges(values).or_else(|| level.find_in_lists(values)).or(level.default)? {
                Child::Level(number) => level = &self.levels[number],
                Child::Partition(position) => return Some(position),
            }
        }
    }
}

impl Level {
    fn add(&mut self, bounds: &Bounds, child: Child) -> Result<()> {
        match bounds {
            Bounds::Default => {
                require(self.default.replace(child).is_none(), "a table can have only one default partition")?;
            }
            Bounds::Range { from, to } => {
                let fits = |bound: &[RangeBound]| {
                    bound.len() == self.key.len() && !bound.contains(&RangeBound::Value(Value::Null))
                };
                require(fits(from) && fits(to), "a range bound needs a value for each column of the key")?;
                require(RangeBound::compare_all(from, to).is_lt(), "a partition's range is empty")?;
                self.ranges.push(IndexedRange { from: from.clone(), to: to.clone(), child });
            }
            Bounds::List(values) => {
                require(self.key.len() == 1 && !values.is_empty(), "a list needs some values and a key of one column")?;
                self.values.extend(values.iter().map(|value| (value.clone(), child)));
            }
        }
        Ok(())
    }

    fn sort(&mut self) -> Result<()> {
        require(self.ranges.is_empty() || self.values.is_empty(), "a table cannot have both ranges and lists")?;
        self.ranges.sort_by(|a, b| RangeBound::compare_all(&a.from, &b.from));
        self.values.sort_by(|a, b| compare_values(&a.0, &b.0));
        let ranges_overlap =
            self.ranges.windows(2).any(|pair| RangeBound::compare_all(&pair[0].to, &pair[1].from).is_gt());
        let lists_overlap =
            self.values.windows(2).any(|pair| pair[0].1 != pair[1].1 && compare_values(&pair[0].0, &pair[1].0).is_eq());
        require(!ranges_overlap && !lists_overlap, "two partitions overlap")
    }

    fn find_in_ranges(&self, values: &[Value]) -> Option<Child> {
        let key = || self.key.iter().map(|&position| &values[position]);
        if key().any(Value::is_null) {
            return None;
        }
        let first_to_end_above = self.ranges.partition_point(|range| !is_above(&range.to, key()));
        self.ranges.get(first_to_end_above).filter(|range| !is_above(&range.from, key())).map(|range| range.child)
    }

    fn find_in_lists(&self, values: &[Value]) -> Option<Child> {
        let wanted = &values[*self.key.first()?];
        let position = self.values.binary_search_by(|(value, _)| compare_values(value, wanted)).ok()?;
        Some(self.values[position].1)
    }
}

pub(crate) fn require(holds: bool, problem: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, problem)) }
}

#[cfg(test)]
mod tests {
    use super::RangeBound::{MaxValue, MinValue};
    use super::*;
    use crate::StorageId;
    use crate::catalog::Partition;

    fn index(columns: u16, bounds: Vec<Bounds>) -> Result<PartitionIndex> {
        let partitions = (0..).zip(bounds).map(|(id, bounds)| Partition::unnamed(bounds, StorageId(id)));
        let key = (1..=columns).map(ColumnNumber).collect();
        PartitionIndex::new(&Partitioning { key, partitions: partitions.collect(), ..Partitioning::default() })
    }

    fn at(value: i128) -> RangeBound {
        RangeBound::Value(Value::Int(value))
    }

    fn range(from: RangeBound, to: RangeBound) -> Bounds {
        Bounds::Range { from: vec![from], to: vec![to] }
    }

    #[test]
    fn a_range_includes_its_start_and_neither_its_end_nor_null() {
        let index = index(1, vec![range(at(20), MaxValue), range(MinValue, at(0)), range(at(0), at(10))]).unwrap();
        let found = [-1, 0, 9, 10, 19, 20].map(|key| index.find(&[Value::Int(key)]));
        assert_eq!(found, [Some(1), Some(2), Some(2), None, None, Some(0)]);
        assert_eq!(index.find(&[Value::Null]), None);
    }

    #[test]
    fn a_key_of_two_columns_is_compared_column_by_column() {
        let bounds = Bounds::Range { from: vec![at(1), at(5)], to: vec![at(3), MinValue] };
        let index = index(2, vec![bounds, Bounds::Default]).unwrap();
        let found = [[1, 4], [1, 5], [2, -9], [3, -9]].map(|key| index.find(&key.map(Value::Int)));
        assert_eq!(found, [1, 0, 0, 1].map(Some));
    }

    #[test]
    fn a_list_may_take_null_and_the_default_takes_the_rest() {
        let lists = [vec![Value::Int(7), Value::Null], vec![Value::Int(3)]].map(Bounds::List);
        let index = index(1, [Bounds::Default].into_iter().chain(lists).collect()).unwrap();
        let found = [Value::Null, Value::Int(3), Value::Int(5), Value::Int(7)].map(|key| index.find(&[key]));
        assert_eq!(found, [1, 2, 0, 1].map(Some));
    }

    #[test]
    fn partitions_that_overlap_or_do_not_suit_the_key_are_refused() {
        let list = || Bounds::List(vec![Value::Int(1)]);
        for (columns, bounds) in [
            (1, vec![range(at(0), at(10)), range(at(9), at(20))]),
            (1, vec![range(at(5), at(5))]),
            (1, vec![list(), list()]),
            (1, vec![list(), range(at(5), at(6))]),
            (1, vec![Bounds::Default, Bounds::Default]),
            (2, vec![range(at(0), at(1))]),
            (0, vec![list()]),
            (0, vec![]),
        ] {
            assert!(index(columns, bounds.clone()).is_err(), "{bounds:?}");
        }
    }
}
