//! Narrows a group of build rows to those that a range condition could hold for.
//!
//! `t BETWEEN b.starts AND b.ends` says that a build row has a *floor* that `t` must reach, and a *ceiling* that it
//! must not pass. Each group is sorted by floor, and remembers the highest ceiling so far. The rows worth trying are
//! then one stretch of it: from the first whose highest ceiling reaches the probe value, to the last whose floor is
//! reached. Where intervals do not nest, that is exactly the matches, and a join on ranges alone is not quadratic.
//!
//! One long interval would put all that it covers into every stretch. So a group is divided into *layers*, by how many
//! places later a row is in the order of ceilings than in that of floors, and each layer has a stretch of its own.
//!
//! Where a group's intervals do not overlap, as the versions of a dimension's row do not, a probe row has [one candidate](Bounds::look_up)
//! at most, and the join goes on as if its keys were unique.
//!
//! Floors and ceilings are 64-bit numbers. A value that is wider is replaced by its rank on a [`Scale`]. Computed values
//! that take far more room than their rows are ranked by their first bytes alone.
//!
//! Invariant: it only ever leaves out rows for which the residual is not true. Unless the band [decides](Band::decides), the
//! residual has the last word, so NULLs and a side that cannot be computed need no care here.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, BinaryArray, BinaryBuilder};
use arrow::buffer::BooleanBuffer;
use expr::{ColumnId, Context, Evaluator, Expr};
use model::{Batch, Layout, Result};
use plan::lookup::{self, Sides, Strictness};

use super::keys::NONE;
use super::narrow_limits::NarrowLimits;
use super::scale::Scale;
use super::search::partition_points;
use crate::operators::rowwise::usual_batches;
use crate::rowset::key::{Key, KeyValues};
use crate::rowset::{CACHED_ROWS, oversize, prefetch};

/// A group of up to this many members is not searched: all are tested.
const FEW: usize = 8;
/// The limits of so few members are in the first cache as they are.
const CACHED_MEMBERS: usize = 1024;
/// If most spans have more members than this, all are [searched together](super::search).
const LONG_SPAN: usize = 256;
/// Wide values are not ranked if no group has more members than this.
const MAX_UNRANKED_MEMBERS: u32 = 16;
/// The rows of each layer are displaced up to 2 to this power times as far as those of the one before.
const LAYER_BITS: u32 = 3;
/// The wide values of a build side are kept whole if they take no more than this beyond the size of its rows.
const MAX_EXTRA_BYTES: usize = 16 << 20;
/// A number of any type fits in so many bytes, with another that breaks its ties.
const MIN_PREFIX_BYTES: usize = 80;

pub const FLOOR: usize = 0;
pub const CEILING: usize = 1;

/// One side of a comparison, over its own side's payload.
pub struct End {
    value: Evaluator,
    tie_breaker: Option<(Evaluator, bool)>,
    unless: Option<Evaluator>,
    is_upper: bool,
    /// The position in the payload of the column of strings that it is, if it is no more than that.
    pub string_column: Option<usize>,
}

pub struct Limit {
    pub probe: End,
    pub build: End,
    pub is_ranked: bool,
    /// Whether equal values are known not to match.
    is_strict: bool,
}

pub struct Band {
    /// A [`FLOOR`] and a [`CEILING`].
    pub limits: [Option<Limit>; 2],
    /// Whether the residual says nothing besides.
    is_whole_residual: bool,
}

/// For the floor and the ceiling: how many bytes of each value are ranked, unless all are.
type Prefixes = [Option<usize>; 2];

/// The floor and the ceiling of each build row.
pub struct Measures {
    limits: [Vec<i64>; 2],
    scales: Arc<[Option<Scale>; 2]>,
    prefixes: Prefixes,
}

