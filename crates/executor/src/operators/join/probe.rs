//! Joins batches of the probe side to a table.
//!
//! A batch's keys are looked up together. That gives candidate pairs, which the residual thins to matches. If keys
//! are unique and every row matches, as in most joins to a dimension, the probe side's columns pass on untouched.
//!
//! Invariant: however many matches a row has, and however wide they are, no step handles more than a batch of them.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use expr::Evaluator;
use memory::Account;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::copying::take;
use model::copying::{look_up, positions_of};
use model::masks::mask_of;
use model::{Batch, Result, Rule, SqlError, SqlState};
use plan::physical::JoinKind;

use super::band::Bounds;
use super::disjunction::{ArmLookups, without_repeats};
use super::keys::NONE;
use super::known_values::KnownValues;
use super::pairs::{Candidates, Pairs, Unmatched};
use super::spec::{JoinOutput, JoinSpec};
use super::table::{Members, Table};
use crate::operators::rowwise::keep;
use crate::rowset::block::Widths;
use crate::rowset::block::widest_value;
use crate::stream::Output;

/// The loop for each row is no worse once groups are larger than this.
const LOCKSTEP_ROUNDS: usize = 4;

/// One worker's.
pub struct Prober<'a> {
    spec: &'a JoinSpec,
    table: &'a Table,
    codes: Vec<u64>,
    known: KnownValues,
    /// The join's residual, unless it is known to be true of this batch's candidates.
    residual: Option<&'a (Evaluator, Vec<JoinOutput>)>,
    /// For each row of the last batch, if the kind of join needs to know.
    matched: Vec<bool>,
    /// Whether the band, if there is one, has left each row so far with one candidate at most.
    may_look_up: bool,
    unmatched: Unmatched,
    tried: ArmLookups,
}

impl<'a> Prober<'a> {
    pub fn new(spec: &'a JoinSpec, table: &'a Table, memory: &Account) -> Self {
        Self {
            spec,
            table,
            codes: Vec::new(),
            known: KnownValues::new(memory),
            residual: None,
            matched: Vec::new(),
            may_look_up: spec.rules.is_enabled(Rule::DisjointBandLookup),
            unmatched: Unmatched::new(memory),
            tried: ArmLookups::default(),
        }
    }

    /// Joins an arranged batch. When the build side comes in chunks, `earlier` says which rows have matched in other
    /// chunks, and only in the last is it known which rows have no match at all.
    pub async fn probe(
        &mut self,
        batch: &Batch,
        earlier: Option<&BooleanBuffer>,
        is_last_chunk: bool,
        output: &Output,
    ) -> Result<()> {
        if is_last_chunk
            && earlier.is_none()
            && self.changes_nothing()
            && self.spec.rules.try_fire(Rule::UnreadJoinBypass)
        {
            let unpaired = Pairs { probe: None, build: UInt32Array::new_null(batch.rows()) };
            output.emit(self.assemble(&self.spec.outputs, batch, &unpaired)?).await;
            return Ok(());
        }
        let mut groups = self.table.find(self.spec, batch, &mut self.codes, &mut self.known)?;
        if self.spec.tracks_probe_rows() {
            self.matched.clear();
            self.matched.extend(earlier.into_iter().flatten());
            self.matched.resize(batch.rows(), false);
        }
        self.residual = self.spec.residual.as_ref();
        let members = if self.look_up_in_band(batch, &mut groups) { &Members::Identity } else { &self.table.members };
        match members {
            _ if self.spec.needs_only_keys() => {
                self.matched.iter_mut().zip(groups).for_each(|(matched, group)| *matched |= group != NONE);
            }
            _ if let (Some(disjunction), Some(indexes)) = (&self.spec.disjunction, &self.table.arms)
                && let Some(arms) = disjunction.find(indexes, &self.spec.probe.payload_of(batch), &groups) =>
            {
                self.spec.rules.record(Rule::DisjunctiveJoin);
                self.tried.groups = groups;
                for (groups, arm) in arms.into_iter().zip(&indexes.arms) {
                    self.expand(batch, &groups, (&arm.starts, &arm.members), arm.bounds.as_ref(), output).await?;
                    self.tried.arms.push(groups);
                }
                self.tried = ArmLookups::default();
            }
            Members::Many { starts, rows } => {
                self.expand(batch, &groups, (starts, rows), self.table.bounds.as_ref(), output).await?;
            }
            members if is_last_chunk && earlier.is_none() && self.can_pad_in_place(batch) => {
                members.pick_one(&mut groups);
                output.emit(self.pad_in_place(batch, groups)?).await;
                return Ok(());
            }
            members => {
                let (probe, mut build) = found(groups);
                members.pick_one(&mut build);
                let pairs = Pairs { probe: probe.map(Into::into), build: build.into() };
                self.offer(batch, pairs, 0, output).await?;
            }
        }
        if is_last_chunk && self.spec.tracks_probe_rows() {
            output.emit(self.verdicts(batch)?).await;
        }
        Ok(())
    }

