//! EXPLAIN, in the style of Greenplum.
//!
//! A join's first input is its probe side and its second the build side, which runs first. A motion heads the stage
//! that sends through it.

use std::collections::HashMap;
use std::time::Duration;

use expr::{Aggregate, AggregateFunction, Column, Expr, SortKey};
use itertools::Itertools;
use model::Rule;
use plan::lookup::Sides;
use plan::physical::{
    FilterBasis, Gang, HotKeys, Join, JoinKind, LegTraffic, Motion, MotionTraffic, Node, NodeId, Operator, Ranges,
    Routing, Scan,
};
use plan::{Grid, Window, WindowFunction};

use crate::{NodeActuals, Planned, Revision};

/// What EXPLAIN shows beside the nodes' headings.
#[derive(Clone, Copy)]
pub struct ExplainOptions {
    pub costs: bool,
    pub expressions: bool,
}

impl ExplainOptions {
    pub const EXPRESSIONS: ExplainOptions = ExplainOptions { costs: false, expressions: true };

    /// Estimates come from the statistics of all rows, and counts tell how many a policy or a barrier has left out.
    pub(crate) fn without_hidden_counts<T>(self, planned: &Planned, actuals: Option<T>) -> (ExplainOptions, Option<T>) {
        if planned.columns.has_hidden_rows { (ExplainOptions { costs: false, ..self }, None) } else { (self, actuals) }
    }
}

/// EXPLAIN's lines; EXPLAIN ANALYZE's if there are `actuals`.
pub fn explain(
    planned: &Planned,
    shown: ExplainOptions,
    actuals: Option<&HashMap<NodeId, NodeActuals>>,
) -> Vec<String> {
    let (shown, actuals) = shown.without_hidden_counts(planned, actuals);
    let mut writer = Writer { planned, shown, actuals, lines: Vec::new() };
    writer.node(&planned.plan.root, Gang::Coordinator, 0);
    if shown.costs {
        writer.lines.push(format!("Estimated processor time: {}", milliseconds(planned.plan.cost)));
    }
    if shown.expressions && !planned.revisions.is_empty() && !planned.columns.has_hidden_rows {
        writer.revisions();
    }
    writer.lines
}

impl Revision {
    pub fn of(abandoned: &Planned, surprises: Vec<String>, ran_for: Duration) -> Self {
        Self { ran_for, surprises, joins: joins(abandoned) }
    }
}

/// Names a node on one line, with its keys if it has any.
pub(crate) fn describe(planned: &Planned, node: &Node, gang: Gang) -> String {
    let writer = Writer { planned, shown: ExplainOptions::EXPRESSIONS, actuals: None, lines: Vec::new() };
    let heading = heading(&node.operator, gang, planned.plan.grid);
    let name = heading.split("  (").next().unwrap_or_default();
    let is_key = |(label, text): &(&str, String)| {
        ["Hash Cond", "Hash Key", "Group Key", "Condition"].contains(label) && !text.is_empty()
    };
    match writer.details(&node.operator).into_iter().find(is_key) {
        Some((_, keys)) => format!("{name} on {keys}"),
        None => name.to_owned(),
    }
}

/// The labelled lines beneath a node's heading, without the empty ones.
pub(crate) fn details(planned: &Planned, operator: &Operator) -> impl Iterator<Item = (&'static str, String)> {
    let writer = Writer { planned, shown: ExplainOptions::EXPRESSIONS, actuals: None, lines: Vec::new() };
    writer.details(operator).into_iter().filter(|(_, text)| !text.is_empty())
}

/// Returns a line for each join, which says how its two sides come to meet.
fn joins(planned: &Planned) -> Vec<String> {
    let movement = |input: &Node| match &input.operator {
        Operator::Motion(Motion { routing, .. }) => match routing {
            Routing::Broadcast | Routing::CappedBroadcast { .. } => "broadcast",
            Routing::Standby { .. } => "in place",
            Routing::Gather { .. } => "gathered",
            Routing::Redistribute { hot: HotKeys::Stay(_), .. } => "redistributed except for hot keys",
            _ => "redistributed",
        },
        _ => "in place",
    };
    let mut lines = Vec::new();
    planned.plan.root.visit(&mut |node| {
        if let (Operator::Join(_), [probe, build]) = (&node.operator, &node.inputs[..]) {
            let name = describe(planned, node, Gang::All);
            lines.push(format!("{name}: probe side {}, build side {}", movement(probe), movement(build)));
        }
    });
    lines
}