pub struct Bounds {
    /// Beside each of a table's members.
    floors: Vec<i64>,
    /// Beside each member, the highest ceiling of its group's layer up to it.
    highest: Vec<i64>,
    /// The same two for [`Self::look_up`], if the table is large and the intervals of no group overlap.
    narrow: Option<NarrowLimits>,
    /// Whether the table's rows have been put in the order of its members.
    pub are_members_in_place: bool,
    /// The least by which a floor is above the ceilings before it in its layer.
    min_gap: i64,
    /// Beside each member, unless all are in the first.
    layers: Vec<u8>,
    /// One bit for each layer that some group has.
    used_layers: u32,
    scales: Arc<[Option<Scale>; 2]>,
    prefixes: Prefixes,
}

/// For each probe row: the highest floor that it reaches, and the ceiling below which it has passed all.
pub struct Positions([Vec<i64>; 2]);

impl Band {
    /// `None` if the residual limits no value of one side by a value of the other.
    pub fn of(residual: &Expr, probe: &[ColumnId], build: &[ColumnId], context: &Context) -> Result<Option<Band>> {
        let Some(band) = Sides(&|id| build.contains(&id)).band(residual) else { return Ok(None) };
        let end = |lookup::End { value, tie_breaker, unless }, side: &[ColumnId], is_upper| -> Result<End> {
            let compile = |expr: &Expr| Evaluator::new(expr, side, context);
            let is_string = tie_breaker.is_none() && matches!(value.ty().layout(), Layout::Text | Layout::Bytes);
            let column = value.as_column().filter(|_| is_string);
            Ok(End {
                string_column: column.and_then(|column| side.iter().position(|id| *id == column.id)),
                value: compile(&value)?,
                tie_breaker: tie_breaker
                    .map(|it| compile(&it.value).map(|value| (value, it.descending)))
                    .transpose()?,
                unless: (!unless.is_empty()).then(|| compile(&Expr::Or(unless))).transpose()?,
                is_upper,
            })
        };
        let conjuncts = residual.clone().into_conjuncts();
        let is_a_limit =
            |it: &Expr| band.floor.iter().chain(&band.ceiling).any(|limit| limit.strictness_in(it).is_some());
        let is_whole_residual = conjuncts.iter().all(is_a_limit);
        let limit = |limit: lookup::Limit, is_floor: bool| -> Result<Limit> {
            let is_strict = conjuncts.iter().any(|it| limit.strictness_in(it) == Some(Strictness::Strict));
            let (of_probe, of_build) = if is_floor { (limit.upper, limit.lower) } else { (limit.lower, limit.upper) };
            let is_wide = of_probe.value.ty().layout().width().is_none_or(|bytes| bytes > size_of::<i64>());
            Ok(Limit {
                is_ranked: is_wide || of_probe.tie_breaker.is_some(),
                is_strict,
                probe: end(of_probe, probe, is_floor)?,
                build: end(of_build, build, !is_floor)?,
            })
        };
        let floor = band.floor.map(|it| limit(it, true)).transpose()?;
        let ceiling = band.ceiling.map(|it| limit(it, false)).transpose()?;
        Ok(Some(Band { limits: [floor, ceiling], is_whole_residual }))
    }

    /// Whether the residual is true of all that [`Bounds::look_up`] finds for these rows.
    pub fn decides(&self, Positions(positions): &Positions, bounds: &Bounds) -> bool {
        let has_extreme = |numbers: &Vec<i64>| numbers.iter().fold(false, |any, &number| any | is_extreme(number));
        self.is_whole_residual && bounds.prefixes == [None; 2] && !positions.iter().any(has_extreme)
    }

    /// Whether groups that begin at these places, and end at the last, are worth searching. Ranking a wide value is a search
    /// among those of all groups, which costs as much as trying many pairs does.
    pub fn pays_for(&self, starts: &[u32]) -> bool {
        let is_ranked = self.limits.iter().flatten().any(|limit| limit.is_ranked);
        !is_ranked || starts.windows(2).any(|ends| ends[1] - ends[0] > MAX_UNRANKED_MEMBERS)
    }

    /// About what it takes to measure a payload of this size, and to arrange its rows in so many ways.
    pub fn bytes_for(&self, rows: usize, payload_bytes: usize, arrangements: usize) -> usize {
        let ranked = self.limits.iter().flatten().filter(|limit| limit.is_ranked).count();
        (24 + 25 * arrangements) * rows + ranked * (payload_bytes + 48 * rows)
    }

