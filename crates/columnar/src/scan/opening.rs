//! Opens a file for a scan, with the cheapest tests first.
//!
//! The zones in the file's summary have been asked already. A look-up then reads only the footer's parts for the
//! filters' columns, and a page of the key index. The other columns' parts are read only if a block is left after that.
//! If those are many, the key's own blocks come before them, since one file in sixteen passes its index by chance.
//!
//! Invariant: a file is opened under its own lock alone. Other cursors go on taking morsels, or open the next files.

use std::sync::Arc;

use disk::PendingReads;
use model::Result;

use super::Scan;
use super::lookup::Evidence;
use super::requests::Parts;
use crate::VisibleFile;
use crate::footer_cache::PartialFooter;
use crate::summaries::Summaries;

/// A look-up that has so many columns for each candidate block reads the key's values before the others' parts.
const COLUMNS_WORTH_A_BLOCK: usize = 16;

/// How far a scan has come with opening one file.
pub(super) struct Opening {
    pub position: usize,
    next: Step,
    /// A look-up has only the filters' columns, until it knows that a block is left.
    summaries: Summaries,
    /// For each of the scan's columns, its position among the file's if it is in `summaries`.
    stored: Vec<Option<usize>>,
    asks_key_index: bool,
    /// The blocks that nothing has ruled out, in ascending order. It is `None` until anything has been asked.
    candidates: Option<Vec<u32>>,
    /// What must come before the next step.
    reads: Option<Arc<PendingReads>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    RequestFirstParts,
    RequestIndexPages,
    AskKeyIndex,
    ReadKeys,
    Done,
}

/// A file from which morsels can be taken without reading anything.
pub(super) struct OpenFile {
    pub position: usize,
    pub stored: Vec<Option<usize>>,
    /// It may have only the filters' columns, if the file [is ruled out](Self::is_ruled_out).
    pub footer: Arc<PartialFooter>,
    /// The blocks that the key index left, in ascending order, if it was asked.
    pub candidates: Option<Vec<u32>>,
}

impl OpenFile {
    pub fn is_ruled_out(&self) -> bool {
        self.candidates.as_ref().is_some_and(Vec::is_empty)
    }
}

impl Opening {
    /// `possible` are all the file's blocks that zones did not rule out and no cursor has taken, if those are known.
    pub fn new(position: usize, asks_key_index: bool, possible: Option<Vec<u32>>) -> Opening {
        let mut candidates = possible.filter(|_| asks_key_index);
        candidates.iter_mut().for_each(|blocks| blocks.sort_unstable());
        Opening {
            position,
            next: Step::RequestFirstParts,
            summaries: Summaries::Some(Vec::new()),
            stored: Vec::new(),
            asks_key_index,
            candidates,
            reads: None,
        }
    }

    fn pending_reads(&self) -> Option<&Arc<PendingReads>> {
        self.reads.as_ref().filter(|reads| !reads.is_done())
    }

    /// Whether [`Self::advance`] would do anything.
    pub fn can_advance(&self) -> bool {
        self.next != Step::Done && self.pending_reads().is_none()
    }

    /// Whether all that [`Self::open`] needs has come.
    pub fn is_ready(&self) -> bool {
        self.next == Step::Done && self.pending_reads().is_none()
    }

    pub fn is_ruled_out(&self) -> bool {
        self.candidates.as_ref().is_some_and(Vec::is_empty)
    }

    /// Goes as far as it can without waiting, and returns what must come before it can go on.
    pub fn advance(&mut self, scan: &Scan) -> Result<Option<Arc<PendingReads>>> {
        loop {
            if let Some(reads) = self.pending_reads() {
                return Ok(Some(reads.clone()));
            }
            if self.next == Step::Done {
                return Ok(None);
            }
            let mut parts = Parts::of(scan, &scan.files[self.position]);
            self.next = scan.noting_misses(|| self.take_step(scan, &mut parts))?;
            let requests = parts.into_requests();
            // This is a miss even if the disk answers before anyone has to wait.
            if !requests.is_empty() {
                scan.note_miss();
            }
            self.reads = (!requests.is_empty()).then(|| Arc::new(disk::read_ahead(&scan.memory, &requests)));
        }
    }

