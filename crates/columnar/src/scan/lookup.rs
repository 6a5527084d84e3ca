//! Finds the conditions that ask for a few values of a column, and skips the blocks that its key index rules out.

use expr::{ColumnId, CompareOp, Expr};
use model::{Result, Value};

use super::prune::{KeyRanges, bare_column};
use super::requests::Parts;
use crate::VisibleFile;
use crate::bloom::member;
use crate::footer::ColumnIndex;
use crate::footer_cache::PartialFooter;

/// With more values than this, too many blocks would pass by chance.
const MAX_VALUES: usize = 64;

/// Something that is true of every row that passes a condition. Columns are positions among the scan's.
pub(super) enum Lookup {
    /// The column's value has one of these [members](member).
    Members {
        column: usize,
        members: Vec<i64>,
    },
    All(Vec<Lookup>),
    Any(Vec<Lookup>),
}

impl Lookup {
    pub fn of(condition: &Expr, columns: &[ColumnId]) -> Option<Lookup> {
        let among = |sought: &Expr, values: &[&Value]| {
            let id = bare_column(sought)?.id;
            let members: Vec<i64> = values.iter().copied().filter_map(member).collect();
            Lookup::of_members(columns.iter().position(|column| *column == id)?, &members)
        };
        match condition {
            Expr::Compare(CompareOp::Eq, left, right) => match (&**left, &**right) {
                (sought, Expr::Literal(value, _)) | (Expr::Literal(value, _), sought) => among(sought, &[value]),
                _ => None,
            },
            Expr::InList(sought, items) if items.len() <= MAX_VALUES => {
                among(sought, &items.iter().map(literal).collect::<Option<Vec<_>>>()?)
            }
            Expr::And(parts) => Lookup::all(parts.iter().filter_map(|part| Lookup::of(part, columns)).collect()),
            Expr::Or(parts) if parts.len() <= MAX_VALUES => {
                parts.iter().map(|part| Lookup::of(part, columns)).collect::<Option<_>>().map(Lookup::Any)
            }
            _ => None,
        }
    }

    pub fn of_members(column: usize, members: &[i64]) -> Option<Lookup> {
        (members.len() <= MAX_VALUES).then(|| Lookup::Members { column, members: members.to_vec() })
    }

    /// The ranges must be of integers. An equality or a list is a look-up as it stands, and is not made one again.
    pub fn of_ranges(ranges: &KeyRanges) -> Option<Lookup> {
        let members: Vec<i64> = ranges.ranges.iter().flat_map(|&(low, high)| low..=high).take(MAX_VALUES + 1).collect();
        Lookup::of_members(ranges.column, &members).filter(|_| members.len() > ranges.ranges.len())
    }

    pub fn all(parts: Vec<Lookup>) -> Option<Lookup> {
        (!parts.is_empty()).then_some(Lookup::All(parts))
    }

    /// Adds the pages that [`Self::rule_out`] may read, if these ascending blocks are the candidates.
    pub fn add_pages(&self, footer: &PartialFooter, stored: &[Option<usize>], blocks: &[u32], pages: &mut Parts) {
        match self {
            Lookup::Members { column, members } => {
                let index = stored[*column].map(|position| footer.column(position));
                index.into_iter().flat_map(|index| index.pages_for(members, blocks)).for_each(|page| pages.add(page));
            }
            Lookup::All(parts) | Lookup::Any(parts) => {
                parts.iter().for_each(|part| part.add_pages(footer, stored, blocks, pages));
            }
        }
    }

    /// Clears the flags of the blocks in which no row can pass. `stored` places the scan's columns among the file's.
    pub fn rule_out(
        &self,
        file: &VisibleFile,
        footer: &PartialFooter,
        stored: &[Option<usize>],
        is_candidate: &mut [bool],
    ) -> Result<()> {
        match self {
            Lookup::Members { column, members } => {
                let index: Option<&ColumnIndex> = stored[*column].map(|position| footer.column(position));
                index.map_or(Ok(()), |index| index.rule_out(&*file.bytes, members, is_candidate))
            }
            Lookup::All(parts) => parts.iter().try_for_each(|part| part.rule_out(file, footer, stored, is_candidate)),
            Lookup::Any(parts) => {
                let before = is_candidate.to_vec();
                is_candidate.fill(false);
                for part in parts {
                    let mut for_part = before.clone();
                    part.rule_out(file, footer, stored, &mut for_part)?;
                    is_candidate.iter_mut().zip(for_part).for_each(|(for_any, for_part)| *for_any |= for_part);
                }
                Ok(())
            }
        }
    }
}

fn literal(expr: &Expr) -> Option<&Value> {
    if let Expr::Literal(value, _) = expr { Some(value) } else { None }
}
