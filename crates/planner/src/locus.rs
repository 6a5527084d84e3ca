//! Where a result's rows lie.
//!
//! Invariant: a locus may forget what is true, and never claims what is not. Forgetting costs a motion; a false
//! claim loses rows from a join or splits a group.

use std::collections::HashMap;

use expr::{ColumnId, Expr};
use model::SegmentId;
use plan::physical::Gang;
use tinyvec::ArrayVec;

use crate::scalar::uncast;

/// The most keys that the planner hashes on, or remembers a table to be hashed on.
pub const MAX_KEYS: usize = 4;

/// A value that rows can be hashed on. Expressions that differ only by harmless casts are one term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(u32);

impl From<ColumnId> for Term {
    fn from(id: ColumnId) -> Self {
        Term(id.0)
    }
}

/// Numbers the terms that are not columns, from the top down.
#[derive(Default)]
pub struct Terms(HashMap<Expr, Term>);

impl Terms {
    pub fn of(&mut self, expr: &Expr) -> Term {
        self.find(expr).unwrap_or_else(|| {
            let term = Term(u32::MAX - self.0.len() as u32);
            // Two evaluations of a volatile expression are two values, so nothing may ever equal it.
            let key = if expr.is_volatile() { Expr::bigint(term.0.into()) } else { uncast(expr).clone() };
            self.0.insert(key, term);
            term
        })
    }

