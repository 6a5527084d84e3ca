//! Gives numbers to strings of bytes, in their order, so that a [band](super::band) can search them as it does integers.

use std::ops::Range;

use arrow::array::{Array, BinaryArray};

use super::search::partition_points;

/// The distinct values of a build side, in order.
pub struct Scale {
    values: BinaryArray,
    /// How many bytes they all begin with.
    shared: usize,
    /// The next eight bytes of each, which settle most comparisons.
    heads: Vec<u64>,
}

impl Scale {
    /// Returns the [rank](Self::ranks) of each of the values too.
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
        (Scale { values: BinaryArray::from_iter_values(distinct), shared, heads }, ranks)
    }

    /// Odd for a value that is on the scale, and even for one that falls between two.
    pub fn ranks(&self, values: &[&[u8]]) -> Vec<i64> {
        let count = self.heads.len();
        let shared = if count == 0 { &[] } else { &self.values.value(0)[..self.shared] };
        let head_of = |value: &&[u8]| value.strip_prefix(shared).map(head);
        let heads: Vec<Option<u64>> = values.iter().map(head_of).collect();
        let whole = values.iter().map(|_| 0..count);
        let starts = partition_points(&self.heads, whole, |row, other| other < heads[row].unwrap_or(0));
        let with_same_head = |own: u64, start: usize| {
            // They are few, as a rule.
            let few = self.heads[start..].iter().take(3).position(|head| *head > own);
            start..few.map_or_else(|| self.heads.partition_point(|head| *head <= own), |few| start + few)
        };
        let candidates = heads.into_iter().zip(starts).map(|(own, start)| own.map(|own| with_same_head(own, start)));
        values.iter().zip(candidates).map(|(value, range)| self.rank_within(value, range.unwrap_or(0..count))).collect()
    }

    fn rank_within(&self, value: &[u8], mut range: Range<usize>) -> i64 {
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
        self.values.get_buffer_memory_size() + size_of_val(self.heads.as_slice())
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
    fn ranks_compare_as_the_values_do() {
        let built: [&[u8]; 7] = [b"ab", b"ab\0", b"ab123456789", b"ab12345678", b"ab123456780", b"abz", b"ab"];
        let sought: [&[u8]; 6] = [b"", b"a", b"ab1", b"ab123456785", b"abzz", b"b"];
        let (scale, ranks) = Scale::of(&built);
        let all = [&built[..], &sought].concat();
        for (value, found) in all.iter().zip(scale.ranks(&all)) {
            for (other, rank) in built.iter().zip(&ranks) {
                assert_eq!(found.cmp(rank), value.cmp(other), "{value:?} against {other:?}");
            }
        }
    }
}