    /// `None` if an expression fails, perhaps on a row that the residual would never have been asked about.
    pub fn measure(&self, payload: &Batch) -> Option<Measures> {
        let mut limits = [Vec::new(), Vec::new()];
        let mut scales = [None, None];
        let mut prefixes = [None, None];
        for (which, unlimited) in [(FLOOR, i64::MIN), (CEILING, i64::MAX)] {
            let Some(limit) = &self.limits[which] else {
                limits[which] = vec![unlimited; payload.rows()];
                continue;
            };
            let room = payload.flat_bytes() + MAX_EXTRA_BYTES;
            let mut values = Vec::new();
            let mut bytes = 0;
            for piece in usual_batches(payload.clone()).flat_map(|batch| limit.build.in_pieces(batch)) {
                let (_, piece) = piece.ok()?;
                bytes += piece.strings().iter().map(|string| string.len()).sum::<usize>();
                values.push(piece);
                if bytes > room {
                    let uncut = if prefixes[which].is_some() { values.len() - 1 } else { 0 };
                    prefixes[which] = Some((room / payload.rows()).max(MIN_PREFIX_BYTES));
                    values[uncut..].iter_mut().for_each(|piece| piece.cut_to(prefixes[which]));
                }
            }
            let strings: Vec<_> = values.iter().flat_map(Values::strings).collect();
            let ranked = limit.is_ranked.then(|| Scale::of(&strings));
            let (scale, ranks) = ranked.unzip();
            let mut ranks = ranks.into_iter().flatten();
            let numbers = |values: &Values| values.numbers(|| ranks.next().expect("each has a rank"), unlimited);
            limits[which] = values.iter().flat_map(numbers).collect();
            scales[which] = scale;
        }
        Some(Measures { limits, scales: Arc::new(scales), prefixes })
    }

    /// It too is `None` if an expression fails.
    pub fn locate(&self, payload: &Batch, bounds: &Bounds) -> Option<Positions> {
        let numbers = |which: usize, unlimited: i64| match &self.limits[which] {
            Some(limit) => {
                let mut numbers = Vec::with_capacity(payload.rows());
                for piece in limit.probe.in_pieces(payload.clone()) {
                    let (_, mut values) = piece.ok()?;
                    values.cut_to(bounds.prefixes[which]);
                    let mut ranks = bounds.scales[which].iter().flat_map(|scale| scale.ranks(&values.strings()));
                    numbers.extend(values.numbers(|| ranks.next().expect("a wide value has a scale"), unlimited));
                }
                if limit.is_strict && bounds.prefixes[which].is_none() {
                    numbers.iter_mut().for_each(|it| *it -= if is_extreme(*it) { 0 } else { unlimited.signum() });
                }
                Some(numbers)
            }
            None => Some(vec![unlimited; payload.rows()]),
        };
        Some(Positions([numbers(FLOOR, i64::MAX)?, numbers(CEILING, i64::MIN)?]))
    }
}

/// Such a number may stand for a NULL, or for no limit.
pub fn is_extreme(number: i64) -> bool {
    (number == i64::MIN) | (number == i64::MAX)
}

/// What an [`End`] gives for a batch.
pub struct Values {
    pub key: Key,
    pub is_unlimited: Option<BooleanBuffer>,
}

impl End {
    /// Gives the values of as many rows at a time as there is room to compute, each time with the number of those rows.
    pub fn in_pieces(&self, payload: Batch) -> impl Iterator<Item = Result<(usize, Values)>> {
        let mut pending = vec![payload];
        let evaluate = move |piece: &Batch| Ok((piece.rows(), self.evaluate(piece)?));
        std::iter::from_fn(move || oversize::apply_to_next(&mut pending, evaluate).transpose())
    }

