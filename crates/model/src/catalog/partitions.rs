//! A table's partitions, and which of them a row belongs in.
//!
//! Every table is a list of partitions, each with a storage of its own. An ordinary table has no partition key and one
//! default partition, which takes every row.
//!
//! Invariant: the catalog holds only partitionings for which a [`PartitionIndex`] can be built, so a row belongs in at
//! most one partition.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use crate::{ColumnNumber, Result, SqlError, SqlState, StorageId, Value};

#[derive(Clone, Debug, PartialEq)]
pub struct Partitioning {
    /// Empty for an ordinary table.
    pub key: Vec<ColumnNumber>,
    pub partitions: Vec<Partition>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Partition {
    pub bounds: Bounds,
    pub storage: StorageId,
}

/// The keys that a partition takes. Its values are in the types of the key's columns.
#[derive(Clone, Debug, PartialEq)]
pub enum Bounds {
    /// Every key that no other partition takes.
    Default,
    /// From `from` up to but not including `to`, comparing column by column. A key with a NULL is in no range.
    Range { from: Vec<RangeBound>, to: Vec<RangeBound> },
    /// These values of a key of one column. NULL may be among them.
    List(Vec<Value>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum RangeBound {
    MinValue,
    Value(Value),
    MaxValue,
}

impl Partitioning {
    /// That of an ordinary table.
    pub fn single(storage: StorageId) -> Self {
        Self { key: Vec::new(), partitions: vec![Partition { bounds: Bounds::Default, storage }] }
    }

    /// In the order of the partitions.
    pub fn storages(&self) -> impl ExactSizeIterator<Item = StorageId> + Clone {
        self.partitions.iter().map(|partition| partition.storage)
    }

    /// The storage that takes every row, unless there is a partition key.
    pub fn only_storage(&self) -> Option<StorageId> {
        self.storages().next().filter(|_| self.key.is_empty())
    }
}

/// Finds the partition of a key by binary search. Partitions are named by their positions in the list.
pub struct PartitionIndex {
    /// Sorted and disjoint. A listed value is in `values` instead.
    ranges: Vec<IndexedRange>,
    /// Sorted, with NULL first.
    values: Vec<(Value, usize)>,
    default: Option<usize>,
}

struct IndexedRange {
    from: Vec<RangeBound>,
    to: Vec<RangeBound>,
    partition: usize,
}

impl PartitionIndex {
    /// Fails if the partitions overlap, or do not suit the key.
    pub fn new(partitioning: &Partitioning) -> Result<Self> {
        let Partitioning { key, partitions } = partitioning;
        let storages: BTreeSet<_> = partitioning.storages().collect();
        require(storages.len() == partitions.len(), "two partitions have the same storage")?;
        require(!key.is_empty() || partitions.len() == 1, "a table without a partition key must have one partition")?;

        let mut index = Self { ranges: Vec::new(), values: Vec::new(), default: None };
        for (partition, Partition { bounds, .. }) in partitions.iter().enumerate() {
            match bounds {
                Bounds::Default => {
                    require(index.default.replace(partition).is_none(), "a table can have only one default partition")?;
                }
                Bounds::Range { from, to } => {
                    let fits = |bound: &[RangeBound]| {
                        bound.len() == key.len() && !bound.contains(&RangeBound::Value(Value::Null))
                    };
                    require(fits(from) && fits(to), "a range bound needs a value for each column of the key")?;
                    require(compare_bounds(from, to).is_lt(), "a partition's range is empty")?;
                    index.ranges.push(IndexedRange { from: from.clone(), to: to.clone(), partition });
                }
                Bounds::List(values) => {
                    require(key.len() == 1 && !values.is_empty(), "a list needs some values and a key of one column")?;
                    index.values.extend(values.iter().map(|value| (value.clone(), partition)));
                }
            }
        }
        require(index.ranges.is_empty() || index.values.is_empty(), "a table cannot have both ranges and lists")?;

        index.ranges.sort_by(|a, b| compare_bounds(&a.from, &b.from));
        index.values.sort_by(|a, b| compare_values(&a.0, &b.0));
        let ranges_overlap = index.ranges.windows(2).any(|pair| compare_bounds(&pair[0].to, &pair[1].from).is_gt());
        let lists_overlap = index
            .values
            .windows(2)
            .any(|pair| pair[0].1 != pair[1].1 && compare_values(&pair[0].0, &pair[1].0).is_eq());
        require(!ranges_overlap && !lists_overlap, "two partitions overlap")?;
        Ok(index)
    }

    pub fn find(&self, key: &[Value]) -> Option<usize> {
        self.find_in_ranges(key).or_else(|| self.find_in_lists(key)).or(self.default)
    }

    fn find_in_ranges(&self, key: &[Value]) -> Option<usize> {
        if key.iter().any(Value::is_null) {
            return None;
        }
        let is_above_key = |bound: &[RangeBound]| {
            first_difference(bound.iter().zip(key).map(|(bound, value)| bound.compare_to(value))).is_gt()
        };
        let first_to_end_above = self.ranges.partition_point(|range| !is_above_key(&range.to));
        self.ranges.get(first_to_end_above).filter(|range| !is_above_key(&range.from)).map(|range| range.partition)
    }

    fn find_in_lists(&self, key: &[Value]) -> Option<usize> {
        let wanted = key.first()?;
        let position = self.values.binary_search_by(|(value, _)| compare_values(value, wanted)).ok()?;
        Some(self.values[position].1)
    }
}

impl RangeBound {
    fn compare_to(&self, value: &Value) -> Ordering {
        match self {
            RangeBound::MinValue => Ordering::Less,
            RangeBound::Value(own) => compare_values(own, value),
            RangeBound::MaxValue => Ordering::Greater,
        }
    }

    fn compare(&self, other: &RangeBound) -> Ordering {
        match other {
            RangeBound::Value(value) => self.compare_to(value),
            _ if self == other => Ordering::Equal,
            RangeBound::MinValue => Ordering::Greater,
            RangeBound::MaxValue => Ordering::Less,
        }
    }
}

fn compare_bounds(a: &[RangeBound], b: &[RangeBound]) -> Ordering {
    first_difference(a.iter().zip(b).map(|(a, b)| a.compare(b)))
}

/// SQL's order, with NULL first and equal to itself.
fn compare_values(a: &Value, b: &Value) -> Ordering {
    a.compare(b).unwrap_or_else(|| b.is_null().cmp(&a.is_null()))
}

fn first_difference(mut orders: impl Iterator<Item = Ordering>) -> Ordering {
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

pub(super) fn require(holds: bool, problem: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, problem)) }
}

#[cfg(test)]
mod tests {
    use super::RangeBound::{MaxValue, MinValue};
    use super::*;

    fn index(columns: u16, bounds: Vec<Bounds>) -> Result<PartitionIndex> {
        let partitions = (0..).zip(bounds).map(|(id, bounds)| Partition { bounds, storage: StorageId(id) });
        let key = (1..=columns).map(ColumnNumber).collect();
        PartitionIndex::new(&Partitioning { key, partitions: partitions.collect() })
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
