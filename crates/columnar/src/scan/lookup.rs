//! Finds the conditions that ask for a few values of a column, and skips the blocks that its key index rules out.

use expr::{ColumnId, CompareOp, Expr};
use model::{Result, Rule, Value};

use super::prune::{KeyRanges, bare_column};
use super::requests::Parts;
use super::{BlockReader, Queue, Scan, key_directory};
use crate::VisibleFile;
use crate::bloom::member;
use crate::fingerprints::VALUES_PER_CHANCE_MATCH;
use crate::footer::ColumnIndex;
use crate::footer_cache::PartialFooter;
use crate::summaries::Summaries;

/// An index is always asked for so few values. For more, that depends on [what it would save](is_worth_asking).
const FEW_VALUES: usize = 64;
/// With more than this, most blocks of any file would pass by chance.
const MAX_VALUES: usize = 8192;
/// So many of a table's files say whether a column has indexes.
const FILES_SAMPLED: usize = 4;

/// What rules blocks out.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Evidence {
    Index,
    /// The values themselves, which leave no block that the index let pass by chance.
    Values,
}

/// Something that is true of every row that passes a condition. Columns are positions among the scan's.
pub(super) enum Lookup {
    /// The column's value has one of these ascending [members](member).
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
            Expr::Or(parts) if parts.len() <= FEW_VALUES => {
                parts.iter().map(|part| Lookup::of(part, columns)).collect::<Option<_>>().map(Lookup::Any)
            }
            _ => None,
        }
    }

    pub fn of_members(column: usize, members: &[i64]) -> Option<Lookup> {
        let mut members = (members.len() <= MAX_VALUES).then(|| members.to_vec())?;
        members.sort_unstable();
        Some(Lookup::Members { column, members })
    }

    /// The ranges must be of integers. An equality or a list is a look-up as it stands, and is not made one again.
    pub fn of_ranges(ranges: &KeyRanges) -> Option<Lookup> {
        let members: Vec<i64> = ranges.ranges.iter().flat_map(|&(low, high)| low..=high).take(FEW_VALUES + 1).collect();
        Lookup::of_members(ranges.column, &members)
            .filter(|_| (ranges.ranges.len() + 1..=FEW_VALUES).contains(&members.len()))
    }

    pub fn all(parts: Vec<Lookup>) -> Option<Lookup> {
        (!parts.is_empty()).then_some(Lookup::All(parts))
    }

    /// Leaves out the long lists for which the scan's files seem to have no index.
    pub fn for_files(self, scan: &Scan) -> Result<Option<Lookup>> {
        let each = |parts: Vec<Lookup>| parts.into_iter().map(|part| part.for_files(scan)).collect::<Result<Vec<_>>>();
        match self {
            Lookup::Members { column, ref members } if members.len() > FEW_VALUES => {
                let Some(number) = scan.columns[column].1.number() else { return Ok(None) };
                for position in (0..scan.files.len()).step_by(scan.files.len().div_ceil(FILES_SAMPLED).max(1)) {
                    let summaries = Summaries::of_columns(&scan.files[position], &[number])?;
                    if summaries.find(number).is_some_and(|(_, column)| column.is_indexed) {
                        return Ok(Some(self));
                    }
                }
                Ok(None)
            }
            Lookup::Members { .. } => Ok(Some(self)),
            Lookup::All(parts) => Ok(Lookup::all(each(parts)?.into_iter().flatten().collect())),
            Lookup::Any(parts) => Ok(each(parts)?.into_iter().collect::<Option<_>>().map(Lookup::Any)),
        }
    }

    /// Calls `visit` with the column and the members of each list.
    fn for_each_list(&self, visit: &mut impl FnMut(usize, &[i64])) {
        match self {
            Lookup::Members { column, members } => visit(*column, members),
            Lookup::All(parts) | Lookup::Any(parts) => parts.iter().for_each(|part| part.for_each_list(visit)),
        }
    }

    /// Clears the flags of the blocks in which no row can pass. `ask` does that for one column and its members.
    fn rule_out(
        &self,
        is_candidate: &mut [bool],
        ask: &impl Fn(usize, &[i64], &mut [bool]) -> Result<()>,
    ) -> Result<()> {
        match self {
            Lookup::Members { column, members } => ask(*column, members, is_candidate),
            Lookup::All(parts) => parts.iter().try_for_each(|part| part.rule_out(is_candidate, ask)),
            Lookup::Any(parts) => {
                let before = is_candidate.to_vec();
                is_candidate.fill(false);
                for part in parts {
                    let mut for_part = before.clone();
                    part.rule_out(&mut for_part, ask)?;
                    is_candidate.iter_mut().zip(for_part).for_each(|(for_any, for_part)| *for_any |= for_part);
                }
                Ok(())
            }
        }
    }
}