    /// Returns the step after this one, and adds what that will read to `parts`.
    fn take_step(&mut self, scan: &Scan, parts: &mut Parts<'_>) -> Result<Step> {
        let file = &scan.files[self.position];
        if !self.asks_key_index {
            return self.request_all_parts(scan, parts);
        }
        if self.next == Step::RequestFirstParts {
            self.summaries = Summaries::of_columns(file, &scan.filtered)?;
            self.stored = scan.positions_among(&self.summaries)?;
            // A whole footer needs the whole summary, and so does a file that has none of the filters' columns.
            if !file.summary.is_by_column || self.stored.iter().all(Option::is_none) {
                self.complete_summaries(scan)?;
            }
            parts.add_footer(&self.summaries, &scan.first_columns(file, &self.stored))?;
            return Ok(Step::RequestIndexPages);
        }
        let stored = &self.stored;
        let footer = PartialFooter::load_with(file, &self.summaries, &scan.first_columns(file, stored))?;
        let candidates = self.candidates.get_or_insert_with(|| scan.possible_blocks(&footer, stored));
        if self.next == Step::RequestIndexPages && (scan.has_missed() || scan.evicts()) {
            scan.add_evidence(&footer, stored, candidates, Evidence::Index, parts);
            return Ok(Step::AskKeyIndex);
        }
        let evidence = if self.next == Step::ReadKeys { Evidence::Values } else { Evidence::Index };
        *candidates = scan.probe(file, &footer, stored, candidates.clone(), evidence)?;
        if candidates.is_empty() {
            return Ok(Step::Done);
        }
        let has_many_parts =
            file.summary.is_by_column && scan.columns.len() >= COLUMNS_WORTH_A_BLOCK * candidates.len();
        let are_parts_cached = || self.summaries.if_all().is_some() && PartialFooter::cached(file, stored).is_some();
        if evidence == Evidence::Index && has_many_parts && !are_parts_cached() {
            scan.add_evidence(&footer, stored, candidates, Evidence::Values, parts);
            return Ok(Step::ReadKeys);
        }
        self.request_all_parts(scan, parts)
    }

    fn request_all_parts(&mut self, scan: &Scan, parts: &mut Parts<'_>) -> Result<Step> {
        self.complete_summaries(scan)?;
        parts.add_footer(&self.summaries, &self.stored).map(|()| Step::Done)
    }

    fn complete_summaries(&mut self, scan: &Scan) -> Result<()> {
        if self.summaries.if_all().is_none() {
            self.summaries = Summaries::all(&scan.files[self.position])?;
            self.stored = scan.positions_among(&self.summaries)?;
        }
        Ok(())
    }

    /// Decodes whatever the cache lacks. The opening must [be ready](Self::is_ready).
    pub fn open(&self, scan: &Scan) -> Result<OpenFile> {
        assert!(self.next == Step::Done, "a file is opened after its last step");
        let file = &scan.files[self.position];
        let stored = self.stored.clone();
        let wanted = if self.is_ruled_out() { &scan.first_columns(file, &stored) } else { &stored };
        let footer = scan.noting_misses(|| PartialFooter::load_with(file, &self.summaries, wanted))?;
        Ok(OpenFile { position: self.position, stored, footer, candidates: self.candidates.clone() })
    }
}

impl Scan {
    /// Those of the `stored` columns whose parts of the footer are read before any block is known to be wanted.
    pub(super) fn first_columns(&self, file: &VisibleFile, stored: &[Option<usize>]) -> Vec<Option<usize>> {
        // A whole footer would have to be decoded again for the other columns.
        if self.lookup.is_none() || !file.summary.is_by_column {
            return stored.to_vec();
        }
        self.filters.iter().flat_map(|filter| &filter.columns).map(|&column| stored[column]).collect()
    }
}
