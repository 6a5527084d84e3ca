//! Finds a number's place among sorted ones, in a few steps if those are spread about evenly, and never in more than a
//! binary search takes.
//!
//! Their range is cut into equal buckets, and a table gives the first number of each. Only one bucket is then searched.

use std::hint::select_unpredictable;
use std::ops::Range;

const BUCKETS_PER_NUMBER: usize = 4;

pub struct Directory {
    /// Each number once, and then enough of `i64::MAX` that no search passes the end.
    distinct: Vec<i64>,
    /// The position of each one's first repeat among all the numbers, and then their count, twice.
    starts: Vec<u32>,
    least: i64,
    shift: u32,
    /// For each bucket, how many distinct numbers lie in earlier ones.
    buckets: Vec<u32>,
    /// So many halvings cover the fullest bucket.
    steps: u32,
}

impl Directory {
    pub fn new(numbers: &[i64]) -> Self {
        let is_new = |position: &usize| *position == 0 || numbers[position - 1] != numbers[*position];
        let mut starts: Vec<_> = (0..numbers.len()).filter(is_new).map(|position| position as u32).collect();
        let mut distinct: Vec<_> = starts.iter().map(|start| numbers[*start as usize]).collect();
        starts.extend([numbers.len() as u32; 2]);
        // The first or the last may stand for NULL, and be far from all the others.
        let inner = distinct.get(1..distinct.len().saturating_sub(1)).unwrap_or_default();
        let least = inner.first().copied().unwrap_or(0);
        let span = inner.last().map_or(0, |greatest| greatest.abs_diff(least));
        let count = (BUCKETS_PER_NUMBER * distinct.len()).max(2).next_power_of_two();
        let shift = (u64::BITS - span.leading_zeros()).saturating_sub(count.ilog2());
        let mut directory = Self { distinct: Vec::new(), starts, least, shift, buckets: vec![0; count], steps: 0 };
        for number in &distinct {
            let bucket = directory.bucket_of(*number);
            directory.buckets[bucket] += 1;
        }
        directory.steps = u32::BITS - directory.buckets.iter().max().map_or(0, |fullest| *fullest).leading_zeros();
        let mut before = 0;
        directory.buckets.iter_mut().for_each(|bucket| before += std::mem::replace(bucket, before));
        distinct.resize(distinct.len() + (1 << directory.steps), i64::MAX);
        Self { distinct, ..directory }
    }

    #[inline]
    fn bucket_of(&self, number: i64) -> usize {
        ((number.max(self.least).abs_diff(self.least) >> self.shift) as usize).min(self.buckets.len() - 1)
    }

    /// The positions of the numbers that equal this one. If there are none, it is empty, and starts at the first that is greater.
    #[inline]
    pub fn equal_range(&self, number: i64) -> Range<usize> {
        let mut less = self.buckets[self.bucket_of(number)] as usize;
        for step in (0..self.steps).rev().map(|bit| 1 << bit) {
            less = select_unpredictable(self.distinct[less + step - 1] < number, less + step, less);
        }
        self.starts[less] as usize..self.starts[less + usize::from(self.distinct[less] == number)] as usize
    }
}

#[cfg(test)]
#[test]
fn it_finds_what_a_binary_search_does() {
    for case in 0..2000u64 {
        let draw = |number: u64| model::xxh3::hash(&number.to_le_bytes(), case);
        let drawn = (0..case % 200).map(|number| draw(number) as i64 >> (case % 61 + number % 3));
        let extremes =
            [i64::MIN, i64::MIN, i64::MAX, i64::MAX].into_iter().zip(1000..).filter(|it| draw(it.1) % 2 == 0);
        let mut numbers: Vec<_> = drawn.chain(extremes.map(|(number, _)| number)).collect();
        numbers.sort_unstable();
        let directory = Directory::new(&numbers);
        let nearby = numbers.iter().flat_map(|number| [-1, 0, 1].map(|step| number.wrapping_add(step)));
        for sought in nearby.chain([i64::MIN, 0, i64::MAX]) {
            let expected = numbers.partition_point(|it| *it < sought)..numbers.partition_point(|it| *it <= sought);
            assert_eq!(directory.equal_range(sought), expected, "{sought} among {numbers:?}");
        }
    }
}