    /// Replaces each row's group by the one member that it could match, if the band leaves no row more than one.
    fn look_up_in_band(&mut self, batch: &Batch, groups: &mut [u32]) -> bool {
        let Table { members: Members::Many { starts, rows }, bounds: Some(bounds), arms: None, .. } = self.table else {
            return false;
        };
        let Some(band) = self.spec.band.as_ref().filter(|_| self.may_look_up) else { return false };
        let positions = band.locate(&self.spec.probe.payload_of(batch), bounds);
        let Some(positions) = positions.filter(|positions| bounds.are_disjoint_for(positions)) else {
            self.may_look_up = false;
            return false;
        };
        self.spec.rules.record(Rule::BandJoin);
        self.spec.rules.record(Rule::DisjointBandLookup);
        bounds.look_up(&positions, starts, rows, groups);
        self.residual.take_if(|_| band.decides(&positions, bounds));
        true
    }

    pub fn matched(&self) -> BooleanBuffer {
        mask_of(&self.matched, |matched| matched)
    }

    /// Whether each probe row is output once, and as it is, whether it matches or not.
    fn changes_nothing(&self) -> bool {
        self.spec.kind == JoinKind::Left
            && self.spec.residual.is_none()
            && self.spec.build_payload.is_empty()
            && !matches!(self.table.members, Members::Many { .. })
    }

    fn can_pad_in_place(&self, batch: &Batch) -> bool {
        matches!(self.spec.kind, JoinKind::Left | JoinKind::Single)
            && self.residual.is_none()
            && !self.table.is_empty()
            && batch.rows() * self.table.widest_row <= BATCH_BYTES
    }

    /// A left join in which each row has one partner or [`NONE`]: its own columns pass on untouched.
    fn pad_in_place(&self, batch: &Batch, mut partners: Vec<u32>) -> Result<Batch> {
        let has_partner = NullBuffer::new(mask_of(&partners, |partner| partner != NONE));
        partners.iter_mut().for_each(|partner| *partner = if *partner == NONE { 0 } else { *partner });
        let build = UInt32Array::new(partners.into(), (has_partner.null_count() > 0).then_some(has_partner));
        self.assemble(&self.spec.outputs, batch, &Pairs { probe: None, build })
    }

    /// Pairs each row with all the members of its group.
    async fn expand(
        &mut self,
        batch: &Batch,
        groups: &[u32],
        (starts, members): (&[u32], &[u32]),
        bounds: Option<&Bounds>,
        output: &Output,
    ) -> Result<()> {
        let span = |group: u32| starts[group as usize] as usize..starts[group as usize + 1] as usize;
        let grouped = (0..).zip(groups).filter(|(_, group)| **group != NONE);
        let mut spans: Vec<(u32, Range<usize>)> = Vec::with_capacity(groups.len());
        spans.extend(grouped.map(|(row, &group)| (row, span(group))));
        if !self.spec.outputs_pairs() && self.spec.residual.is_none() {
            // A group's rows all match together, so a group is marked only the first time.
            for (_, span) in spans {
                if !self.table.matched[members[span.start] as usize].load(Relaxed) {
                    members[span].iter().for_each(|&row| self.table.matched[row as usize].store(true, Relaxed));
                }
            }
            return Ok(());
        }
        if let Some(condition) = &self.spec.probe_condition
            && spans.iter().any(|(_, span)| span.len() > 1)
        {
            let may_match = condition.may_match(&self.spec.probe.payload_of(batch));
            spans.retain(|(row, _)| may_match.value(*row as usize));
        }
        let payload = self.spec.probe.payload_of(batch);
        let band = self.spec.band.as_ref().zip(bounds);
        let Some((bounds, positions)) = band.and_then(|(band, it)| Some((it, band.locate(&payload, it)?))) else {
            return self.pair(batch, spans, None, members, output).await;
        };
        self.spec.rules.record(Rule::BandJoin);
        for layer in bounds.layers() {
            let mut spans = spans.clone();
            bounds.keep_layer(layer, &mut spans);
            let whole = self.settles_build_rows().then(|| spans.clone());
            bounds.narrow(&positions, &mut spans);
            self.pair(batch, spans, whole.as_deref(), members, output).await?;
        }
        Ok(())
    }

    /// Whether a build row's first match settles it.
    fn settles_build_rows(&self) -> bool {
        matches!(self.spec.kind, JoinKind::RightSemi | JoinKind::RightAnti)
    }

