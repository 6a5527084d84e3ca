//! Decides which part of a match each group of a regular expression gets, by PostgreSQL's rules.
//!
//! The engine that finds matches would choose as Perl does, by the order in which it tries things. PostgreSQL goes by
//! length: each part of the pattern prefers its longest or its shortest match, and earlier parts choose first. So a
//! match is taken apart here, by asking at which positions each part could end.

use std::cell::Cell;
use std::ops::Range;

use model::{Result, SqlError, SqlState};
use regex_automata::util::look::{Look, LookMatcher};
use regex_automata::util::syntax;
use regex_syntax::ast::{self, Ast, GroupKind, RepetitionKind, RepetitionRange};
use regex_syntax::hir::{Class, Hir, HirKind};

/// This work can be quadratic, so it is limited: to about a second.
const MOST_STEPS: usize = 100_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Preference {
    Longest,
    Shortest,
}

pub enum Part {
    /// A character or an assertion.
    Leaf(Hir),
    Group(usize, Box<Part>),
    Sequence(Vec<Part>),
    Choice(Vec<Part>),
    /// `is_greedy` is `None` for an exact count, which has no preference of its own.
    Repeat {
        part: Box<Part>,
        times: (u32, u32),
        is_greedy: Option<bool>,
    },
}

impl Part {
    /// `source` is in the engine's dialect, and the engine has accepted it.
    pub fn parse(source: &str, config: &syntax::Config) -> Option<Part> {
        let mut parser = ast::parse::ParserBuilder::new().ignore_whitespace(config.get_ignore_whitespace()).build();
        Part::of(&parser.parse(source).ok()?, source, config)
    }

    fn of(ast: &Ast, source: &str, config: &syntax::Config) -> Option<Part> {
        let part = |ast: &Ast| Part::of(ast, source, config);
        let leaf =
            || syntax::parse_with(&source[ast.span().start.offset..ast.span().end.offset], config).ok().map(Part::Leaf);
        Some(match ast {
            Ast::Concat(parts) => Part::Sequence(parts.asts.iter().map(part).collect::<Option<_>>()?),
            Ast::Alternation(parts) => Part::Choice(parts.asts.iter().map(part).collect::<Option<_>>()?),
            Ast::Group(group) => match &group.kind {
                GroupKind::NonCapturing(flags) if flags.items.is_empty() => part(&group.ast)?,
                GroupKind::NonCapturing(_) => leaf()?,
                _ => Part::Group(group.capture_index()? as usize, Box::new(part(&group.ast)?)),
            },
            Ast::Repetition(repeat) => {
                let times = match repeat.op.kind {
                    RepetitionKind::ZeroOrOne => (0, 1),
                    RepetitionKind::ZeroOrMore => (0, u32::MAX),
                    RepetitionKind::OneOrMore => (1, u32::MAX),
                    RepetitionKind::Range(RepetitionRange::Exactly(times)) => (times, times),
                    RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, u32::MAX),
                    RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, most),
                };
                let is_exact = matches!(repeat.op.kind, RepetitionKind::Range(RepetitionRange::Exactly(_)));
                Part::Repeat {
                    part: Box::new(part(&repeat.ast)?),
                    times,
                    is_greedy: (!is_exact).then_some(repeat.greedy),
                }
            }
            _ => leaf()?,
        })
    }

    pub fn prefers_shortest(&self) -> bool {
        self.preference() == Some(Preference::Shortest)
    }

    fn preference(&self) -> Option<Preference> {
        match self {
            Part::Leaf(_) | Part::Repeat { times: (0, 0), .. } => None,
            Part::Group(_, part) | Part::Repeat { part, is_greedy: None, .. } => part.preference(),
            Part::Sequence(parts) => parts.iter().find_map(Part::preference),
            Part::Repeat { is_greedy: Some(false), .. } => Some(Preference::Shortest),
            Part::Choice(_) | Part::Repeat { .. } => Some(Preference::Longest),
        }
    }

    fn contains(&self, test: &impl Fn(&Part) -> bool) -> bool {
        test(self)
            || match self {
                Part::Leaf(_) => false,
                Part::Group(_, part) | Part::Repeat { part, .. } => part.contains(test),
                Part::Sequence(parts) | Part::Choice(parts) => parts.iter().any(|part| part.contains(test)),
            }
    }

    fn has_group(&self) -> bool {
        self.contains(&|part| matches!(part, Part::Group(..)))
    }
}

/// How many of a sequence's first parts choose their length together: those with no group and one preference.
fn leading(parts: &[Part]) -> usize {
    let mut preference = None;
    let is_plain = |part: &&Part| {
        preference = preference.or(part.preference());
        !part.has_group() && !part.contains(&|inner| inner.preference().is_some_and(|own| Some(own) != preference))
    };
    parts.iter().take_while(is_plain).count().max(1)
}

/// A text, up to the end of a match.
pub struct Subject<'t> {
    text: &'t str,
    limit: usize,
    steps: Cell<usize>,
}

impl<'t> Subject<'t> {
    pub fn new(text: &'t str, limit: usize) -> Self {
        Self { text, limit, steps: Cell::new(0) }
    }

    pub fn shortest_end(&self, pattern: &Part, start: usize) -> Result<usize> {
        Ok(self.ends(pattern, vec![start])?.first().copied().unwrap_or(self.limit))
    }

