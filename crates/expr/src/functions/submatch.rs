//! Decides which part of a match each group of a regular expression gets, by PostgreSQL's rules.
//!
//! The engine that finds matches would choose as Perl does, by the order in which it tries things. PostgreSQL goes by
//! length: each part of the pattern prefers its longest or its shortest match, and earlier parts choose first. So a
//! match is taken apart here, by asking at which positions each part could end.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use model::{Result, SqlError, SqlState};
use regex_automata::util::look::{Look, LookMatcher};
use regex_automata::util::syntax;
use regex_syntax::ast::{self, Ast, RepetitionKind, RepetitionRange};
use regex_syntax::hir::{Class, ClassUnicode, HirKind};
use tinyvec::TinyVec;

use super::positions::{CharacterClass, Positions, Run};

/// This work can be quadratic, so it is limited: to about a second.
const MAX_STEPS: usize = 100_000_000;
const UNBOUNDED: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq)]
enum Preference {
    Longest,
    Shortest,
}

pub struct Part {
    pub(super) kind: Kind,
    preference: Option<Preference>,
    has_group: bool,
}

pub(super) enum Kind {
    Literal(Vec<u8>),
    Class(CharacterClass),
    Assertion(Look),
    Group(usize, Box<Part>),
    /// With the number of parts in each run of them that chooses its length together, as far as the last group.
    Sequence(Vec<Part>, Vec<usize>),
    Choice(Vec<Part>),
    /// `is_greedy` is `None` for an exact count, which has no preference of its own.
    Repeat {
        part: Box<Part>,
        times: (u32, u32),
        is_greedy: Option<bool>,
    },
}

impl Kind {
    fn children(&self) -> &[Part] {
        match self {
            Kind::Literal(_) | Kind::Class(_) | Kind::Assertion(_) => &[],
            Kind::Group(_, part) | Kind::Repeat { part, .. } => std::slice::from_ref(part),
            Kind::Sequence(parts, _) | Kind::Choice(parts) => parts,
        }
    }

    fn into_part(self) -> Part {
        let preference = match &self {
            Kind::Repeat { times: (0, 0), .. } => None,
            Kind::Repeat { is_greedy: Some(false), .. } => Some(Preference::Shortest),
            Kind::Repeat { is_greedy: Some(true), .. } | Kind::Choice(_) => Some(Preference::Longest),
            _ => first_preference(self.children()),
        };
        let has_group = matches!(self, Kind::Group(..)) || self.children().iter().any(|part| part.has_group);
        Part { kind: self, preference, has_group }
    }

    fn sequence(all: Vec<Part>) -> Kind {
        let mut parts: Vec<Part> = Vec::new();
        for part in all {
            match (parts.last_mut().map(|last| &mut last.kind), &part.kind) {
                (Some(Kind::Literal(before)), Kind::Literal(bytes)) => before.extend(bytes),
                _ => parts.push(part),
            }
        }
        let last_group = parts.iter().rposition(|part| part.has_group);
        let mut counts = Vec::new();
        let mut passed = 0;
        while Some(passed) <= last_group {
            let count = leading(&parts[passed..]);
            counts.push(count);
            passed += count;
        }
        Kind::Sequence(parts, counts)
    }
}

impl Part {
    /// `source` is in the engine's dialect, and the engine has accepted it.
    pub fn parse(source: &str, config: &syntax::Config) -> Option<Part> {
        let mut parser = ast::parse::ParserBuilder::new().ignore_whitespace(config.get_ignore_whitespace()).build();
        Part::of(&parser.parse(source).ok()?, source, config)
    }

