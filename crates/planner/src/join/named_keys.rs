//! Leaves of a dimension only the rows that the facts name, before it is moved.
//!
//! A dimension grows with the cluster, and a query's facts often name a small part of it. So the facts' key column is scanned
//! first, into a bitmap that the segments unite. Unlike another [transfer](super::transfer), this one is sure of its memory and
//! is exact. The search can therefore count on it, and may then broadcast what it would have had to redistribute.
//!
//! Invariant: the source has every key that the probe side will have, apart from NULL. It is the scans from which the key's
//! values come, without whatever lies above those.

use std::rc::Rc;

use expr::{Column, Expr};
use model::{MotionId, Rule};
use plan::physical::{FilterBasis, JoinKey, KeySpan, Operator, Prefilter, RuntimeFilter};

use super::graph::Graph;
use super::packing::{Kept, PackedSize};
use super::placement::{LARGE_MOTION_ROWS, Placer};
use super::split::{Key, Split, needs_a_match};
use crate::cost;
use crate::locus::Sites;
use crate::path::Path;

/// Every segment must hold the bitmap.
const MAX_BITMAP_BYTES: f64 = 8e6;
/// With more of the rows left than this, the gain is within the error of the estimates.
const MAX_KEPT: f64 = 0.4;
/// With more keys than this to read for each row of the build side, the segments together work more than they are spared.
/// The costs miss that, since they count one segment's packing as if all the others had nothing else to do.
const MAX_KEYS_PER_ROW: f64 = 500.0;
/// Filters that keep so many of the source's rows cost more to apply than the keys of the others do ...
const WEAK_FILTER: f64 = 0.4;
/// ... unless those have this many times the keys.
const MORE_KEYS: f64 = 1.25;

/// What naming its keys would do to one side of a join.
#[derive(Clone, Copy)]
pub struct Thinning {
    pub kept: Kept,
    pub cost: f64,
    /// Present if what is left may be packed.
    pub packed: Option<PackedSize>,
}

/// One way to thin a build side.
pub struct NamedKeys {
    /// The build side's key, and the source's.
    key: JoinKey,
    source: Path,
    span: KeySpan,
    kept: Kept,
}

impl NamedKeys {
    /// Uses the key that leaves least of the side `build`, which has so many rows.
    pub fn of(placer: &Placer, graph: &Graph, split: &Split, build: usize, rows: f64) -> Option<Self> {
        let is_forced = placer.forces_named_keys();
        if !placer.may_name_keys() || !needs_a_match(split, build) || rows < LARGE_MOTION_ROWS && !is_forced {
            return None;
        }
        let ways = split.keys().iter().filter_map(|key| Self::by(graph, key, build, is_forced));
        let ways = ways.filter(|way| way.source.rows <= MAX_KEYS_PER_ROW * rows || is_forced);
        ways.min_by(|a, b| a.kept.expected.total_cmp(&b.kept.expected))
    }

    fn by(graph: &Graph, key: &Key, build: usize, is_forced: bool) -> Option<Self> {
        let (built, probing) = (key.operands[build], key.operands[1 - build]);
        let column = probing.expr.as_column().filter(|column| column.ty.is_integer() && !key.nulls_equal)?;
        built.expr.as_column().filter(|column| column.ty.is_integer())?;
        let at_most = (probing.profile.domain / built.profile.domain).min(1.0);
        let (least, greatest) = built.profile.range.filter(|(least, greatest)| least <= greatest)?;
        if (greatest - least) / 8.0 > MAX_BITMAP_BYTES
            || probing.profile.distinct / built.profile.domain > MAX_KEPT && !is_forced
        {
            return None;
        }
        let leaf = graph.relations.get(probing.relations.trailing_zeros() as usize)?.paths.first()?;
        let (mut source, source_key) = source_of(leaf, column)?;
        let is_whole_relation = matches!(leaf.operator, Operator::Scan(_));
        let expected =
            if is_whole_relation { at_most.min(probing.profile.distinct / built.profile.domain) } else { at_most };
        let stored_rows = probing.profile.origin.stored_rows;
        if let Operator::Scan(scan) = &mut source.operator
            && source.rows >= WEAK_FILTER * stored_rows
            && at_most <= MORE_KEYS * expected
        {
            scan.filters.clear();
            source.rows = source.rows.max(stored_rows);
        }
        let first_word = least as i64 >> 6;
        let span = KeySpan { first_word, words: ((greatest as i64 >> 6) - first_word + 1) as u32 };
        let key = JoinKey { probe: built.expr.clone(), build: source_key.into(), nulls_equal: false };
        (expected <= MAX_KEPT || is_forced).then_some(Self { key, source, span, kept: Kept { expected, at_most } })
    }