    /// Pairs each row with a span of the members. `whole` has the spans as they were before a band narrowed them.
    async fn pair(
        &mut self,
        batch: &Batch,
        mut spans: Vec<(u32, Range<usize>)>,
        whole: Option<&[(u32, Range<usize>)]>,
        members: &[u32],
        output: &Output,
    ) -> Result<()> {
        let widest_probe_row = self.payload(batch).iter().map(|column| widest_value(column)).sum();
        let mut candidates = Candidates::default();
        if self.settles_build_rows() {
            let mut open = Vec::new();
            for ((row, span), (_, group)) in
                spans.iter().zip(whole.unwrap_or(&spans)).filter(|(it, _)| !it.1.is_empty())
            {
                let mut span = span.start - group.start..span.end - group.start;
                while !span.is_empty() {
                    self.unmatched.take(&members[group.clone()], &mut span, &self.table.matched, &mut open);
                    let mut rest = &open[..];
                    while let Some(pairs) = candidates.fill(*row, &mut rest) {
                        self.offer(batch, pairs, widest_probe_row, output).await?;
                    }
                }
                memory::checkpoint();
            }
            return self.offer(batch, candidates.take(), widest_probe_row, output).await;
        }
        // While most rows have a candidate left, each is paired with just its next one. That takes no loop for each row.
        for _ in 0..LOCKSTEP_ROUNDS {
            spans
                .retain(|(row, span)| !(span.is_empty() || self.spec.needs_one_match() && self.matched[*row as usize]));
            if spans.len() * 2 < batch.rows() {
                break;
            }
            let probe =
                (spans.len() < batch.rows()).then(|| spans.iter().map(|(row, _)| *row).collect::<Vec<_>>().into());
            let build: Vec<u32> = spans.iter().map(|(_, span)| members[span.start]).collect();
            spans.iter_mut().for_each(|(_, span)| span.start += 1);
            self.offer(batch, Pairs { probe, build: build.into() }, 0, output).await?;
        }
        // If one match settles a probe row, it is tried with a few members first, and with more only while it has none.
        let mut quota = if self.spec.needs_one_match() { 2 } else { usize::MAX };
        while !spans.is_empty() {
            for (row, span) in &mut spans {
                let mut rest = &members[span.start..][..span.len().min(quota)];
                span.start += rest.len();
                while let Some(pairs) = candidates.fill(*row, &mut rest) {
                    self.offer(batch, pairs, widest_probe_row, output).await?;
                }
            }
            self.offer(batch, candidates.take(), widest_probe_row, output).await?;
            spans.retain(|(row, span)| !span.is_empty() && !self.matched[*row as usize]);
            quota = quota.saturating_mul(4);
        }
        Ok(())
    }