    fn of(ast: &Ast, source: &str, config: &syntax::Config) -> Option<Part> {
        let part = |ast: &Ast| Part::of(ast, source, config);
        let kind = match ast {
            Ast::Concat(parts) => Kind::sequence(parts.asts.iter().map(part).collect::<Option<_>>()?),
            Ast::Alternation(parts) => Kind::Choice(parts.asts.iter().map(part).collect::<Option<_>>()?),
            Ast::Group(group) if let Some(number) = group.capture_index() => {
                Kind::Group(number as usize, Box::new(part(&group.ast)?))
            }
            // One with flags is how an assertion was spelled.
            Ast::Group(group) if group.flags().is_some_and(|flags| flags.items.is_empty()) => return part(&group.ast),
            Ast::Repetition(repeat) => {
                let times = match repeat.op.kind {
                    RepetitionKind::ZeroOrOne => (0, 1),
                    RepetitionKind::ZeroOrMore => (0, UNBOUNDED),
                    RepetitionKind::OneOrMore => (1, UNBOUNDED),
                    RepetitionKind::Range(RepetitionRange::Exactly(times)) => (times, times),
                    RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, UNBOUNDED),
                    RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, most),
                };
                let is_exact = matches!(repeat.op.kind, RepetitionKind::Range(RepetitionRange::Exactly(_)));
                let is_greedy = (!is_exact).then_some(repeat.greedy);
                Kind::Repeat { part: Box::new(part(&repeat.ast)?.with_character_as_class()), times, is_greedy }
            }
            _ => match syntax::parse_with(&source[ast.span().start.offset..ast.span().end.offset], config)
                .ok()?
                .into_kind()
            {
                HirKind::Literal(literal) => Kind::Literal(literal.0.into()),
                HirKind::Class(Class::Unicode(members)) => Kind::Class(CharacterClass::new(members)),
                HirKind::Class(Class::Bytes(_)) => Kind::Class(CharacterClass::new(ClassUnicode::empty())),
                HirKind::Look(look) => Kind::Assertion(Look::from_repr(look.as_repr())?),
                _ => Kind::Literal(Vec::new()),
            },
        };
        Some(kind.into_part())
    }

    /// A repeated class is passed in one step.
    fn with_character_as_class(self) -> Part {
        let Kind::Literal(bytes) = &self.kind else { return self };
        let Ok(only) = String::from_utf8_lossy(bytes).parse::<char>() else { return self };
        let members = ClassUnicode::new([regex_syntax::hir::ClassUnicodeRange::new(only, only)]);
        Kind::Class(CharacterClass::new(members)).into_part()
    }

    pub fn prefers_shortest(&self) -> bool {
        self.preference == Some(Preference::Shortest)
    }

    /// Whether the match that Perl's rules find is sure to be the longest that starts there.
    ///
    /// That holds for a chain of literals, assertions and greedy repeats of one character. Of any two ways to match such a
    /// chain, take the later end of each link: that is a match too. So one way is the latest at every link, and it is tried first.
    pub fn is_greedy_chain(&self) -> bool {
        match &self.kind {
            Kind::Choice(_) => false,
            Kind::Repeat { part, is_greedy, .. } => *is_greedy != Some(false) && matches!(part.kind, Kind::Class(_)),
            kind => kind.children().iter().all(Part::is_greedy_chain),
        }
    }

    /// If this is one member of a class, or as many as there are: the class, and the most.
    pub fn as_class_run(&self) -> Option<(&CharacterClass, u32)> {
        match &self.kind {
            Kind::Class(class) => Some((class, 1)),
            Kind::Repeat { part, times: (1, most), is_greedy: Some(true) } if let Kind::Class(class) = &part.kind => {
                Some((class, *most))
            }
            _ => None,
        }
    }

    fn prefers_only(&self, preference: Option<Preference>) -> bool {
        (self.preference.is_none() || self.preference == preference)
            && self.kind.children().iter().all(|part| part.prefers_only(preference))
    }
}

fn first_preference(parts: &[Part]) -> Option<Preference> {
    parts.iter().find_map(|part| part.preference)
}

/// How many of a sequence's first parts choose their length together: those with no group and one preference.
fn leading(parts: &[Part]) -> usize {
    let mut preference = None;
    let is_plain = |part: &&Part| {
        preference = preference.or(part.preference);
        !part.has_group && part.prefers_only(preference)
    };
    parts.iter().take_while(is_plain).count().max(1)
}

/// What each group got of a match, by its number less one.
#[derive(Default)]
pub struct Groups(TinyVec<[Option<Range<usize>>; 3]>);

impl Groups {
    pub fn get(&self, number: usize) -> Option<Range<usize>> {
        self.0.get(number - 1)?.clone()
    }

    fn set(&mut self, number: usize, span: Range<usize>) {
        self.0.resize(self.0.len().max(number), None);
        self.0[number - 1] = Some(span);
    }
}

pub struct Subject<'t> {
    /// Assertions see all of it.
    whole_text: &'t str,
    /// Up to the end of a match.
    text: &'t str,
    steps: Cell<usize>,
}