    pub fn evaluate(&self, payload: &Batch) -> Result<Values> {
        let key_of = |value: &Evaluator| Key::new(&value.evaluate(payload)?);
        let mut key = key_of(&self.value)?;
        if self.tie_breaker.is_some() || matches!(&key.values, KeyValues::KeyWords(words) if words.len() > 1) {
            let tie_breaker = match &self.tie_breaker {
                Some((value, descending)) => Some((key_of(value)?, *descending)),
                None => None,
            };
            let mut strings = BinaryBuilder::new();
            let mut bytes = Vec::new();
            for row in 0..payload.rows() {
                bytes.clear();
                write_ordered(&key, row, &mut bytes);
                if let Some((second, descending)) = &tie_breaker {
                    // A zero ends a text. A NULL limits nothing within its ties.
                    bytes.extend([0, if second.is_null(row) { 2 * u8::from(self.is_upper) } else { 1 }]);
                    let start = bytes.len();
                    write_ordered(second, row, &mut bytes);
                    bytes.push(0);
                    bytes[start..].iter_mut().for_each(|byte| *byte = if *descending { !*byte } else { *byte });
                }
                strings.append_value(&bytes);
            }
            key.values = KeyValues::Bytes(strings.finish());
        }
        let is_unlimited = self.unless.as_ref().map(|unless| unless.select(payload)).transpose()?;
        Ok(Values { key, is_unlimited })
    }
}

impl Values {
    /// There are none unless the values are wide.
    fn strings(&self) -> Vec<&[u8]> {
        match &self.key.values {
            KeyValues::Bytes(strings) => (0..strings.len()).map(|row| strings.value(row)).collect(),
            KeyValues::KeyWords(_) => Vec::new(),
        }
    }

    /// Values that differ may become equal by this, but never change places.
    fn cut_to(&mut self, prefix: Option<usize>) {
        if let (Some(prefix), KeyValues::Bytes(_)) = (prefix, &self.key.values) {
            let starts = self.strings().into_iter().map(|string| &string[..string.len().min(prefix)]);
            self.key.values = KeyValues::Bytes(BinaryArray::from_iter_values(starts));
        }
    }

    /// A NULL gets the opposite of `unlimited`, which all but nothing satisfies.
    pub fn numbers(&self, next_rank: impl FnMut() -> i64, unlimited: i64) -> Vec<i64> {
        let mut numbers = match &self.key.values {
            KeyValues::KeyWords(words) => words[0].to_vec(),
            KeyValues::Bytes(values) => std::iter::repeat_with(next_rank).take(values.len()).collect(),
        };
        model::masks::fill_nulls(&mut numbers, self.key.nulls.as_ref(), !unlimited);
        self.is_unlimited.iter().flat_map(BooleanBuffer::set_indices).for_each(|row| numbers[row] = unlimited);
        numbers
    }
}

/// Appends bytes that compare as the values do.
fn write_ordered(key: &Key, row: usize, bytes: &mut Vec<u8>) {
    match &key.values {
        KeyValues::KeyWords(words) => words.iter().for_each(|word| bytes.extend((word[row] ^ i64::MIN).to_be_bytes())),
        KeyValues::Bytes(strings) => bytes.extend(strings.value(row)),
    }
}

impl Measures {
    pub fn scale_bytes(&self) -> usize {
        self.scales.iter().flatten().map(Scale::bytes).sum()
    }

