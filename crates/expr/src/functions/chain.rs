//! Matches a regular expression that is a plain chain of links, and finds its groups in the same pass.
//!
//! A link is a literal, an assertion, a greedy repeat of one character, or a choice among literals. Each link tries its
//! latest end first, and backtracks. So the first match that is found ends latest at its first link, then at its second,
//! and so on. PostgreSQL wants the longest match, and within it the latest end for each group. Those are the same:
//!
//! Of any two ways to match, take the later end of each link. That is a match too, so one way is the latest at every
//! link. Only a choice could spoil this, and only if the two ways came to it at different places. So a choice is accepted
//! only if every link before it is *forced*: it has at most one end from which the next link can go on.
//!
//! Backtracking has a budget that is linear in the text. A search that passes it is left to the automata.

use std::ops::Range;

use regex_automata::util::look::{Look, LookMatcher};

use super::positions::CharacterClass;
use super::submatch::{Kind, Part};

/// A longer text is left to the automata, whose searches can be preempted.
const MAX_TEXT_BYTES: usize = 2048;
const MAX_LINKS: usize = 96;
const MAX_GROUPS: usize = 9;
/// A step is a character that is passed, or a place from which the rest of the chain is tried.
const STEPS_PER_BYTE: usize = 8;
const UNSET: u16 = u16::MAX;

pub struct Chain {
    links: Vec<Link>,
    is_anchored: bool,
}

#[repr(u8)]
enum Link {
    /// It is not empty.
    Literal(Literal),
    Assertion(Look),
    Run {
        class: CharacterClass,
        least: u32,
        most: u32,
        is_forced: bool,
    },
    /// The longest come first. An empty one stands for leaving the choice out, and then its group gets nothing.
    Choice {
        literals: Vec<Literal>,
        group: Option<usize>,
    },
    /// The start or the end of a group, by its place in [`Marks`].
    Mark(usize),
}

struct Literal {
    bytes: Vec<u8>,
    /// Its bytes and a mask for them, if they fit in a word.
    word: Option<[u64; 2]>,
}

impl Literal {
    fn new(bytes: Vec<u8>) -> Self {
        let word = || bytes.iter().rfold([0; 2], |[word, mask], &byte| [word << 8 | u64::from(byte), mask << 8 | 0xff]);
        Self { word: (bytes.len() <= 8).then(word), bytes }
    }

    /// Its end, if it is here.
    #[inline(always)]
    fn past(&self, text: &str, at: usize) -> Option<usize> {
        let rest = &text.as_bytes()[at..];
        let is_here = match (self.word, rest.first_chunk()) {
            (Some([word, mask]), Some(next)) => u64::from_le_bytes(*next) & mask == word,
            _ => rest.len() >= self.bytes.len() && rest.iter().zip(&self.bytes).all(|(a, b)| a == b),
        };
        is_here.then_some(at + self.bytes.len())
    }
}

/// The start and the end of a match, and then those of each group.
pub struct Marks([u16; 2 * (MAX_GROUPS + 1)]);

impl Default for Marks {
    fn default() -> Self {
        Self([UNSET; _])
    }
}

impl Marks {
    /// Group 0 is the whole match.
    #[inline]
    pub fn group(&self, number: usize) -> Option<Range<usize>> {
        let [start, end] = *self.0.as_chunks().0.get(number)?;
        (start != UNSET).then_some(start.into()..end.into())
    }
}

/// The text is too long, or made the chain backtrack too much.
pub struct OverBudget;

impl Chain {
    pub fn of(pattern: &Part) -> Option<Chain> {
        let mut links = Vec::new();
        add_links(pattern, &mut links).filter(|()| links.len() <= MAX_LINKS)?;
        let mut all_are_forced = true;
        for position in 0..links.len() {
            let (link, rest) = links[position..].split_first_mut()?;
            let next = rest.iter().find(|link| !matches!(link, Link::Mark(_)));
            all_are_forced &= match link {
                Link::Run { class, least, most, is_forced } => {
                    *is_forced = least == most || next.is_some_and(|next| next.cannot_begin_with(class));
                    *is_forced
                }
                Link::Choice { .. } if !all_are_forced => return None,
                Link::Choice { literals, .. } => {
                    let is_prefix = |short: usize| {
                        literals[..short].iter().any(|long| long.bytes.starts_with(&literals[short].bytes))
                    };
                    !(0..literals.len()).any(is_prefix)
                }
                Link::Literal(_) | Link::Assertion(_) | Link::Mark(_) => true,
            };
        }
        let first = links.iter().find(|link| !matches!(link, Link::Mark(_)));
        Some(Chain { is_anchored: matches!(first, Some(Link::Assertion(Look::Start))), links })
    }

    /// Whether a match starts at a byte offset or later. If so, it sets the marks of the first, and of all the chain's groups.
    #[inline]
    pub fn find(&self, text: &str, from: usize, marks: &mut Marks) -> Result<bool, OverBudget> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(OverBudget);
        }
        let budget = STEPS_PER_BYTE * (text.len().saturating_sub(from) + MAX_LINKS);
        let mut search = Search { text, marks, steps: 0, budget };
        let last_start = if self.is_anchored { 0 } else { text.len() };
        let mut start = from;
        while start <= last_start {
            if let Some(Link::Literal(literal)) = self.links.first() {
                let Some(skipped) = memchr::memchr(literal.bytes[0], &text.as_bytes()[start..]) else { break };
                start += skipped;
            }
            if text.is_char_boundary(start)
                && let Some(end) = search.follow(&self.links, start)
            {
                search.marks.0.as_chunks_mut().0[0] = [start as u16, end as u16];
                return Ok(true);
            }
            if search.is_over_budget() {
                return Err(OverBudget);
            }
            start += 1;
        }
        Ok(false)
    }
}

