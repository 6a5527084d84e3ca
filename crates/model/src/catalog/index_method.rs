//! The method that an index was declared with. Every index works alike, but tools compare it with their own definitions.

use strum::{EnumString, IntoStaticStr};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, EnumString, IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum IndexMethod {
    #[default]
    Btree,
    Hash,
    Gist,
    Gin,
    Spgist,
    Brin,
}

impl IndexMethod {
    pub const ALL: [Self; 6] = [Self::Btree, Self::Hash, Self::Gist, Self::Gin, Self::Spgist, Self::Brin];

    /// PostgreSQL's id for it.
    pub fn oid(self) -> u32 {
        match self {
            Self::Btree => 403,
            Self::Hash => 405,
            Self::Gist => 783,
            Self::Gin => 2742,
            Self::Spgist => 4000,
            Self::Brin => 3580,
        }
    }

    pub fn name(self) -> &'static str {
        self.into()
    }
}