struct Writer<'a> {
    planned: &'a Planned,
    shown: ExplainOptions,
    actuals: Option<&'a HashMap<NodeId, NodeActuals>>,
    lines: Vec<String>,
}

/// The labelled lines beneath a node's heading. An empty one is left out.
type Details = Vec<(&'static str, String)>;

impl Writer<'_> {
    /// Says, for each plan that was given up, what it found and which of its joins the next plan makes differently.
    fn revisions(&mut self) {
        let revisions = &self.planned.revisions;
        let last = joins(self.planned);
        let successors = revisions.iter().skip(1).map(|revision| &revision.joins).chain([&last]);
        for (revision, next) in revisions.iter().zip(successors) {
            self.lines.push(format!("Planned again after {}", milliseconds(revision.ran_for.as_nanos() as f64)));
            self.lines.extend(revision.surprises.iter().map(|surprise| format!("  Found: {surprise}")));
            for (label, own, other) in [("Was", &revision.joins, next), ("Now", next, &revision.joins)] {
                let changed = own.iter().filter(|join| !other.contains(join));
                self.lines.extend(changed.map(|join| format!("  {label}: {join}")));
            }
        }
    }

    fn node(&mut self, node: &Node, gang: Gang, depth: usize) {
        let has_run = self.actuals.is_some_and(|actuals| actuals.contains_key(&node.id));
        if node.is_standby() && !has_run {
            return self.node(&node.inputs[0], gang, depth);
        }
        let plan = &self.planned.plan;
        let is_by_host = || matches!(&node.operator, Operator::Motion(it) if plan.motions_by_host().contains(&it.id));
        let mut heading =
            heading(&node.operator, gang, plan.grid.by_host().filter(|_| is_by_host()).unwrap_or(plan.grid));
        let mut details = if self.shown.expressions { self.details(&node.operator) } else { Vec::new() };
        details
            .extend(self.pairs_tried(node).filter(|_| self.shown.expressions).map(|text| ("Pairs", text.to_owned())));
        if self.shown.costs {
            heading += &format!("  (rows={:.0})", node.estimated_rows);
        }
        if let Some(actuals) = &self.actuals {
            match actuals.get(&node.id).filter(|actual| actual.max_rows.is_some()) {
                Some(actual) => {
                    heading += &format!("  (actual rows={})", actual.rows);
                    details.push(("Actual", summarise(actual, gang, self.sites(gang))));
                    details.extend(actual.traffic.map(|traffic| ("Sent", sent(traffic))));
                }
                None => heading += "  (never executed)",
            }
        }
        let arrow = if depth == 0 { String::new() } else { format!("{}->  ", " ".repeat(6 * depth - 4)) };
        self.lines.push(format!("{arrow}{heading}"));
        for (label, text) in details.into_iter().filter(|(_, text)| !text.is_empty()) {
            self.lines.push(format!("{}{label}: {text}", " ".repeat(arrow.len() + 2)));
        }
        for (position, input) in node.inputs.iter().enumerate() {
            self.node(input, node.operator.input_gang(position, gang), depth + 1);
        }
    }

    fn details(&self, operator: &Operator) -> Details {
        let number = |number: Option<u64>| number.map(|number| number.to_string()).unwrap_or_default();
        match operator {
            Operator::Scan(scan) => self.scan(scan),
            Operator::Fetch(fetch) => vec![("Columns", fetch.columns.len().to_string())],
            // The reader's conditions prune files by the values of rows that she may not see.
            Operator::SplitFiles { .. } | Operator::ReadParquet { .. } if self.planned.columns.has_hidden_rows => {
                Vec::new()
            }
            Operator::SplitFiles { files, .. } | Operator::ReadParquet { files, .. } => {
                vec![("Files", files.len().to_string())]
            }
            Operator::Series { series, .. } => match &series.elements[..] {
                [] => vec![("Range", self.list(series.exprs()))],
                elements => vec![("Unnest", self.list(elements.iter().map(|(_, array)| array)))],
            },
            Operator::Filter(predicate) => vec![("Condition", self.sql(predicate))],
            Operator::Project(exprs) => vec![("Computes", self.list(exprs.iter().map(|(_, expr)| expr)))],
            Operator::Join(join) => {
                let table = join.table_broadcast.map(|_| "built on one segment, and broadcast in place of the rows");
                [self.join(join), vec![("Hash Table", table.unwrap_or_default().to_owned())]].concat()
            }
            Operator::Prefilter(prefilter) => {
                let values = as_row(prefilter.keys.iter().map(|key| self.sql(&key.build)));
                let which = match (prefilter.filter.is_negated, prefilter.span) {
                    (true, _) => "all but ",
                    (false, Some(_)) => "a bitmap of ",
                    (false, None) => "",
                };
                vec![("Builds", format!("rf{} from {which}{values} (exchanged)", prefilter.filter.id.0))]
            }
            Operator::ApplyFilter { id, key } => {
                vec![("Runtime Filter", format!("{} in rf{}", as_row(key.iter().map(|part| self.sql(part))), id.0))]
            }
            Operator::Aggregate { keys, aggregates, .. } => {
                let calls = aggregates.iter().map(|(_, aggregate)| self.aggregate(aggregate)).join(", ");
                vec![("Group Key", self.names(keys)), ("Computes", calls)]
            }
            Operator::Window(window) => self.window(window),
            Operator::PiecewiseWindow(piecewise) => self.window(&piecewise.window),
            Operator::RangePartition(partition) => self.ranges(&partition.ranges),
            Operator::Coarsen(coarsen) => {
                [self.ranges(&coarsen.ranges), vec![("Percentiles", coarsen.fractions.iter().join(", "))]].concat()
            }
            Operator::PartitionTopN(list) => vec![
                ("Partition By", self.list(&list.partition_by)),
                ("Order By", self.order(std::slice::from_ref(&list.sort_key))),
                ("Top", list.last_rank.to_string()),
            ],
            Operator::Sort { keys, limit } => vec![("Sort Key", self.order(keys)), ("Top", number(*limit))],
            Operator::Limit { offset, limit } => {
                vec![("Offset", number(Some(*offset).filter(|offset| *offset > 0))), ("Rows", number(*limit))]
            }
            Operator::Motion(motion) => self.motion(motion),
            _ => Vec::new(),
        }
    }

    /// Which pairs of rows a join tests, if it has a condition and no keys, or is expected to multiply its rows.
    fn pairs_tried(&self, node: &Node) -> Option<&'static str> {
        const MANY_TIMES: f64 = 100.0;
        let Operator::Join(Join { keys, residual, .. }) = &node.operator else { return None };
        let multiplies = node.inputs.iter().all(|input| node.estimated_rows > MANY_TIMES * input.estimated_rows);
        let build = node.inputs[1].column_ids();
        let sides = Sides(&|id| build.contains(&id));
        let may_use = |rule| !self.planned.disabled.contains(rule);
        let Some(residual) = residual.as_ref().filter(|residual| sides.are_both_in(residual)) else {
            let made =
                if keys.is_empty() { "every pair of rows is made" } else { "every pair with equal keys is made" };
            return multiplies.then_some(made);
        };
        match () {
            () if !keys.is_empty() && !multiplies => None,
            () if may_use(Rule::DisjunctiveJoin) && sides.keys_of_arms(residual).is_some() => {
                Some("looked up by each alternative")
            }
            () if may_use(Rule::BandJoin) && sides.band(residual).is_some() => Some("looked up by range"),
            () if keys.is_empty() => Some("every pair of rows is compared"),
            () => Some("every pair with equal keys is compared"),
        }
    }

    fn scan(&self, scan: &Scan) -> Details {
        let conjunct = |filter: &Expr| match filter {
            Expr::Or(_) if scan.filters.len() > 1 => format!("({})", self.sql(filter)),
            _ => self.sql(filter),
        };
        let filters = scan.filters.iter().map(conjunct).join(" AND ");
        let name = |id| self.planned.columns.name(id);
        let runtime = scan
            .runtime_filters
            .iter()
            .map(|(id, key)| format!("{} in rf{}", as_row(key.iter().map(|part| name(*part))), id.0))
            .join(", ");
        let partitioning = &scan.table.partitioning;
        let partitions =
            if partitioning.key.is_empty() { String::new() } else { partitioning.partitions.len().to_string() };
        vec![("Partitions", partitions), ("Filter", filters), ("Runtime Filter", runtime)]
    }

    fn join(&self, join: &Join) -> Details {
        let mut keys = join.keys.iter().map(|key| {
            let operator = if key.nulls_equal { "IS NOT DISTINCT FROM" } else { "=" };
            format!("{} {operator} {}", self.sql(&key.probe), self.sql(&key.build))
        });
        let mut filters = join.runtime_filters.iter().map(|filter| {
            let exchanged = if filter.exchange.is_some() { " (exchanged)" } else { "" };
            let values = as_row(filter.basis.operands(&join.keys).into_iter().map(|[_, build]| self.sql(build)));
            let which = match filter.basis {
                FilterBasis::Keys(_) => "",
                FilterBasis::Bound { is_floor, .. } => {
                    if is_floor {
                        "the least "
                    } else {
                        "the greatest "
                    }
                }
            };
            format!("rf{} from {which}{values}{exchanged}", filter.id.0)
        });
        vec![
            ("Hash Cond", keys.join(" AND ")),
            ("Join Filter", self.list(&join.residual)),
            ("Builds", filters.join(", ")),
        ]
    }

    fn window(&self, window: &Window) -> Details {
        let mut calls = window.calls.iter().map(|(column, call)| match &call.function {
            WindowFunction::Aggregate(aggregate) => self.aggregate(aggregate),
            _ => self.names(&[*column]),
        });
        let partition = self.list(&window.partition_by);
        let order = self.order(&window.order_by);
        vec![("Partition By", partition), ("Order By", order), ("Computes", calls.join(", "))]
    }

    fn ranges(&self, ranges: &Ranges) -> Details {
        vec![("Partition By", self.list(&ranges.partition_by)), ("Order By", self.order(&ranges.order_by))]
    }

    fn motion(&self, motion: &Motion) -> Details {
        match &motion.routing {
            Routing::Gather { merge } => vec![("Merge Key", self.order(merge))],
            Routing::Redistribute { keys, hot } => {
                let hot = match hot {
                    HotKeys::None | HotKeys::StayIfSeen { .. } | HotKeys::BroadcastIfSeen { .. } => String::new(),
                    HotKeys::Stay(hashes) => format!("{} left in place", hashes.len()),
                    HotKeys::Broadcast(hashes) => format!("{} broadcast", hashes.len()),
                };
                vec![("Hash Key", self.list(keys)), ("Hot Keys", hot)]
            }
            Routing::Narrow { keys, segments } => {
                let key = match keys.is_empty() {
                    true => "none, round robin".to_owned(),
                    false => keys.iter().map(|key| self.sql(key)).join(", "),
                };
                vec![("Hash Key", key), ("Segments", format!("the first {segments}"))]
            }
            Routing::CappedBroadcast { keys, cap, .. } => {
                vec![("Cap", format!("{cap} rows a sender, and the rest by {}", self.list(keys)))]
            }
            Routing::Standby { keys } => {
                vec![("Hash Key", self.list(keys)), ("Reason", "the build side's broadcast passed its cap".to_owned())]
            }
            Routing::RoundRobin => vec![("Hash Key", "none, round robin".to_owned())],
            Routing::Broadcast | Routing::Explicit(_) => Vec::new(),
        }
    }

    fn aggregate(&self, aggregate: &Aggregate) -> String {
        let name = match aggregate.function {
            AggregateFunction::Count => "count",
            AggregateFunction::Sum => "sum",
            AggregateFunction::Min => "min",
            AggregateFunction::Max => "max",
            AggregateFunction::AnyValue => "any_value",
            AggregateFunction::BitAnd => "bit_and",
            AggregateFunction::Moments | AggregateFunction::PowerSums => "merge",
            AggregateFunction::BitOr => "bit_or",
            AggregateFunction::StringAgg => "string_agg",
            AggregateFunction::ArrayAgg => "array_agg",
            AggregateFunction::PercentileCont => "percentile_cont",
            AggregateFunction::PercentileDisc => "percentile_disc",
            AggregateFunction::Mode => "mode",
        };
        let mut inside = if aggregate.distinct { "DISTINCT ".to_owned() } else { String::new() };
        inside +=
            &if aggregate.args.is_empty() && name == "count" { "*".to_owned() } else { self.list(&aggregate.args) };
        if !aggregate.order_by.is_empty() {
            inside += &format!(" ORDER BY {}", self.order(&aggregate.order_by));
        }
        let filter = aggregate.filter.as_ref().map(|filter| format!(" FILTER (WHERE {})", self.sql(filter)));
        format!("{name}({}){}", inside.trim_start(), filter.unwrap_or_default())
    }

    fn sites(&self, gang: Gang) -> u16 {
        self.planned.plan.grid.size(gang)
    }

    fn sql(&self, expr: &Expr) -> String {
        expr.to_sql(&|id| self.planned.columns.name(id).to_owned())
    }

    fn list<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> String {
        exprs.into_iter().map(|expr| self.sql(expr)).join(", ")
    }

    fn names(&self, columns: &[Column]) -> String {
        columns.iter().map(|column| self.planned.columns.name(column.id)).join(", ")
    }

    fn order(&self, keys: &[SortKey]) -> String {
        let direction = |key: &SortKey| match (key.descending, key.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        keys.iter().map(|key| format!("{}{}", self.sql(&key.expr), direction(key))).join(", ")
    }
}