    /// Sorts each group's members, and returns their bounds.
    pub fn arrange(&self, starts: &[u32], members: &mut [u32]) -> Bounds {
        let limits = |row: &u32| (self.limits[FLOOR][*row as usize], self.limits[CEILING][*row as usize]);
        let mut bounds = Bounds {
            floors: Vec::with_capacity(members.len()),
            highest: Vec::with_capacity(members.len()),
            narrow: None,
            are_members_in_place: false,
            min_gap: i64::MAX,
            layers: Vec::new(),
            used_layers: 1,
            scales: self.scales.clone(),
            prefixes: self.prefixes,
        };
        for ends in starts.windows(2).filter(|ends| ends[0] < ends[1]) {
            let span = ends[0] as usize..ends[1] as usize;
            let member_count = members.len();
            for &row in members.iter().skip(span.end + 2 * FEW).take(span.len().min(2 * FEW)) {
                self.limits.iter().for_each(|limits| prefetch(limits, row as usize));
            }
            let group = &mut members[span.clone()];
            group.sort_unstable_by_key(limits);
            let layers = into_layers(group, &self.limits[CEILING]);
            let mut highest = i64::MIN;
            for (place, (floor, ceiling)) in group.iter().map(limits).enumerate() {
                if place == 0 || layers.get(place) != layers.get(place - 1) {
                    highest = ceiling;
                } else {
                    bounds.min_gap = bounds.min_gap.min(floor.saturating_sub(highest));
                    highest = highest.max(ceiling);
                }
                bounds.floors.push(floor);
                bounds.highest.push(highest);
            }
            if !layers.is_empty() {
                bounds.layers.resize(member_count, 0);
                bounds.layers[span].copy_from_slice(&layers);
                layers.iter().for_each(|layer| bounds.used_layers |= 1 << layer);
            }
        }
        if members.len() > CACHED_MEMBERS && bounds.min_gap > 0 && bounds.layers.is_empty() {
            bounds.narrow = NarrowLimits::of([&bounds.floors, &bounds.highest]);
        }
        bounds
    }
}

/// Reorders a group that is sorted by floor so that each layer is together, and still sorted. Returns each member's
/// layer, or nothing if one will do.
fn into_layers(group: &mut [u32], ceilings: &[i64]) -> Vec<u8> {
    if group.len() <= 2 * FEW || group.is_sorted_by_key(|row| ceilings[*row as usize]) {
        return Vec::new();
    }
    let mut by_ceiling: Vec<u32> = (0..group.len() as u32).collect();
    by_ceiling.sort_by_key(|place| ceilings[group[*place as usize] as usize]);
    let mut layered: Vec<(u8, u32)> = group.iter().map(|row| (0, *row)).collect();
    for (later, place) in (0u32..).zip(by_ceiling) {
        layered[place as usize].0 = (later.saturating_sub(place).max(1).ilog2() / LAYER_BITS) as u8;
    }
    layered.sort_by_key(|(layer, _)| *layer);
    group.iter_mut().zip(&layered).for_each(|(member, (_, row))| *member = *row);
    layered.into_iter().map(|(layer, _)| layer).collect()
}

impl Bounds {
    pub fn bytes(&self) -> usize {
        2 * size_of_val(self.floors.as_slice())
            + self.layers.len()
            + self.narrow.as_ref().map_or(0, NarrowLimits::bytes)
    }

    pub fn layers(&self) -> impl Iterator<Item = u8> + use<> {
        let used = self.used_layers;
        (0..u32::BITS as u8).filter(move |layer| used & 1 << layer != 0)
    }

    /// Shortens each probe row's group to its members in one layer.
    pub fn keep_layer(&self, layer: u8, spans: &mut [(u32, Range<usize>)]) {
        for (_, span) in spans.iter_mut().filter(|_| !self.layers.is_empty()) {
            let layers = &self.layers[span.clone()];
            let before = |layer: u8| span.start + layers.partition_point(|other| *other < layer);
            *span = before(layer)..before(layer + 1);
        }
    }

    /// Shortens each probe row's stretch of a layer.
    pub fn narrow(&self, Positions([reaches, passes]): &Positions, spans: &mut [(u32, Range<usize>)]) {
        if 2 * spans.iter().filter(|(_, span)| span.len() > LONG_SPAN).count() > spans.len() {
            let whole = || spans.iter().map(|(_, span)| span.clone());
            let row = |search: usize| spans[search].0 as usize;
            let starts = partition_points(&self.highest, whole(), |search, highest| highest < passes[row(search)]);
            let ends = partition_points(&self.floors, whole(), |search, floor| floor <= reaches[row(search)]);
            for ((_, span), (start, end)) in spans.iter_mut().zip(starts.into_iter().zip(ends)) {
                *span = start..end.max(start);
            }
            return;
        }
        for spans in spans.chunks_mut(CACHED_ROWS) {
            spans.iter().for_each(|(_, span)| prefetch_few([&self.floors, &self.highest], span.start));
            for (row, span) in spans {
                let passed = passes[*row as usize];
                let first = count_leading(&self.highest, span, |highest| highest < passed);
                let reached = reaches[*row as usize];
                let end = count_leading(&self.floors, span, |floor| floor <= reached);
                *span = span.start + first..span.start + end.max(first);
            }
        }
    }

