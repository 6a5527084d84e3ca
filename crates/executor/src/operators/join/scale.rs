//! Gives numbers to strings of bytes, in their order, so that a [band](super::band) can search them as it does integers.

use std::ops::Range;

use arrow::array::{Array, BinaryArray};

/// A search reads so many heads, or two cache lines, at each level.
const FAN_OUT: usize = 16;

/// The distinct values of a build side, in order.
pub struct Scale {
    values: BinaryArray,
    /// How many bytes they all begin with.
    shared: usize,
    /// The next eight bytes of each, which settle most comparisons.
    heads: Heads,
}

/// Ascending numbers as a search tree. The first level has them all, and each other has the last of each node of the one before.
struct Heads(Vec<Vec<[u64; FAN_OUT]>>);

impl Heads {
    fn of(mut numbers: Vec<u64>) -> Self {
        let mut levels = Vec::new();
        loop {
            // The last node ends in a number that none is above, so no search passes it.
            numbers.resize((numbers.len() + 1).next_multiple_of(FAN_OUT), u64::MAX);
            let nodes = numbers.as_chunks().0.to_vec();
            numbers = nodes.iter().map(|node: &[u64; FAN_OUT]| node[FAN_OUT - 1]).collect();
            levels.push(nodes);
            if numbers.len() == 1 {
                return Self(levels);
            }
        }
    }

    fn count_below(&self, sought: u64) -> usize {
        let below = |node: &[u64; FAN_OUT]| node.partition_point(|number| *number < sought);
        self.0.iter().rev().fold(0, |node, level| node * FAN_OUT + below(&level[node]))
    }

    /// The places of those among the first `count` that are equal to `sought`.
    fn equal_range(&self, sought: u64, count: usize) -> Range<usize> {
        let start = self.count_below(sought);
        // Few are equal, as a rule.
        let near = self.0[0].as_flattened()[start..count].iter().take(3).position(|number| *number > sought);
        let far_end = || sought.checked_add(1).map_or(count, |next| self.count_below(next));
        start..near.map_or_else(far_end, |equal| start + equal)
    }
}

impl Scale {
    /// Returns the [rank](Self::rank) of each of the values too.
    pub fn of(values: &[&[u8]]) -> (Scale, Vec<i64>) {
        let first = values.first().copied().unwrap_or_default();
        let in_common = |shared, value: &&[u8]| first[..shared].iter().zip(*value).take_while(|(a, b)| a == b).count();
        let shared = values.iter().fold(first.len(), in_common);
        let mut sorted: Vec<(u64, usize)> = values.iter().map(|value| head(&value[shared..])).zip(0..).collect();
        sorted.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| values[a.1].cmp(values[b.1])));
        let mut ranks = vec![0; values.len()];
        let mut distinct = Vec::new();
        let mut heads = Vec::new();
        for (head, row) in sorted {
            if heads.last() != Some(&head) || distinct.last() != Some(&values[row]) {
                distinct.push(values[row]);
                heads.push(head);
            }
            ranks[row] = 2 * heads.len() as i64 - 1;
        }
        (Scale { values: BinaryArray::from_iter_values(distinct), shared, heads: Heads::of(heads) }, ranks)
    }

    /// Odd for a value that is on the scale, and even for one that falls between two.
    pub fn rank(&self, value: &[u8]) -> i64 {
        let mut range = 0..self.values.len();
        if !range.is_empty()
            && let Some(rest) = value.strip_prefix(&self.values.value(0)[..self.shared])
        {
            range = self.heads.equal_range(head(rest), range.end);
        }
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            match self.values.value(middle).cmp(value) {
                std::cmp::Ordering::Less => range.start = middle + 1,
                std::cmp::Ordering::Equal => return 2 * middle as i64 + 1,
                std::cmp::Ordering::Greater => range.end = middle,
            }
        }
        2 * range.start as i64
    }

    pub fn bytes(&self) -> usize {
        self.values.get_buffer_memory_size() + self.heads.0.iter().map(|level| size_of_val(&level[..])).sum::<usize>()
    }
}

fn head(bytes: &[u8]) -> u64 {
    let mut head = [0; 8];
    head.iter_mut().zip(bytes).for_each(|(to, from)| *to = *from);
    u64::from_be_bytes(head)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tree_of_any_size_finds_what_a_binary_search_does() {
        for count in [0, 1, 15, 16, 17, 239, 240, 255, 256, 257, 4100] {
            for greatest in [0, 2, 5] {
                let mut numbers: Vec<u64> = (0..count).map(|n| n * n / 1000).collect();
                numbers.extend(std::iter::repeat_n(u64::MAX, greatest));
                let heads = Heads::of(numbers.clone());
                for sought in numbers.iter().flat_map(|n| [*n, n.wrapping_add(1)]).chain([0, u64::MAX - 1, u64::MAX]) {
                    let expected = numbers.partition_point(|n| *n < sought)..numbers.partition_point(|n| *n <= sought);
                    assert_eq!(heads.equal_range(sought, numbers.len()), expected, "{sought} among {count}");
                }
            }
        }
    }

    #[test]
    fn ranks_compare_as_the_values_do() {
        let built: [&[u8]; 7] = [b"ab", b"ab\0", b"ab123456789", b"ab12345678", b"ab123456780", b"abz", b"ab"];
        let sought: [&[u8]; 6] = [b"", b"a", b"ab1", b"ab123456785", b"abzz", b"b"];
        let (scale, ranks) = Scale::of(&built);
        for value in built.iter().chain(&sought) {
            for (other, rank) in built.iter().zip(&ranks) {
                assert_eq!(scale.rank(value).cmp(rank), value.cmp(other), "{value:?} against {other:?}");
            }
        }
    }
}