/// What an operator is called, when `gang` runs it.
pub(crate) fn heading(operator: &Operator, gang: Gang, grid: Grid) -> String {
    match operator {
        Operator::Scan(scan) if scan.alias == scan.table.name => format!("Scan on {}", scan.alias),
        Operator::Scan(scan) => format!("Scan on {} {}", scan.table.name, scan.alias),
        Operator::Fetch(fetch) if fetch.alias == fetch.table.name => format!("Fetch from {}", fetch.alias),
        Operator::Fetch(fetch) => format!("Fetch from {} {}", fetch.table.name, fetch.alias),
        Operator::SystemScan { scan, .. } => format!("System Scan on {}", scan.name),
        Operator::Values { rows, .. } if rows.len() == 1 => "Values (1 row)".to_owned(),
        Operator::Values { rows, .. } => format!("Values ({} rows)", rows.len()),
        Operator::ClientData => "Client Data".to_owned(),
        Operator::SplitFiles { .. } => "Split Files".to_owned(),
        Operator::ParseCopy(_) => "Parse Copy".to_owned(),
        Operator::ReadParquet { .. } => "Read Parquet".to_owned(),
        Operator::Series { split, .. } => if *split { "Split Series" } else { "Series" }.to_owned(),
        Operator::Filter(_) => "Filter".to_owned(),
        Operator::Prefilter(_) => "Prefilter".to_owned(),
        Operator::ApplyFilter { .. } => "Apply Filter".to_owned(),
        Operator::Project(_) => "Project".to_owned(),
        Operator::Join(join) => {
            format!("{}{} Join", if join.keys.is_empty() { "Nested Loop" } else { "Hash" }, join_kind(&join.kind))
        }
        Operator::Aggregate { partial, .. } => if *partial { "Partial Aggregate" } else { "Aggregate" }.to_owned(),
        Operator::PartitionTopN(_) => "Partition Top-N".to_owned(),
        Operator::Window(_) => "Window".to_owned(),
        Operator::PiecewiseWindow(_) => "Piecewise Window".to_owned(),
        Operator::RangePartition(_) => "Range Partition".to_owned(),
        Operator::Coarsen(_) => "Coarsen".to_owned(),
        Operator::Checkpoint(it) => if it.rounds.is_some() { "Checkpoint in Rounds" } else { "Checkpoint" }.to_owned(),
        Operator::Sort { .. } => "Sort".to_owned(),
        Operator::Limit { .. } => "Limit".to_owned(),
        Operator::UnionAll { .. } => "Append".to_owned(),
        Operator::With { cte, sites } => format!("With cte{} kept on {}", cte.0, place(*sites)),
        Operator::CteScan { cte, .. } => format!("CTE Scan on cte{}", cte.0),
        Operator::Recursive { cte, distinct, .. } => {
            format!("Recursive Union{} cte{}", if *distinct { "" } else { " All" }, cte.0)
        }
        Operator::Motion(motion) => {
            let name = match motion.routing {
                Routing::Gather { .. } => "Gather",
                Routing::Broadcast | Routing::CappedBroadcast { .. } => "Broadcast",
                Routing::Standby { .. } => "Standby Redistribute",
                Routing::Redistribute { .. } | Routing::RoundRobin | Routing::Narrow { .. } => "Redistribute",
                Routing::Explicit(_) => "Explicit Redistribute",
            };
            let [senders, receivers] = [motion.senders, gang].map(|gang| grid.size(gang));
            let relayed = match grid.is_relayed(motion.senders, gang) {
                true if grid.is_by_host() => ", relayed by host",
                true => ", relayed",
                false => "",
            };
            format!("{name} Motion {senders}:{receivers}  (stage {} on {}{relayed})", motion.id, place(motion.senders))
        }
        Operator::OnlyOn(segment) => format!("Only on segment {segment}"),
        Operator::Delete { table, .. } => format!("Delete on {}", table.name),
        Operator::Insert { table, replaces: Some(_), .. } => format!("Update on {}", table.name),
        Operator::Insert { table, .. } if let Some(export) = &table.export => format!("Export to {}", export.folder),
        Operator::Insert { table, .. } => format!("Insert on {}", table.name),
    }
}