/// Whether a file's index is likely to rule out a good part of so many candidate `blocks`, for less than reading them would cost.
/// The values are taken to be spread evenly over the table's `files`.
fn is_worth_asking(index: &ColumnIndex, values: usize, blocks: usize, files: usize) -> bool {
    let pages: usize = index.fingerprint_stripes.iter().map(|stripe| stripe.pages.len().min(values)).sum();
    let matches = values / VALUES_PER_CHANCE_MATCH + values / files;
    values <= FEW_VALUES || index.bloom_stripes.is_empty() && pages <= blocks && matches <= index.blocks.len()
}

impl Scan {
    /// Keeps those of the files at some positions that no key directory rules out. It may read the disk.
    pub(super) fn ask_directories(&self, files: &mut Vec<(usize, &VisibleFile)>) -> Result<()> {
        let Some(lookup) = self.lookup.as_ref().filter(|_| files.len() >= key_directory::MIN_FILES) else {
            return Ok(());
        };
        let ask = |column: usize, members: &[i64], is_candidate: &mut [bool]| {
            if let Some(number) = self.columns[column].1.number() {
                key_directory::rule_out(files.iter().map(|(_, file)| *file), number, members, is_candidate);
            }
            Ok(())
        };
        let mut is_candidate = vec![true; files.len()];
        lookup.rule_out(&mut is_candidate, &ask)?;
        if is_candidate.contains(&false) {
            self.rules.record(Rule::BloomFilterPruning);
            let mut flags = is_candidate.into_iter();
            files.retain(|_| flags.next() == Some(true));
        }
        Ok(())
    }

    /// Tells the key directories if many files are left whose own indexes must be asked.
    pub(super) fn note_files_to_ask(&self, queue: &Queue) -> Result<()> {
        let Some(lookup) = self.lookup.as_ref().filter(|_| queue.files.len() >= key_directory::MIN_FILES) else {
            return Ok(());
        };
        let mut columns = Vec::new();
        lookup.for_each_list(&mut |column, members| columns.extend((members.len() <= FEW_VALUES).then_some(column)));
        columns.dedup();
        let files = || queue.files.iter().map(|queued| self.files[queued.position].clone()).collect();
        let typical = &self.files[queue.files[queue.files.len() / 2].position];
        for (ty, origin) in columns.into_iter().map(|column| &self.columns[column]) {
            let Some(number) = origin.number() else { continue };
            if Summaries::of_columns(typical, &[number])?.find(number).is_some_and(|(_, column)| column.is_indexed) {
                key_directory::note_look_up((number, *ty), files, &self.memory);
            }
        }
        Ok(())
    }

    /// Adds what [`Self::probe`] may read, if these ascending blocks are the candidates.
    pub(super) fn add_evidence(
        &self,
        footer: &PartialFooter,
        stored: &[Option<usize>],
        blocks: &[u32],
        evidence: Evidence,
        parts: &mut Parts,
    ) {
        let mut add = |column: usize, members: &[i64]| {
            let Some(index) = stored[column].map(|position| footer.column(position)) else { return };
            if evidence == Evidence::Values {
                parts.add_blocks(index, blocks);
            } else if is_worth_asking(index, members.len(), blocks.len(), self.files.len()) {
                index.pages_for(members, blocks).for_each(|page| parts.add(page));
            }
        };
        self.lookup.iter().for_each(|lookup| lookup.for_each_list(&mut add));
    }

    /// Keeps those of some blocks that the look-up's evidence does not rule out. It may read the disk.
    pub(super) fn probe(
        &self,
        file: &VisibleFile,
        footer: &PartialFooter,
        stored: &[Option<usize>],
        mut blocks: Vec<u32>,
        evidence: Evidence,
    ) -> Result<Vec<u32>> {
        let Some(lookup) = &self.lookup else { return Ok(blocks) };
        let before = blocks.len();
        let ask = |column: usize, members: &[i64], is_candidate: &mut [bool]| {
            let Some(position) = stored[column] else { return Ok(()) };
            let index = footer.column(position);
            if evidence == Evidence::Index {
                let should_ask = is_worth_asking(index, members.len(), before, self.files.len());
                return if should_ask { index.rule_out(&*file.bytes, members, is_candidate) } else { Ok(()) };
            }
            let mut reader = BlockReader::default();
            for (block, is_candidate) in (0..).zip(is_candidate).filter(|(_, is_candidate)| **is_candidate) {
                let encoded = reader.read_alone(file, footer, (position, self.columns[column].0.layout()), block)?;
                let values = encoded.decode(None)?;
                let mut present = (0..values.len()).filter_map(|row| member(&Value::from_array(&values, row)));
                *is_candidate = present.any(|member| members.binary_search(&member).is_ok());
            }
            Ok(())
        };
        let mut is_candidate = vec![false; footer.blocks()];
        blocks.iter().for_each(|&block| is_candidate[block as usize] = true);
        lookup.rule_out(&mut is_candidate, &ask)?;
        blocks.retain(|&block| is_candidate[block as usize]);
        if blocks.len() < before {
            self.rules.record(Rule::BloomFilterPruning);
        }
        Ok(blocks)
    }
}

fn literal(expr: &Expr) -> Option<&Value> {
    if let Expr::Literal(value, _) = expr { Some(value) } else { None }
}
