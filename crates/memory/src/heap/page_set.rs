//! A set of pages in which the first run of a given length is found in logarithmic time.
//!
//! It is a bitmap under a binary tree, as in Go's page allocator. Each node knows the run at either end of its pages, and
//! the longest within them. The tree catches up with the bitmap only when it is searched.

use std::ops::Range;

const WORD_PAGES: usize = u64::BITS as usize;

#[derive(Clone, Copy, Default, PartialEq)]
struct Summary {
    first_run: u32,
    longest_run: u32,
    last_run: u32,
}

impl Summary {
    fn of(word: u64) -> Self {
        let mut longest_run = 0;
        let mut rest = word;
        while rest != 0 {
            rest >>= rest.trailing_zeros();
            longest_run = longest_run.max(rest.trailing_ones());
            rest = rest.unbounded_shr(rest.trailing_ones());
        }
        Self { first_run: word.trailing_ones(), longest_run, last_run: word.leading_ones() }
    }

    /// Each of the two has so many `pages`.
    fn of_halves(low: Self, high: Self, pages: u32) -> Self {
        Self {
            first_run: low.first_run + if low.first_run == pages { high.first_run } else { 0 },
            longest_run: low.longest_run.max(high.longest_run).max(low.last_run + high.first_run),
            last_run: high.last_run + if high.last_run == pages { low.last_run } else { 0 },
        }
    }
}

/// Only [`PageSet::new`] allocates.
pub(super) struct PageSet {
    words: Vec<u64>,
    /// Node 1 is the root, and the halves of node `n` are `2n` and `2n + 1`. The last nodes are the words'.
    tree: Vec<Summary>,
    /// The words that have changed since then, each once.
    stale: Vec<u32>,
    is_stale: Vec<bool>,
    count: usize,
}

/// The words that hold these pages, of which there is at least one.
fn words_of(pages: &Range<usize>) -> Range<usize> {
    pages.start / WORD_PAGES..pages.end.div_ceil(WORD_PAGES)
}

/// The bits of these pages in one of their words.
fn mask_of(pages: &Range<usize>, word: usize) -> u64 {
    let first = word * WORD_PAGES;
    u64::MAX << pages.start.saturating_sub(first) & u64::MAX >> (first + WORD_PAGES).saturating_sub(pages.end)
}

impl PageSet {
    /// An empty set, for pages below `end`.
    pub fn new(end: usize) -> Self {
        let words = end.div_ceil(WORD_PAGES).next_power_of_two();
        Self {
            words: vec![0; words],
            tree: vec![Summary::default(); 2 * words],
            stale: Vec::with_capacity(words),
            is_stale: vec![false; words],
            count: 0,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn contains(&self, pages: &Range<usize>) -> bool {
        words_of(pages).all(|word| self.words.get(word).is_some_and(|bits| !bits & mask_of(pages, word) == 0))
    }

    pub fn insert(&mut self, pages: &Range<usize>) {
        self.count += self.set(pages, u64::MAX);
    }

    /// Returns how many of them it had.
    pub fn remove(&mut self, pages: &Range<usize>) -> usize {
        let removed = self.set(pages, 0);
        self.count -= removed;
        removed
    }

    /// Returns how many bits changed.
    fn set(&mut self, pages: &Range<usize>, bits: u64) -> usize {
        let mut changed = 0;
        for word in words_of(pages) {
            let flips = (self.words[word] ^ bits) & mask_of(pages, word);
            changed += flips.count_ones() as usize;
            self.words[word] ^= flips;
            if !self.is_stale[word] {
                self.is_stale[word] = true;
                self.stale.push(word as u32);
            }
        }
        changed
    }

    fn update_tree(&mut self) {
        while let Some(word) = self.stale.pop() {
            let word = word as usize;
            self.is_stale[word] = false;
            let mut node = self.words.len() + word;
            let mut summary = Summary::of(self.words[word]);
            let mut pages = WORD_PAGES as u32;
            while self.tree[node] != summary {
                self.tree[node] = summary;
                if node == 1 {
                    break;
                }
                node /= 2;
                summary = Summary::of_halves(self.tree[2 * node], self.tree[2 * node + 1], pages);
                pages *= 2;
            }
        }
    }

    /// The first so many consecutive pages, which must be one or more.
    pub fn first_run(&mut self, pages: usize) -> Option<Range<usize>> {
        self.update_tree();
        if (self.tree[1].longest_run as usize) < pages {
            return None;
        }
        let mut node = 1;
        let mut start = 0;
        let mut half_pages = self.words.len() * WORD_PAGES / 2;
        while node < self.words.len() {
            node *= 2;
            let low = self.tree[node];
            if (low.longest_run as usize) < pages {
                node += 1;
                start += half_pages;
                if (low.last_run + self.tree[node].first_run) as usize >= pages {
                    start -= low.last_run as usize;
                    return Some(start..start + pages);
                }
            }
            half_pages /= 2;
        }
        let word = self.words[node - self.words.len()];
        start += (1..pages).fold(word, |starts, _| starts & starts >> 1).trailing_zeros() as usize;
        Some(start..start + pages)
    }

    /// The last run, or its last `max_pages` if it is longer.
    pub fn last_run(&mut self, max_pages: usize) -> Option<Range<usize>> {
        if self.count == 0 || max_pages == 0 {
            return None;
        }
        self.update_tree();
        let mut node = 1;
        while node < self.words.len() {
            node = 2 * node + usize::from(self.tree[2 * node + 1].longest_run > 0);
        }
        let mut word = node - self.words.len();
        let gap = self.words[word].leading_zeros();
        let end = (word + 1) * WORD_PAGES - gap as usize;
        let mut start = end - (self.words[word] << gap).leading_ones() as usize;
        while word > 0 && start == word * WORD_PAGES && end - start < max_pages {
            word -= 1;
            start -= self.words[word].leading_ones() as usize;
        }
        Some(start.max(end.saturating_sub(max_pages))..end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_those_that_a_search_of_every_page_finds() {
        let mut state = 1_u64;
        let mut below = |end: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % end
        };
        for end in [64, 700, 1024] {
            let mut set = PageSet::new(end);
            let mut pages = vec![false; end];
            for _ in 0..3000 {
                let longest = [9, 70, 400][below(3)];
                let start = below(end);
                let run = start..end.min(start + 1 + below(longest));
                let present = pages[run.clone()].iter().filter(|&&page| page).count();
                assert_eq!(set.contains(&run), present == run.len());
                let is_inserted = below(2) == 0;
                if is_inserted {
                    set.insert(&run)
                } else {
                    assert_eq!(set.remove(&run), present)
                }
                pages[run].fill(is_inserted);
                assert_eq!(set.count(), pages.iter().filter(|&&page| page).count());

                if below(2) == 0 {
                    continue;
                }
                let length = 1 + below(longest);
                let first = pages.windows(length).position(|run| run.iter().all(|&page| page));
                assert_eq!(set.first_run(length), first.map(|first| first..first + length));
                let last = pages.iter().rposition(|&page| page).map(|last| {
                    last + 1 - pages[..=last].iter().rev().take(length).take_while(|&&page| page).count()..last + 1
                });
                assert_eq!(set.last_run(length), last);
            }
        }
    }
}