    pub fn thinning(&self, placer: &Placer, graph: &Graph, split: &Split, build: usize, rows: f64) -> Thinning {
        let share = placer.cluster.share(Sites::Spread);
        // Its scans read only the key, and what their filters need.
        let cost =
            self.source.cost / 2.0 + cost::named_keys(self.source.rows * share, self.span.bytes() as f64, rows * share);
        Thinning { kept: self.kept, cost, packed: placer.packed_size(graph, split, build, rows, self.kept) }
    }

    pub fn kept(&self) -> Kept {
        self.kept
    }

    /// Puts the filter on `input`, which is the build side before it moves.
    pub fn apply(self, input: Path) -> Path {
        let filter = RuntimeFilter::new(FilterBasis::Keys(vec![0]), Some(MotionId::default()));
        let prefilter = Prefilter { keys: vec![self.key], filter, span: Some(self.span) };
        let rows = input.rows * self.kept.expected;
        super::transfer::prefiltered(prefilter, input, self.source, rows).made_by(Rule::NamedKeys)
    }
}

/// Follows a column down to the scans that give its values. Returns those, and the column in which they have them.
fn source_of(path: &Path, column: Column) -> Option<(Path, Column)> {
    let passed_on = || source_of(path.inputs.iter().find(|input| input.columns.contains(&column))?, column);
    match &path.operator {
        Operator::Scan(scan) => {
            let suits = path.locus.sites == Sites::Spread && scan.filters.iter().all(Expr::is_speculable);
            (suits && path.columns.contains(&column))
                .then(|| (Path { result: None, guess: None, ..path.clone() }, column))
        }
        Operator::Project(exprs) => match exprs.iter().find(|(made, _)| *made == column) {
            Some((_, expr)) => source_of(&path.inputs[0], expr.as_column()?),
            None => passed_on(),
        },
        Operator::Aggregate { keys, .. } if keys.contains(&column) => passed_on(),
        Operator::Filter(_)
        | Operator::Join(_)
        | Operator::Motion(_)
        | Operator::Window(_)
        | Operator::PiecewiseWindow(_)
        | Operator::RangePartition(_)
        | Operator::PartitionTopN(_)
        | Operator::Sort { .. } => passed_on(),
        Operator::Prefilter(_) => source_of(&path.inputs[0], column),
        Operator::UnionAll { columns } => {
            let position = columns.iter().position(|united| *united == column)?;
            let branches = path.inputs.iter().zip(&path.input_columns);
            let sources =
                branches.map(|(input, columns)| source_of(input, columns[position])).collect::<Option<Vec<_>>>()?;
            let rows = sources.iter().map(|(source, _)| source.rows).sum();
            let (inputs, input_columns) = sources.into_iter().map(|(source, key)| (Rc::new(source), vec![key])).unzip();
            let union =
                Path::new(Operator::UnionAll { columns: vec![column] }, inputs, Sites::Spread.into(), rows, 0.0);
            Some((Path { input_columns, ..union }, column))
        }
        _ => None,
    }
}
