//! A client's transaction of several statements and savepoints, and the session that runs a failed statement again.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{SegmentId, StatementNumber};
use rand::Rng;
use rand::rngs::StdRng;
use roaring::RoaringBitmap;

/// An attempt's number is its statement's position times this, plus the number of attempts before it.
const ATTEMPTS_PER_STATEMENT: u32 = 1000;

/// For each segment, some statement numbers or positions.
pub type Statements = BTreeMap<SegmentId, RoaringBitmap>;

/// The position, in its client's script, of the statement that an attempt was at.
pub fn position_of(attempt: u32) -> u32 {
    attempt / ATTEMPTS_PER_STATEMENT
}

#[derive(Clone, Default)]
pub struct Progress {
    /// The attempts that the session counts.
    pub counted: Statements,
    /// The positions of the statements that the client was told had succeeded, and has not rolled back.
    pub confirmed: Statements,
}

pub struct Script {
    pub progress: Progress,
    savepoint: Option<Progress>,
    length: u32,
    position: u32,
    attempts: u32,
    /// When the next attempt may begin, or when the present one is given up.
    pub due: Duration,
    /// The segments of the present attempt.
    pub targets: Vec<SegmentId>,
}

impl Script {
    pub fn new(random: &mut StdRng) -> Script {
        let (progress, savepoint, position, attempts, due, targets) = Default::default();
        Script { progress, savepoint, length: random.random_range(2..7), position, attempts, due, targets }
    }

    pub fn is_over(&self) -> bool {
        self.position == self.length
    }

    pub fn attempt(&self) -> StatementNumber {
        StatementNumber(self.position * ATTEMPTS_PER_STATEMENT + self.attempts)
    }

    pub fn retry(&mut self) {
        self.attempts += 1;
        assert!(self.attempts < ATTEMPTS_PER_STATEMENT);
    }

    pub fn count_on(&mut self, segment: SegmentId) {
        let attempt = self.attempt().0;
        self.progress.counted.entry(segment).or_default().insert(attempt);
    }

    /// Ends the statement. The client may then make a savepoint, or go back to one.
    pub fn succeed(&mut self, random: &mut StdRng) {
        for segment in std::mem::take(&mut self.targets) {
            self.count_on(segment);
            self.progress.confirmed.entry(segment).or_default().insert(self.position);
        }
        self.position += 1;
        self.attempts = 0;
        match random.random_range(0..4) {
            0 => self.savepoint = Some(self.progress.clone()),
            1 => self.progress = self.savepoint.clone().unwrap_or(self.progress.clone()),
            _ => {}
        }
    }
}
