//! Random choices that can be taken back, which is what lets a failing statement be shrunk.
//!
//! A statement is a tree of *parts*. Each part has a generator of its own, seeded by its parent, and that seed is its
//! name. Within a *pruned* part every chance fails and every choice is the first, so generators list their plainest
//! option first.
//!
//! Invariant: pruning a part does not change what is drawn in any part outside it.

use std::cell::{Cell, RefCell};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::errors::Mistake;

#[derive(Clone, Copy, PartialEq)]
pub struct Part(u64);

pub struct Dice {
    random: RefCell<SmallRng>,
    pruned: Vec<Part>,
    is_pruned: Cell<bool>,
    parts: RefCell<Vec<Part>>,
    names: Cell<u32>,
    /// How often an operand is offered the chance to be the statement's one mistake.
    mistake_percent: Cell<usize>,
    mistake: Cell<Option<Mistake>>,
}

impl Dice {
    pub fn new(seed: u64, pruned: &[Part]) -> Dice {
        let random = RefCell::new(SmallRng::seed_from_u64(seed));
        Dice {
            random,
            pruned: pruned.to_vec(),
            is_pruned: false.into(),
            parts: RefCell::default(),
            names: 0.into(),
            mistake_percent: 0.into(),
            mistake: None.into(),
        }
    }

    pub fn seed(&self) -> u64 {
        self.random.borrow_mut().random()
    }

    pub fn part<T>(&self, build: impl FnOnce() -> T) -> T {
        let (part, was_pruned) = (Part(self.seed()), self.is_pruned.get());
        if !was_pruned {
            self.parts.borrow_mut().push(part);
        }
        let parents = self.random.replace(SmallRng::seed_from_u64(part.0));
        self.is_pruned.set(was_pruned || self.pruned.contains(&part));
        let built = build();
        self.is_pruned.set(was_pruned);
        self.random.replace(parents);
        built
    }

    /// A part that is there this often, and that pruning removes.
    pub fn maybe<T>(&self, percent: usize, build: impl FnOnce() -> T) -> Option<T> {
        self.part(|| self.chance(percent).then(build))
    }

    /// A clause that is there this often.
    pub fn clause(&self, percent: usize, build: impl FnOnce() -> String) -> String {
        self.maybe(percent, build).map_or(String::new(), |clause| format!(" {clause}"))
    }

    /// Has one of the operands that are built from now on be a mistake, most likely.
    pub fn allow(&self, mistake: Mistake) {
        self.mistake.set(Some(mistake));
        self.mistake_percent.set(self.pick(&[40, 15, 5]));
    }

    /// That mistake, if the next operand is to be it.
    pub fn take_mistake(&self) -> Option<Mistake> {
        let percent = self.mistake_percent.get();
        if percent > 0 && self.part(|| self.chance(percent)) { self.mistake.take() } else { None }
    }

    /// One part, and up to `most` in all.
    pub fn several<T>(&self, most: usize, build: impl Fn() -> T) -> Vec<T> {
        let first = self.part(&build);
        std::iter::once(first).chain((1..most).filter_map(|_| self.maybe(40, &build))).collect()
    }

    /// The parts built so far, each before those inside it.
    pub fn parts(&self) -> Vec<Part> {
        self.parts.borrow().clone()
    }

    pub fn below(&self, bound: usize) -> usize {
        if self.is_pruned.get() { 0 } else { self.random.borrow_mut().random_range(0..bound) }
    }

    pub fn chance(&self, percent: usize) -> bool {
        self.below(100) >= 100 - percent
    }

    pub fn pick<T: Clone>(&self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn try_pick<T: Clone>(&self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let options: Vec<T> = options.into_iter().collect();
        (!options.is_empty()).then(|| self.pick(&options))
    }

    pub fn shuffled<T>(&self, mut items: Vec<T>) -> Vec<T> {
        items.shuffle(&mut *self.random.borrow_mut());
        items
    }

    /// One that the statement has not used yet.
    pub fn name(&self, prefix: &str) -> String {
        self.names.set(self.names.get() + 1);
        format!("{prefix}{}", self.names.get())
    }
}
