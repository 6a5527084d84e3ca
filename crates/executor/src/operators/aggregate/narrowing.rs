//! Finds the values at some ranks of a few groups, in a few passes and a fixed amount of memory, without sorting.
//!
//! A *search* is a span of one group's values that is known to hold some wanted ranks. A pass counts each span's
//! values into a histogram, and the bins that hold wanted ranks are the next pass's spans. Once few values are left
//! in the spans, a pass collects them instead. A span shrinks at least sixteenfold, whatever the values are.

/// The counters of all histograms together, and the most values that are collected.
const WORDS: usize = 32 << 10;
const MIN_BINS: usize = 16;

/// A rank in a group, from 0, and where its value goes among the answers.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub rank: usize,
    pub answer: usize,
}

struct Search {
    least: i64,
    /// The greatest value less the least.
    span: u64,
    values: usize,
    /// Ranks here count from `least`.
    wanted: Vec<Wanted>,
    /// A bin is `1 << shift` wide.
    shift: u32,
    counts: Vec<usize>,
    collected: Vec<i64>,
}

pub struct Narrowing {
    /// The unfinished searches, indexed by group.
    searches: Vec<Vec<Search>>,
    is_collecting: bool,
    answers: Vec<i64>,
}

impl Search {
    fn new(least: i64, span: u64, values: usize, wanted: Vec<Wanted>) -> Self {
        Self { least, span, values, wanted, shift: 0, counts: Vec::new(), collected: Vec::new() }
    }

    fn narrow(self) -> Vec<Search> {
        let mut narrower = Vec::new();
        let mut before = 0;
        for (bin, &values) in self.counts.iter().enumerate().filter(|&(_, &values)| values > 0) {
            let here = self.wanted.iter().filter(|wanted| (before..before + values).contains(&wanted.rank));
            let wanted: Vec<_> = here.map(|&wanted| Wanted { rank: wanted.rank - before, ..wanted }).collect();
            if !wanted.is_empty() {
                let start = (bin as u64) << self.shift;
                let span = (self.span - start).min((1 << self.shift) - 1);
                narrower.push(Search::new(self.least.wrapping_add_unsigned(start), span, values, wanted));
            }
            before += values;
        }
        narrower
    }
}

impl Narrowing {
    /// Every value is within `bounds`. For each group, there is how many values it has, and what is wanted of it.
    pub fn new(bounds: (i64, i64), groups: Vec<(usize, Vec<Wanted>)>, answers: usize) -> Self {
        let search = |(values, wanted): (usize, Vec<Wanted>)| match wanted.is_empty() {
            true => Vec::new(),
            false => vec![Search::new(bounds.0, bounds.1.abs_diff(bounds.0), values, wanted)],
        };
        Self { searches: groups.into_iter().map(search).collect(), is_collecting: false, answers: vec![0; answers] }
    }

    /// The most that it holds while it looks for so many answers.
    pub fn max_bytes(answers: usize) -> usize {
        8 * WORDS + answers * (8 * MIN_BINS + 2 * size_of::<Search>())
    }

    /// Ends a pass, if there has been one. Returns whether every value must be [added](Self::add) once more.
    pub fn needs_pass(&mut self) -> bool {
        for searches in &mut self.searches {
            for mut search in std::mem::take(searches) {
                if self.is_collecting {
                    for &Wanted { rank, answer } in &search.wanted {
                        self.answers[answer] = *search.collected.select_nth_unstable(rank).1;
                    }
                } else if search.counts.is_empty() {
                    searches.push(search);
                } else {
                    searches.extend(search.narrow());
                }
            }
            for found in searches.extract_if(.., |search| search.span == 0) {
                found.wanted.iter().for_each(|wanted| self.answers[wanted.answer] = found.least);
            }
        }
        let searches = self.searches.iter().flatten().count();
        self.is_collecting = self.searches.iter().flatten().map(|search| search.values).sum::<usize>() <= WORDS;
        let bin_bits = (WORDS / searches.max(1)).max(MIN_BINS).ilog2();
        for search in self.searches.iter_mut().flatten() {
            if self.is_collecting {
                search.collected.reserve_exact(search.values);
            } else {
                search.shift = (search.span.ilog2() + 1).saturating_sub(bin_bits);
                search.counts = vec![0; (search.span >> search.shift) as usize + 1];
            }
        }
        searches > 0
    }

    #[inline]
    pub fn add(&mut self, group: usize, value: i64) {
        for search in &mut self.searches[group] {
            let distance = value.wrapping_sub(search.least) as u64;
            if distance <= search.span {
                if self.is_collecting {
                    search.collected.push(value);
                } else {
                    search.counts[(distance >> search.shift) as usize] += 1;
                }
            }
        }
    }

    pub fn answers(&self) -> &[i64] {
        &self.answers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_are_found_among_values_that_crowd_together_and_reach_the_ends_of_their_type() {
        let crowded = (0..200_000).map(|n| if n % 2 == 0 { 7 } else { n * 7919 % 100_003 });
        let mut values: Vec<i64> = crowded.chain([i64::MIN, i64::MAX]).collect();
        let ranks = [0, 1, 50_000, 150_000, 150_001, 200_000, 200_001];
        let wanted = ranks.iter().zip(0..).map(|(&rank, answer)| Wanted { rank, answer }).collect();
        let mut narrowing = Narrowing::new((i64::MIN, i64::MAX), vec![(values.len(), wanted)], ranks.len());
        while narrowing.needs_pass() {
            values.iter().for_each(|&value| narrowing.add(0, value));
        }
        values.sort_unstable();
        assert_eq!(narrowing.answers(), ranks.map(|rank| values[rank]));
    }
}
