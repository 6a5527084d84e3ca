//! How a text came by its collation.

use model::Collation;

/// A collation and how a text came by it, as in "Collation Support" in PostgreSQL's manual.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Derivation {
    pub collation: Collation,
    /// Whether a COLLATE clause in the same expression gave it. A column's or a variable's is implicit.
    pub is_explicit: bool,
}

impl Derivation {
    pub fn explicit(collation: Collation) -> Self {
        Self { collation, is_explicit: true }
    }

    pub fn implicit(collation: Collation) -> Self {
        Self { collation, is_explicit: false }
    }

    /// The derivation of a text that is made of two. An explicit collation overrides an implicit one.
    #[must_use]
    pub fn combine(self, other: Self) -> Self {
        match (self.is_explicit, other.is_explicit) {
            (true, false) => self,
            (false, true) => other,
            _ => Self { collation: self.collation.combine(other.collation), ..self },
        }
    }
}