fn join_kind(kind: &JoinKind) -> &'static str {
    match kind {
        JoinKind::Inner => "",
        JoinKind::Left => " Left",
        JoinKind::Right => " Right",
        JoinKind::Full => " Full",
        JoinKind::LeftSemi => " Semi",
        JoinKind::LeftAnti => " Anti",
        JoinKind::RightSemi => " Right Semi",
        JoinKind::RightAnti => " Right Anti",
        JoinKind::Single => " Single",
        JoinKind::Mark(_) => " Mark",
    }
}

fn place(gang: Gang) -> String {
    match gang {
        Gang::Coordinator => "the coordinator".to_owned(),
        Gang::One(segment) => format!("segment {segment}"),
        Gang::Hubs => "the hubs".to_owned(),
        Gang::All => "all segments".to_owned(),
    }
}

/// The mean and the worst over the `count` sites that ran a node.
fn summarise(actual: &NodeActuals, gang: Gang, count: u16) -> String {
    let mean = |total: u64| total as f64 / f64::from(count);
    let mut parts = Vec::new();
    let worst_time = milliseconds(actual.max_busy_nanos as f64);
    match actual.max_rows {
        Some((most, site)) if matches!(gang, Gang::All | Gang::Hubs) => {
            parts.push(format!("rows avg {:.0} max {most} ({site})", mean(actual.rows)));
            parts.push(format!("time avg {} max {worst_time}", milliseconds(mean(actual.busy_nanos))));
        }
        _ => parts.push(format!("time {worst_time}")),
    }
    let memory = actual.peak_memory_bytes;
    let spilled = actual.max_spilled_bytes;
    if memory > 0 {
        parts.push(format!("peak memory {} kB", memory.div_ceil(1024)));
    }
    if spilled > 0 {
        parts.push(format!(
            "spill avg {:.0} kB max {} kB",
            mean(actual.spilled_bytes) / 1024.0,
            spilled.div_ceil(1024)
        ));
    }
    parts.join("; ")
}

/// Says nothing of a motion that has sent less than a megabyte.
fn sent(MotionTraffic { first_leg, second_leg }: MotionTraffic) -> String {
    let leg = |LegTraffic { bytes, messages, asked }| {
        format!("{:.1} MB in {messages} messages, {asked} of which waited for room", bytes as f64 / 1e6)
    };
    match (first_leg.bytes + second_leg.bytes, second_leg.messages) {
        (..1_000_000, _) => String::new(),
        (_, 0) => leg(first_leg),
        _ => format!("{}; relayed {}", leg(first_leg), leg(second_leg)),
    }
}

fn milliseconds(nanos: f64) -> String {
    format!("{:.1} ms", nanos / 1e6)
}

/// Several values go in parentheses.
fn as_row(mut values: impl ExactSizeIterator<Item: std::fmt::Display>) -> String {
    if values.len() == 1 { values.join("") } else { format!("({})", values.join(", ")) }
}
