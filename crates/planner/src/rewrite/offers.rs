//! The rewrites that a pass leaves to [trials](crate::trials), because only their cost can tell whether they help.

use expr::ColumnId;
use plan::logical::CteId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Offer {
    CopyCte(CteId),
    /// Names the column that numbers the sets.
    SeparateSets(ColumnId),
    /// Names the first key of the grouping.
    GroupUnionInputs(ColumnId),
    /// Names the first output of the first of the groupings.
    MergeGroupings(ColumnId),
}

#[derive(Default)]
pub struct Offers {
    pub made: Vec<Offer>,
    pub taken: Vec<Offer>,
}

impl Offers {
    /// Makes an offer, and returns whether it is taken.
    pub fn make(&mut self, offer: Offer) -> bool {
        self.made.push(offer);
        self.taken.contains(&offer)
    }
}