    /// What group `number` gets, given that `part` matches `span`.
    pub fn group(&self, number: usize, part: &Part, span: Range<usize>) -> Result<Option<Range<usize>>> {
        if !part.contains(&|part| matches!(part, Part::Group(own, _) if *own == number)) {
            return Ok(None);
        }
        let Range { mut start, end } = span;
        match part {
            Part::Leaf(_) => Ok(None),
            Part::Group(own, _) if *own == number => Ok(Some(span)),
            Part::Group(_, inner) => self.group(number, inner, span),
            Part::Choice(branches) => {
                for branch in branches {
                    if self.ends(branch, vec![start])?.contains(&end) {
                        return self.group(number, branch, span);
                    }
                }
                Ok(None)
            }
            Part::Sequence(parts) => {
                let mut rest = parts.as_slice();
                while let Some(first) = rest.split_off(..leading(rest)) {
                    let shortest = first.iter().find_map(Part::preference) == Some(Preference::Shortest);
                    let middle =
                        self.cut(self.ends_of_all(first, start)?, shortest, end, |at| self.ends_of_all(rest, at))?;
                    let Some(middle) = middle else { break };
                    if let Some(found) = self.group(number, &first[0], start..middle)? {
                        return Ok(Some(found));
                    }
                    start = middle;
                }
                Ok(None)
            }
            // A group keeps what it got in the last round.
            Part::Repeat { part: round, times: (least @ 1.., most), .. } => {
                let before = self.repeated_ends(round, (least - 1, most - 1), vec![start])?;
                let last = self.cut(before, part.prefers_shortest(), end, |at| self.ends(round, vec![at]))?;
                last.map_or(Ok(None), |last| self.group(number, round, last..end))
            }
            Part::Repeat { part: round, times: (_, most), .. } => {
                for rounds in 1..=*most {
                    let mut candidates = self.ends(round, vec![start])?;
                    candidates.retain(|&at| at > start || at == end && !round.prefers_shortest());
                    let others = |at| self.repeated_ends(round, (0, most - rounds), vec![at]);
                    match self.cut(candidates, round.prefers_shortest(), end, others)? {
                        Some(middle) if middle == end => return self.group(number, round, start..end),
                        Some(middle) => start = middle,
                        None => break,
                    }
                }
                Ok(None)
            }
        }
    }

    /// The preferred one of `candidates` from which the `rest` can reach `end`.
    fn cut(
        &self,
        mut candidates: Vec<usize>,
        shortest: bool,
        end: usize,
        rest: impl Fn(usize) -> Result<Vec<usize>>,
    ) -> Result<Option<usize>> {
        candidates.retain(|&at| at <= end);
        if !shortest {
            candidates.reverse();
        }
        for at in candidates {
            if rest(at)?.contains(&end) {
                return Ok(Some(at));
            }
        }
        Ok(None)
    }

    fn ends_of_all(&self, parts: &[Part], start: usize) -> Result<Vec<usize>> {
        parts.iter().try_fold(vec![start], |starts, part| self.ends(part, starts))
    }

    /// Where `part` can end if it begins at any of `starts`. Both lists are in order.
    fn ends(&self, part: &Part, mut starts: Vec<usize>) -> Result<Vec<usize>> {
        self.steps.set(self.steps.get() + 4 + starts.len());
        if self.steps.get() > MOST_STEPS {
            let message = "invalid regular expression: regular expression is too complex for a text this long";
            return Err(SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message));
        }
        match part {
            _ if starts.is_empty() => Ok(starts),
            Part::Leaf(leaf) => {
                starts.retain_mut(|at| self.past(leaf, *at).map(|next| *at = next).is_some());
                Ok(starts)
            }
            Part::Group(_, part) => self.ends(part, starts),
            Part::Sequence(parts) => parts.iter().try_fold(starts, |starts, part| self.ends(part, starts)),
            Part::Choice(branches) => {
                let ends = branches.iter().map(|branch| self.ends(branch, starts.clone()));
                let mut ends = ends.collect::<Result<Vec<_>>>()?.concat();
                ends.sort_unstable();
                ends.dedup();
                Ok(ends)
            }
            Part::Repeat { part, times, .. } => self.repeated_ends(part, *times, starts),
        }
    }

    fn repeated_ends(&self, part: &Part, (least, most): (u32, u32), starts: Vec<usize>) -> Result<Vec<usize>> {
        let mut fresh = (0..least).try_fold(starts, |starts, _| self.ends(part, starts))?;
        let mut reached: std::collections::BTreeSet<usize> = fresh.iter().copied().collect();
        for _ in least..most {
            fresh = self.ends(part, fresh)?;
            fresh.retain(|&at| reached.insert(at));
            if fresh.is_empty() {
                break;
            }
        }
        Ok(reached.into_iter().collect())
    }

    fn past(&self, leaf: &Hir, at: usize) -> Option<usize> {
        let rest = &self.text[at..self.limit];
        match leaf.kind() {
            HirKind::Literal(literal) => rest.as_bytes().starts_with(&literal.0).then_some(at + literal.0.len()),
            HirKind::Class(Class::Unicode(class)) => {
                let is_member = |next: &char| class.iter().any(|range| (range.start()..=range.end()).contains(next));
                rest.chars().next().filter(is_member).map(|next| at + next.len_utf8())
            }
            // A class with no members.
            HirKind::Class(Class::Bytes(_)) => None,
            HirKind::Look(look) => {
                LookMatcher::new().matches(Look::from_repr(look.as_repr())?, self.text.as_bytes(), at).then_some(at)
            }
            _ => Some(at),
        }
    }
}
