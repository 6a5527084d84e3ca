//! Collations: how texts are ordered, and which letters have cases.

/// The collation of a text, or the one under which a call runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Collation {
    /// The database's. It gives way to any other that it meets.
    #[default]
    Default,
    /// "C" and its synonyms: bytes decide the order, and only ASCII's letters have cases.
    C,
    /// "C.utf8": bytes decide the order, and all of Unicode's letters have cases.
    CUtf8,
    /// Two collations have met, or the text's is not known. Whatever needs one is refused.
    Indeterminate,
    /// "und-x-icu": Unicode's order and cases.
    Icu,
}

impl Collation {
    /// Each is at the position of its number.
    pub const ALL: [Self; 5] = [Self::Default, Self::C, Self::CUtf8, Self::Indeterminate, Self::Icu];

    /// The collation that COLLATE means by a name, if Ledgerline has it. `pg_c_utf8` is PostgreSQL 17's name.
    pub fn named(name: &str) -> Option<Self> {
        match name {
            "C" | "POSIX" | "default" | "ucs_basic" => Some(Self::C),
            "C.utf8" | "C.UTF-8" | "pg_c_utf8" => Some(Self::CUtf8),
            "und-x-icu" => Some(Self::Icu),
            _ => None,
        }
    }

    /// Whether it orders by bytes and knows only ASCII's letters, as operators do by themselves.
    pub fn is_plain(self) -> bool {
        matches!(self, Self::Default | Self::C)
    }

    /// The collation of a text that is made of two, neither of which takes precedence.
    #[must_use]
    pub fn combine(self, other: Self) -> Self {
        match (self, other) {
            (Self::Default, only) | (only, Self::Default) => only,
            _ if self == other => self,
            _ => Self::Indeterminate,
        }
    }
}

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