fn add_links(part: &Part, links: &mut Vec<Link>) -> Option<()> {
    let run = |class: &CharacterClass, (least, most)| Link::Run { class: class.clone(), least, most, is_forced: false };
    let choice = |mut literals: Vec<Vec<u8>>, group: Option<usize>| {
        literals.sort_by_key(|literal| std::cmp::Reverse(literal.len()));
        let literals: Vec<Literal> = literals.into_iter().map(Literal::new).collect();
        (literals.len() <= MAX_LINKS && group <= Some(MAX_GROUPS)).then_some(Link::Choice { literals, group })
    };
    match &part.kind {
        Kind::Literal(bytes) if bytes.is_empty() => {}
        Kind::Literal(bytes) => links.push(Link::Literal(Literal::new(bytes.clone()))),
        Kind::Assertion(look) => links.push(Link::Assertion(*look)),
        Kind::Class(class) => links.push(run(class, (1, 1))),
        Kind::Sequence(parts, _) => parts.iter().try_for_each(|part| add_links(part, links))?,
        Kind::Group(number @ ..=MAX_GROUPS, inner) => {
            links.push(Link::Mark(2 * number));
            add_links(inner, links)?;
            links.push(Link::Mark(2 * number + 1));
        }
        Kind::Choice(_) => links.push(choice(literals_of(part)?, None)?),
        Kind::Repeat { is_greedy: Some(false), .. } => return None,
        Kind::Repeat { part, times, .. } if let Kind::Class(class) = &part.kind => links.push(run(class, *times)),
        Kind::Repeat { part, times: (0, 1), .. } => {
            let (inner, group) = match &part.kind {
                Kind::Group(number, inner) => (&**inner, Some(*number)),
                _ => (&**part, None),
            };
            links.push(choice([literals_of(inner)?, vec![Vec::new()]].concat(), group)?);
        }
        Kind::Repeat { .. } | Kind::Group(..) => return None,
    }
    Some(())
}

/// All that a part matches, if that is some literals, none of them empty.
fn literals_of(part: &Part) -> Option<Vec<Vec<u8>>> {
    match &part.kind {
        Kind::Literal(bytes) if !bytes.is_empty() => Some(vec![bytes.clone()]),
        Kind::Sequence(parts, _) if let [only] = &parts[..] => literals_of(only),
        Kind::Choice(branches) => Some(branches.iter().map(literals_of).collect::<Option<Vec<_>>>()?.concat()),
        _ => None,
    }
}

impl Link {
    /// Whether it fails wherever the next character is one of a class.
    fn cannot_begin_with(&self, class: &CharacterClass) -> bool {
        let begins_outside = |Literal { bytes, .. }: &Literal| {
            !bytes.is_empty() && class.past_one(&String::from_utf8_lossy(bytes), 0).is_none()
        };
        match self {
            Link::Literal(literal) => begins_outside(literal),
            Link::Choice { literals, .. } => literals.iter().all(begins_outside),
            Link::Run { class: own, least, .. } => *least > 0 && own.is_disjoint(class),
            Link::Assertion(look) => *look == Look::End,
            Link::Mark(_) => false,
        }
    }
}

struct Search<'t> {
    text: &'t str,
    marks: &'t mut Marks,
    steps: usize,
    budget: usize,
}

impl Search<'_> {
    fn is_over_budget(&self) -> bool {
        self.steps > self.budget
    }

    /// Where some links end if they begin here. Once it is over budget, every call fails.
    fn follow(&mut self, mut links: &[Link], mut at: usize) -> Option<usize> {
        self.steps += 1;
        if self.is_over_budget() {
            return None;
        }
        let text = self.text;
        while let Some((link, rest)) = links.split_first() {
            links = rest;
            match link {
                Link::Literal(literal) => at = literal.past(text, at)?,
                Link::Mark(place) => self.marks.0[*place] = at as u16,
                Link::Assertion(Look::Start) => (at == 0).then_some(())?,
                Link::Assertion(Look::End) => (at == text.len()).then_some(())?,
                Link::Assertion(look) => LookMatcher::new().matches(*look, text.as_bytes(), at).then_some(())?,
                Link::Run { class, least, most, is_forced } => {
                    self.steps += *least as usize;
                    let first = (0..*least).try_fold(at, |at, _| class.past_one(text, at))?;
                    at = class.past_many(text, first, most - least);
                    self.steps += at - first;
                    if !is_forced && at > first {
                        return self.follow_from_latest(rest, first..at + 1);
                    }
                }
                Link::Choice { literals, group } => {
                    self.steps += literals.len();
                    return literals.iter().find_map(|literal| {
                        let end = literal.past(text, at)?;
                        if let Some(number) = group {
                            let marks = if end == at { [UNSET; 2] } else { [at as u16, end as u16] };
                            self.marks.0.as_chunks_mut().0[*number] = marks;
                        }
                        self.follow(rest, end)
                    });
                }
            }
        }
        Some(at)
    }

    fn follow_from_latest(&mut self, links: &[Link], starts: Range<usize>) -> Option<usize> {
        let text = self.text;
        let mut starts = starts.rev();
        match links.iter().find(|link| !matches!(link, Link::Mark(_))) {
            Some(Link::Literal(literal)) => starts
                .filter(|&at| text.as_bytes().get(at) == literal.bytes.first())
                .find_map(|at| self.follow(links, at)),
            _ => starts.find_map(|at| text.is_char_boundary(at).then(|| self.follow(links, at))?),
        }
    }
}