    /// Whether no probe row can have more than one candidate, because none spans a gap between two intervals.
    pub fn are_disjoint_for(&self, Positions([reaches, passes]): &Positions) -> bool {
        let widths = reaches.iter().zip(passes).map(|(reached, &passed)| reached.saturating_sub(passed));
        self.layers.is_empty() && widths.fold(true, |all, width| all & (width < self.min_gap))
    }

    /// Replaces each probe row's group by its one candidate, or [`NONE`]. They must be [disjoint](Self::are_disjoint_for).
    pub fn look_up(&self, positions: &Positions, starts: &[u32], members: &[u32], groups: &mut [u32]) {
        match &self.narrow {
            Some(NarrowLimits::Short(narrowing, [floors, highest])) => {
                find_places([floors, highest], |number| narrowing.code(number) as u16, positions, starts, groups);
            }
            Some(NarrowLimits::Medium(narrowing, [floors, highest])) => {
                find_places([floors, highest], |number| narrowing.code(number), positions, starts, groups);
            }
            None => find_places([&self.floors, &self.highest], |number| number, positions, starts, groups),
        }
        if !self.are_members_in_place {
            groups.iter_mut().for_each(|place| *place = *members.get(*place as usize).unwrap_or(&NONE));
        }
    }
}

/// Replaces each probe row's group by the place of its one candidate among the members, or [`NONE`].
fn find_places<T: Copy + Ord + Default>(
    limits @ [floors, highest]: [&[T]; 2],
    code: impl Fn(i64) -> T,
    Positions([reaches, passes]): &Positions,
    starts: &[u32],
    groups: &mut [u32],
) {
    let mut spans = Vec::with_capacity(CACHED_ROWS);
    for (groups, first) in groups.chunks_mut(CACHED_ROWS).zip((0..).step_by(CACHED_ROWS)) {
        spans.clear();
        spans.extend(groups.iter().map(|&group| match starts.get(group as usize..group as usize + 2) {
            Some(ends) => ends[0] as usize..ends[1] as usize,
            None => 0..0,
        }));
        spans.iter().for_each(|span| prefetch_few(limits, span.start));
        for ((place, span), &reached) in groups.iter_mut().zip(&spans).zip(&reaches[first..]) {
            let reached = code(reached);
            let count = count_leading(floors, span, |floor| floor <= reached);
            *place = select_unpredictable(count > 0, ((span.start + count) as u32).wrapping_sub(1), NONE);
        }
        for (place, &passed) in groups.iter_mut().zip(&passes[first..]) {
            let highest = *highest.get(*place as usize).unwrap_or(&T::default());
            *place = select_unpredictable(highest >= code(passed), *place, NONE);
        }
    }
}

#[inline(always)]
fn prefetch_few<T>(limits: [&[T]; 2], start: usize) {
    for limits in limits {
        prefetch(limits, start);
        prefetch(limits, start + FEW - 1);
    }
}

/// How many of a span of the numbers satisfy `is_before`, given that those come first. Testing a fixed few takes no
/// branch, and so beats searching them.
#[inline(always)]
fn count_leading<T: Copy>(numbers: &[T], span: &Range<usize>, is_before: impl Fn(T) -> bool) -> usize {
    match numbers[span.start..].first_chunk::<FEW>() {
        Some(few) if span.len() <= FEW => {
            let tests = (0..FEW).fold(0u32, |tests, at| tests | u32::from(is_before(few[at])) << at);
            span.len().min(tests.trailing_ones() as usize)
        }
        _ => numbers[span.clone()].partition_point(|&number| is_before(number)),
    }
}
