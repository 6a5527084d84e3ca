//! Searches for a regular expression a few bytes at a time, so that the search can be preempted.
//!
//! The usual engine cannot be, and its time grows with the product of the text's length and the pattern's size. This
//! steps through the same lazy automata as that does when it is quick: forwards for the end, and backwards for the start.

use std::ops::Range;

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};

const BYTES_PER_POINT: usize = 64;
const CACHE_BYTES: usize = 256 << 10;
const NEVER_GIVES_UP: &str = "the automaton has no byte at which to quit, and may clear its cache as often as it must";

pub(super) struct Automata {
    first: DFA,
    longest: DFA,
    backwards: DFA,
}

impl Automata {
    /// The usual engine has accepted `source`.
    pub(super) fn new(source: &str, syntax: syntax::Config) -> Option<Self> {
        let build = |kind, is_reversed| {
            memory::preemption_point();
            let config = DFA::config().match_kind(kind).cache_capacity(CACHE_BYTES).skip_cache_capacity_check(true);
            let nfa = thompson::Config::new().which_captures(WhichCaptures::None).reverse(is_reversed);
            DFA::builder().syntax(syntax).thompson(nfa).configure(config).build(source).ok()
        };
        Some(Self {
            first: build(MatchKind::LeftmostFirst, false)?,
            longest: build(MatchKind::All, false)?,
            backwards: build(MatchKind::All, true)?,
        })
    }

    pub(super) fn search<'a>(&'a self, text: &'a str) -> LongSearch<'a> {
        let walker = |dfa| Walker { dfa, cache: None, text: text.as_bytes() };
        LongSearch {
            text,
            first: walker(&self.first),
            longest: walker(&self.longest),
            backwards: walker(&self.backwards),
        }
    }
}

/// The searches of one text.
pub(super) struct LongSearch<'a> {
    text: &'a str,
    first: Walker<'a>,
    longest: Walker<'a>,
    backwards: Walker<'a>,
}

impl LongSearch<'_> {
    pub(super) fn is_match(&mut self) -> bool {
        self.first_end(0, self.text.is_ascii()).is_some()
    }

    /// The leftmost match, as Perl would choose its end.
    pub(super) fn first(&mut self, from: usize) -> Option<Range<usize>> {
        let end = self.first_end(from, false)?;
        Some(self.backwards.start(from..end)?..end)
    }

    pub(super) fn longest_end(&mut self, start: usize) -> Option<usize> {
        self.longest.end(start, Anchored::Yes, false)
    }

    fn first_end(&mut self, mut from: usize, takes_any: bool) -> Option<usize> {
        loop {
            let end = self.first.end(from, Anchored::No, takes_any)?;
            if self.text.is_char_boundary(end) {
                return Some(end);
            }
            // An empty match inside a character does not count.
            from = end + 1;
        }
    }
}

struct Walker<'a> {
    dfa: &'a DFA,
    cache: Option<Cache>,
    text: &'a [u8],
}

impl Walker<'_> {
    /// An automaton shows a match one byte late.
    fn end(&mut self, from: usize, anchored: Anchored, takes_any: bool) -> Option<usize> {
        let input = Input::new(self.text).range(from..).anchored(anchored);
        let cache = self.cache.get_or_insert_with(|| self.dfa.create_cache());
        let mut state = self.dfa.start_state_forward(cache, &input).expect(NEVER_GIVES_UP);
        let mut end = None;
        for (at, &byte) in self.text.iter().enumerate().skip(from) {
            if at % BYTES_PER_POINT == 0 {
                memory::preemption_point();
            }
            state = self.dfa.next_state(cache, state, byte).expect(NEVER_GIVES_UP);
            if state.is_match() {
                end = Some(at);
            }
            if state.is_dead() || takes_any && end.is_some() {
                return end;
            }
        }
        let last = self.dfa.next_eoi_state(cache, state).expect(NEVER_GIVES_UP);
        if last.is_match() { Some(self.text.len()) } else { end }
    }

    /// The earliest start within `span` of a match that ends with it.
    fn start(&mut self, span: Range<usize>) -> Option<usize> {
        let input = Input::new(self.text).range(span.clone()).anchored(Anchored::Yes);
        let cache = self.cache.get_or_insert_with(|| self.dfa.create_cache());
        let mut state = self.dfa.start_state_reverse(cache, &input).expect(NEVER_GIVES_UP);
        let mut start = None;
        for at in (span.start..=span.end).rev() {
            if at % BYTES_PER_POINT == 0 {
                memory::preemption_point();
            }
            let next = match at.checked_sub(1) {
                Some(before) => self.dfa.next_state(cache, state, self.text[before]),
                None => self.dfa.next_eoi_state(cache, state),
            };
            state = next.expect(NEVER_GIVES_UP);
            if state.is_match() {
                start = Some(at);
            } else if state.is_dead() {
                break;
            }
        }
        start
    }
}

#[cfg(test)]
mod tests {
    use regex_automata::meta::Regex;

    use super::*;

    #[test]
    fn it_finds_what_the_usual_engine_finds() {
        let atoms = ["", "a", "é", "a*", "b+?", ".", "(a|ab)", "[^a]?", "^", "$", "(?m:^)", r"(?-u:\b)", r"(?-u:\B)"];
        let texts = ["", "a", "abab", "éaéé", "b\nab b", "aé", "bba€a"];
        let pairs =
            atoms.iter().flat_map(|a| atoms.map(|b| [format!("{a}{b}"), format!("{a}|{b}"), format!("{a}.*{b}")]));
        for source in pairs.flatten() {
            let automata = Automata::new(&source, syntax::Config::new()).unwrap();
            let first = Regex::new(&source).unwrap();
            let all = Regex::builder().configure(Regex::config().match_kind(MatchKind::All)).build(&source).unwrap();
            for text in texts {
                let mut search = automata.search(text);
                assert_eq!(search.is_match(), first.find(text).is_some(), "{source} in {text}");
                for from in (0..=text.len()).filter(|&from| text.is_char_boundary(from)) {
                    let found = first.search(&Input::new(text).range(from..)).map(|found| found.range());
                    assert_eq!(search.first(from), found, "{source} in {text} from {from}");
                    let Some(Range { start, .. }) = found else { continue };
                    let longest = all.search_half(&Input::new(text).range(start..).anchored(Anchored::Yes));
                    assert_eq!(search.longest_end(start), longest.map(|end| end.offset()), "{source} in {text}");
                }
            }
        }
    }
}