impl<'t> Subject<'t> {
    pub fn new(whole_text: &'t str, limit: usize) -> Self {
        Self { whole_text, text: &whole_text[..limit], steps: Cell::new(0) }
    }

    pub fn shortest_end(&self, pattern: &Part, start: usize) -> Result<usize> {
        Ok(self.ends(pattern, &Positions::only(start))?.runs().first().map_or(self.text.len(), |run| run.first))
    }

    /// Notes what each group within `part` gets, given that `part` matches `span`.
    pub fn assign(&self, part: &Part, span: Range<usize>, groups: &mut Groups) -> Result<()> {
        let Range { mut start, end } = span;
        match &part.kind {
            _ if !part.has_group => {}
            Kind::Literal(_) | Kind::Class(_) | Kind::Assertion(_) => {}
            Kind::Group(number, inner) => {
                groups.set(*number, span.clone());
                self.assign(inner, span, groups)?;
            }
            Kind::Choice(branches) => {
                for branch in branches {
                    if self.ends(branch, &Positions::only(start))?.contains(end) {
                        return self.assign(branch, span, groups);
                    }
                }
            }
            Kind::Sequence(parts, counts) => {
                let mut rest = parts.as_slice();
                for &count in counts {
                    let first;
                    (first, rest) = rest.split_at(count);
                    let shortest = first_preference(first) == Some(Preference::Shortest);
                    let middle = match rest {
                        [] => Some(end),
                        _ => {
                            let candidates = self.ends_of_all(first, &Positions::only(start))?;
                            self.cut(&candidates, shortest, start..end, |at| self.ends_of_all(rest, at))?
                        }
                    };
                    let Some(middle) = middle else { break };
                    self.assign(&first[0], start..middle, groups)?;
                    start = middle;
                }
            }
            // A group keeps what it got in the last round.
            Kind::Repeat { part: round, times: (least @ 1.., most), .. } => {
                let before = self.repeated_ends(round, (least - 1, most - 1), &Positions::only(start))?;
                if let Some(last) = self.cut(&before, part.prefers_shortest(), span, |at| self.ends(round, at))? {
                    self.assign(round, last..end, groups)?;
                }
            }
            Kind::Repeat { part: round, .. } if start == end && round.prefers_shortest() => {}
            Kind::Repeat { part: round, times: (_, most), .. } => {
                for rounds in 1..=*most {
                    let candidates = self.ends(round, &Positions::only(start))?;
                    let others = |at: &Positions| self.repeated_ends(round, (0, most - rounds), at);
                    // A round is empty only if the whole span is.
                    match self.cut(&candidates, round.prefers_shortest(), end.min(start + 1)..end, others)? {
                        Some(middle) if middle == end => return self.assign(round, start..end, groups),
                        Some(middle) => start = middle,
                        None => break,
                    }
                }
            }
        }
        Ok(())
    }

    /// The preferred one of the `candidates` within `span`, both of its ends included, from which the `rest` can reach its end.
    fn cut(
        &self,
        candidates: &Positions,
        shortest: bool,
        span: Range<usize>,
        rest: impl Fn(&Positions) -> Result<Positions>,
    ) -> Result<Option<usize>> {
        if let Some(only) = candidates.as_one() {
            return Ok((span.start..=span.end).contains(&only).then_some(only));
        }
        let mut candidates = candidates.iter(self.text).filter(|at| (span.start..=span.end).contains(at));
        let mut preferred = || if shortest { candidates.next() } else { candidates.next_back() };
        let Some(mut at) = preferred() else { return Ok(None) };
        // Some candidate fits, so the last needs no test.
        while let Some(next) = preferred() {
            if rest(&Positions::only(at))?.contains(span.end) {
                break;
            }
            at = next;
        }
        Ok(Some(at))
    }

    fn ends_of_all(&self, parts: &[Part], starts: &Positions) -> Result<Positions> {
        let Some((first, rest)) = parts.split_first() else { return Ok(starts.clone()) };
        if rest.is_empty() {
            return self.ends(first, starts);
        }
        let mut reached = self.ends(first, starts)?;
        for part in rest {
            if reached.runs().is_empty() {
                break;
            }
            reached = self.ends(part, &reached)?;
        }
        Ok(reached)
    }