    pub fn find(&self, expr: &Expr) -> Option<Term> {
        match uncast(expr) {
            Expr::Column(column) => Some(column.id.into()),
            other => self.0.get(other).copied(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sites {
    /// Made of constants, so that any site can compute all the rows.
    Anywhere,
    /// Every segment has all the rows, and the same ones. The one exception is the rows to delete from a narrow
    /// replicated table, which are right only on the segments that have it; see `place::write`.
    Replicated,
    Coordinator,
    One(SegmentId),
    /// Each row is on one segment.
    Spread,
}

impl Sites {
    /// Whether several sites can each supply all the rows.
    pub fn has_copies(self) -> bool {
        matches!(self, Sites::Anywhere | Sites::Replicated)
    }

    pub fn is_single(self) -> bool {
        matches!(self, Sites::Coordinator | Sites::One(_))
    }

    /// Whether each site of `place` has all of these rows without a motion.
    pub fn is_whole_at(self, place: Sites) -> bool {
        match self {
            Sites::Anywhere => true,
            Sites::Replicated => !matches!(place, Sites::Coordinator | Sites::Anywhere),
            Sites::Spread => false,
            single => single == place,
        }
    }

    /// The sites that together have each row exactly once.
    pub fn gang(self, any_segment: SegmentId) -> Gang {
        match self {
            Sites::Anywhere | Sites::Coordinator => Gang::Coordinator,
            Sites::Replicated => Gang::One(any_segment),
            Sites::One(segment) => Gang::One(segment),
            Sites::Spread => Gang::All,
        }
    }
}

/// A sorted set of terms that have the same value in every row.
type Equals = ArrayVec<[Term; 6]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Locus {
    pub sites: Sites,
    /// If there are any, each row is on the segment that they hash to. Rows that are spread without keys are *strewn*.
    keys: ArrayVec<[Equals; MAX_KEYS]>,
    /// The number of segments over which the keys are hashed, if that is fewer than the cluster has. Such rows are not
    /// co-located with rows that a motion redistributes on the same keys.
    narrow_segments: Option<u16>,
}

impl From<Sites> for Locus {
    fn from(sites: Sites) -> Self {
        Self { sites, keys: ArrayVec::new(), narrow_segments: None }
    }
}

impl Locus {
    pub fn hashed(sites: Sites, terms: impl ExactSizeIterator<Item = Term>) -> Self {
        if terms.len() > MAX_KEYS {
            return sites.into();
        }
        Self { sites, keys: terms.map(|term| Equals::from_iter([term])).collect(), narrow_segments: None }
    }

    /// The same keys, hashed over so many segments, or with `None` over all.
    #[must_use]
    pub fn over(self, narrow_segments: Option<u16>) -> Self {
        Self { narrow_segments: narrow_segments.filter(|_| !self.keys.is_empty()), ..self }
    }

    pub fn narrow_segments(&self) -> Option<u16> {
        self.narrow_segments
    }

    pub fn is_strewn(&self) -> bool {
        self.sites == Sites::Spread && self.keys.is_empty()
    }

    /// For each key in turn, the position of one of `terms` that equals it.
    pub fn keys_among(&self, terms: impl Iterator<Item = Term> + Clone) -> Option<ArrayVec<[usize; MAX_KEYS]>> {
        if self.keys.is_empty() {
            return None;
        }
        self.keys.iter().map(|equals| terms.clone().position(|term| equals.contains(&term))).collect()
    }

    /// Whether rows that agree in these terms are on one site.
    pub fn keeps_together(&self, terms: &[Term]) -> bool {
        self.sites != Sites::Spread || self.keys_among(terms.iter().copied()).is_some()
    }

    pub fn is_hashed_on(&self, terms: impl ExactSizeIterator<Item = Term>) -> bool {
        !self.keys.is_empty()
            && terms.len() == self.keys.len()
            && self.keys.iter().zip(terms).all(|(equals, term)| equals.contains(&term))
    }

    /// Notes that two terms are equal in every row.
    pub fn equate(&mut self, a: Term, b: Term) {
        for equals in &mut self.keys {
            let has_a = equals.contains(&a);
            let has_b = equals.contains(&b);
            if has_a != has_b {
                add_term(equals, if has_a { b } else { a });
            }
        }
    }

    /// Notes that `copy` is either NULL or equal to `source`. The result holds only for the rows in which it is not NULL.
    pub fn add_nullable_copy(&mut self, source: Term, copy: Term) {
        for equals in self.keys.iter_mut().filter(|equals| equals.contains(&source) && !equals.contains(&copy)) {
            add_term(equals, copy);
        }
    }

    /// The locus of the same rows, known only by new names. Each pair is a new name and an old one.
    #[must_use]
    pub fn renamed(&self, names: impl Iterator<Item = (ColumnId, ColumnId)> + Clone) -> Self {
        self.with_keys(self.keys.iter().map(|equals| {
            let kept = names.clone().filter(|(_, old)| equals.contains(&(*old).into()));
            kept.map(|(new, _)| new.into()).take(equals.capacity()).collect()
        }))
    }

    /// Forgets all terms but these, so that loci which differ in nothing useful compare equal.
    #[must_use]
    pub fn known_by(&self, terms: &[Term]) -> Self {
        self.with_keys(
            self.keys.iter().map(|equals| equals.iter().copied().filter(|term| terms.contains(term)).collect()),
        )
    }

    /// Returns the locus of the union of two results on the same sites. It keeps only the hash terms that both have.
    #[must_use]
    pub fn shared_with(&self, other: &Locus) -> Self {
        if self.keys.len() != other.keys.len() || self.narrow_segments != other.narrow_segments {
            return self.sites.into();
        }
        let both =
            |(own, others): (&Equals, &Equals)| own.iter().copied().filter(|term| others.contains(term)).collect();
        self.with_keys(self.keys.iter().zip(&other.keys).map(both))
    }

    fn with_keys(&self, keys: impl Iterator<Item = Equals>) -> Self {
        let keys: ArrayVec<[Equals; MAX_KEYS]> = keys.collect();
        if keys.iter().any(|equals| equals.is_empty()) { self.sites.into() } else { Self { keys, ..*self } }
    }
}

/// A set that is full forgets its first term.
fn add_term(equals: &mut Equals, term: Term) {
    if equals.len() == equals.capacity() {
        equals.remove(0);
    }
    equals.push(term);
    equals.sort_unstable();
}

/// How rows get from one locus to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Move {
    #[default]
    Stay,
    Gather,
    Broadcast,
    /// For a join's build side: see [`plan::physical::TableBroadcast`].
    BroadcastTable,
    Redistribute,
    RoundRobin,
}
