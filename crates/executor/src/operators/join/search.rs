//! Many binary searches at once.
//!
//! Each step of one search waits for the memory that the last step chose. Those of different searches do not depend on each
//! other, so taking a step of each in turn lets their cache misses overlap.

use std::ops::Range;

use crate::rowset::CACHED_ROWS;

/// For each span of `numbers`, the place at which those that are before the sought one end. They must come first.
/// `is_before` takes the number of the span too.
pub fn partition_points<T: Copy>(
    numbers: &[T],
    spans: impl Iterator<Item = Range<usize>>,
    is_before: impl Fn(usize, T) -> bool,
) -> Vec<usize> {
    let mut searches: Vec<(usize, usize)> = spans.map(|span| (span.start, span.len())).collect();
    for (searches, first) in searches.chunks_mut(CACHED_ROWS).zip((0..).step_by(CACHED_ROWS)) {
        let mut longest = searches.iter().map(|(_, length)| *length).max().unwrap_or(0);
        while longest > 0 {
            for ((start, length), search) in searches.iter_mut().zip(first..).filter(|((_, length), _)| *length > 0) {
                let half = *length / 2;
                let is_passed = is_before(search, numbers[*start + half]);
                *start += std::hint::select_unpredictable(is_passed, *length - half, 0);
                *length = half;
            }
            longest /= 2;
        }
    }
    searches.into_iter().map(|(start, _)| start).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_of_every_length_find_together_what_each_would_alone() {
        let numbers: Vec<usize> = (0..40).map(|n| n * n / 50).collect();
        let spans = (0..=40).flat_map(|end| (0..=end).map(move |start| start..end));
        let searches: Vec<_> = spans.flat_map(|span| (0..32).map(move |sought| (span.clone(), sought))).collect();
        let spans = searches.iter().map(|(span, _)| span.clone());
        let found = partition_points(&numbers, spans, |search, number| number < searches[search].1);
        let alone = |(span, sought): &(Range<usize>, usize)| {
            span.start + numbers[span.clone()].partition_point(|number| number < sought)
        };
        assert_eq!(found, Vec::from_iter(searches.iter().map(alone)));
    }
}