    fn payload<'b>(&self, batch: &'b Batch) -> &'b [ArrayRef] {
        &batch.columns()[..self.spec.probe.payload_columns()]
    }

    /// Handles candidates, in as many steps as their width calls for. `widest_probe_row` is 0 if no row repeats.
    async fn offer(&mut self, batch: &Batch, pairs: Pairs, widest_probe_row: usize, output: &Output) -> Result<()> {
        let table = self.table;
        let pairs = match &table.arms {
            Some(indexes) if !self.tried.groups.is_empty() => without_repeats(pairs, indexes, &self.tried),
            _ => pairs,
        };
        let payload = self.payload(batch);
        let mut done = 0;
        let mut most = usize::MAX;
        // Rows that do not repeat already fit in a batch.
        let probe_widths = LazyCell::new(|| Widths::of(if widest_probe_row == 0 { &[] } else { payload }));
        while done < pairs.build.len() {
            let pair_bytes = |pair: usize| {
                probe_widths.row(pairs.probe_row(pair) as usize) + table.row_bytes(pairs.build.value(pair))
            };
            let count = fitting(done..pairs.build.len(), widest_probe_row + table.widest_row, pair_bytes).min(most);
            let matches = match self.matches(batch, pairs.slice(done, count)) {
                // An expression refuses to make too much text at once.
                Err(error) if error.state == SqlState::OUT_OF_MEMORY && count > 1 => {
                    most = count / 2;
                    continue;
                }
                matches => matches?,
            };
            self.record(&matches)?;
            if self.spec.outputs_pairs() {
                output.emit(self.assemble(&self.spec.outputs, batch, &matches)?).await;
            } else {
                output.still_working().await;
            }
            done += count;
        }
        Ok(())
    }

    fn matches(&self, batch: &Batch, pairs: Pairs) -> Result<Pairs> {
        let Some((residual, sources)) = self.residual else { return Ok(pairs) };
        let holds = residual.select(&self.assemble(sources, batch, &pairs)?)?;
        let count = holds.count_set_bits();
        if count == holds.len() {
            return Ok(pairs);
        }
        let kept = positions_of(&holds);
        let build = look_up(pairs.build.values(), &kept, |row| row);
        let probe = pairs.probe.as_ref().map(|rows| look_up(rows.values(), &kept, |row| row)).unwrap_or(kept);
        Ok(Pairs { probe: Some(probe.into()), build: build.into() })
    }

    fn record(&mut self, matches: &Pairs) -> Result<()> {
        if self.spec.tracks_build_rows() {
            for flag in matches.build.values().iter().map(|&row| &self.table.matched[row as usize]) {
                // Reading first keeps a popular row's cache line shared between workers.
                if !flag.load(Relaxed) {
                    flag.store(true, Relaxed);
                }
            }
        }
        if self.spec.tracks_probe_rows() {
            let mut matched_twice = false;
            for pair in 0..matches.build.len() {
                matched_twice |= std::mem::replace(&mut self.matched[matches.probe_row(pair) as usize], true);
            }
            if matched_twice && self.spec.kind == JoinKind::Single {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
            }
        }
        Ok(())
    }

    fn assemble(&self, sources: &[JoinOutput], batch: &Batch, pairs: &Pairs) -> Result<Batch> {
        let column = |source: &JoinOutput| match (*source, &pairs.probe) {
            (JoinOutput::Probe(position), None) => Ok(batch.column(position).clone()),
            (JoinOutput::Probe(position), Some(rows)) => take(batch.column(position), rows),
            (JoinOutput::Build(position), _) => self.table.columns[position].gather(&pairs.build),
            (JoinOutput::Mark, _) => Err(SqlError::internal("a mark is not a column of a pair")),
        };
        Ok(Batch::new(sources.iter().map(column).collect::<Result<_>>()?, pairs.build.len()))
    }

    /// The probe rows that are output by themselves, now that it is known which have matched.
    fn verdicts(&self, batch: &Batch) -> Result<Batch> {
        let matched = self.matched();
        let payload = self.spec.probe.payload_of(batch);
        let kept = match self.spec.kind {
            JoinKind::Mark(_) => payload,
            JoinKind::LeftSemi => keep(payload, matched.clone())?,
            _ => keep(payload, !&matched)?,
        };
        let column = |source: &JoinOutput| match *source {
            JoinOutput::Probe(position) => kept.column(position).clone(),
            JoinOutput::Build(position) => new_null_array(&self.spec.build.layouts[position].data_type(), kept.rows()),
            JoinOutput::Mark => Arc::new(BooleanArray::new(matched.clone(), None)),
        };
        Ok(Batch::new(self.spec.outputs.iter().map(column).collect(), kept.rows()))
    }
}

/// The rows that have a group, or `None` if all have, and those groups.
fn found(groups: Vec<u32>) -> (Option<Vec<u32>>, Vec<u32>) {
    if !groups.contains(&NONE) {
        return (None, groups);
    }
    let rows = positions_of(&mask_of(&groups, |group| group != NONE));
    let groups = look_up(&groups, &rows, |group| group);
    (Some(rows), groups)
}

/// How many of these items make one batch: at least one. They are measured only if the widest might not fit.
fn fitting(items: Range<usize>, widest: usize, bytes: impl Fn(usize) -> usize) -> usize {
    if items.len() * widest <= BATCH_BYTES {
        return items.len();
    }
    let mut total = 0;
    let fits = |item: &usize| {
        total += bytes(*item);
        total <= BATCH_BYTES
    };
    items.take_while(fits).count().max(1)
}

/// Outputs the build rows that a right or full join owes, once every probe row has been seen.
pub async fn emit_build_rows(spec: &JoinSpec, table: &Table, output: &Output) -> Result<()> {
    let wanted = spec.kind == JoinKind::RightSemi;
    for (flags, first) in table.matched.chunks(BATCH_ROWS).zip((0u32..).step_by(BATCH_ROWS)) {
        let flagged = (first..).zip(flags).filter(|(_, flag)| flag.load(Relaxed) == wanted);
        let rows = UInt32Array::from_iter_values(flagged.map(|(row, _)| row).collect::<Vec<_>>());
        let mut done = 0;
        while done < rows.len() {
            let count = fitting(done..rows.len(), table.widest_row, |i| table.row_bytes(rows.value(i)));
            let column = |source: &JoinOutput| match *source {
                JoinOutput::Build(position) => table.columns[position].gather(&rows.slice(done, count)),
                JoinOutput::Probe(position) => Ok(new_null_array(&spec.probe.layouts[position].data_type(), count)),
                JoinOutput::Mark => unreachable!("a mark join outputs no build rows"),
            };
            let batch = Batch::new(spec.outputs.iter().map(column).collect::<Result<_>>()?, count);
            output.emit(batch).await;
            done += count;
        }
    }
    Ok(())
}