    /// Where `part` can end if it begins at any of `starts`.
    fn ends(&self, part: &Part, starts: &Positions) -> Result<Positions> {
        let steps_for_each = if let Kind::Literal(bytes) = &part.kind { 1 + bytes.len() / 64 } else { 1 };
        self.spend(4 + steps_for_each * starts.runs().iter().map(|run| run.last - run.first + 1).sum::<usize>())?;
        let text = self.text;
        Ok(match &part.kind {
            _ if starts.runs().is_empty() => Positions::default(),
            Kind::Literal(bytes) => self.past_literal(bytes, starts),
            Kind::Class(class) => starts.iter(text).filter_map(|at| class.past_one(text, at)).collect(),
            Kind::Assertion(Look::End) => {
                starts.last().into_iter().filter(|&last| last == self.whole_text.len()).collect()
            }
            Kind::Assertion(look) => {
                let matcher = LookMatcher::new();
                starts.iter(text).filter(|&at| matcher.matches(*look, self.whole_text.as_bytes(), at)).collect()
            }
            Kind::Group(_, part) => return self.ends(part, starts),
            Kind::Sequence(parts, _) => return self.ends_of_all(parts, starts),
            Kind::Choice(branches) => {
                let mut reached = Positions::default();
                for branch in branches {
                    reached = reached.union(&self.ends(branch, starts)?);
                }
                reached
            }
            Kind::Repeat { part, times, .. } => return self.repeated_ends(part, *times, starts),
        })
    }

    fn past_literal(&self, literal: &[u8], starts: &Positions) -> Positions {
        let Some(&first_byte) = literal.first() else { return starts.clone() };
        let bytes = self.text.as_bytes();
        let mut reached = Positions::default();
        for run in starts.runs() {
            // In UTF-8, the first byte of a character occurs nowhere but at a boundary.
            for at in run.first..bytes.len().min(run.last + 1) {
                if bytes[at] == first_byte && bytes[at..].starts_with(literal) {
                    reached.add(at + literal.len(), at + literal.len());
                }
            }
        }
        reached
    }

    fn repeated_ends(&self, part: &Part, (least, most): (u32, u32), starts: &Positions) -> Result<Positions> {
        if let (Kind::Class(class), Some(start)) = (&part.kind, starts.as_one()) {
            let first = (0..least).try_fold(start, |at, _| class.past_one(self.text, at));
            let Some(first) = first else { return self.spend(least as usize).map(|()| Positions::default()) };
            let last = class.past_many(self.text, first, most - least);
            return self.spend(last - start).map(|()| Positions::between(first, last));
        }
        let mut fresh = (0..least).try_fold(starts.clone(), |starts, _| self.ends(part, &starts))?;
        match (&part.kind, most - least) {
            (_, 0) => Ok(fresh),
            (Kind::Class(class), optional) => self.past_class(class, optional, &fresh),
            (_, 1) => Ok(fresh.union(&self.ends(part, &fresh)?)),
            (_, optional) => {
                let mut reached: BTreeSet<usize> = fresh.iter(self.text).collect();
                for _ in 0..optional {
                    let ends = self.ends(part, &fresh)?;
                    self.spend(ends.runs().iter().map(|run| run.last - run.first).sum())?;
                    fresh = ends.iter(self.text).filter(|&at| reached.insert(at)).collect();
                    if fresh.runs().is_empty() {
                        break;
                    }
                }
                Ok(reached.into_iter().collect())
            }
        }
    }

    /// Where up to `most` members of a class can end. No position of a run gets further than its last does.
    fn past_class(&self, class: &CharacterClass, most: u32, starts: &Positions) -> Result<Positions> {
        let mut reached = Positions::default();
        for &Run { first, last } in starts.runs() {
            let was_passed = most as usize >= self.text.len() && reached.last() >= Some(last);
            if !was_passed {
                let end = class.past_many(self.text, last, most);
                self.spend(end - last)?;
                reached.add(first, end);
            }
        }
        Ok(reached)
    }

    #[inline]
    fn spend(&self, steps: usize) -> Result<()> {
        memory::checkpoint();
        self.steps.set(self.steps.get() + steps);
        if self.steps.get() > MAX_STEPS {
            let message = "invalid regular expression: regular expression is too complex for a text this long";
            return Err(SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message));
        }
        Ok(())
    }
}
