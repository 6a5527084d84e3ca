//! Turns a subtree into one stream of batches for each worker.
//!
//! The source decides how many workers there are: one if its rows are ordered or few. Workers share the source,
//! each taking the next morsel when it is ready for one, and every operator above maps their streams one to one.
//!
//! Invariant: there is at least one stream, and its batches have the node's columns, in order.

use std::sync::Arc;

use columnar::{ScanRequest, Sharing};
use expr::system::{Allowed, Request};
use futures::StreamExt;
use model::{Result, Rule, Site, SqlError};
use plan::logical::SystemScan;
use plan::physical::{Gang, Node, Operator, Scan};

use crate::operators::join::ProbeInput;
use crate::operators::rowwise;
use crate::operators::{aggregate, export, fetch, join, limit, load, motion, partition_top_n, series, write};
use crate::rowset::coalesce::coalesce;
use crate::rowset::columns::{ids, positions};
use crate::runtime::reencode::Reencoding;
use crate::runtime::run::{Prepared, Run};
use crate::runtime::{recursive, rounds};
use crate::stream::{self, Rows};
use crate::worker::workers_for;

impl Run {
    /// Opens `node`, which `gang` runs, for at most `width` workers. The phases before it must be over.
    /// Nothing is read until a stream is polled.
    pub fn open(self: &Arc<Self>, node: &Node, gang: Gang, width: usize) -> Result<Vec<Rows>> {
        if self.is_skipped(node) {
            return Ok(vec![stream::nothing()]);
        }
        if let Some(substitute) = self.substitute_for(node) {
            return self.open(&substitute, gang, width);
        }
        if self.is_bypassed(node) {
            let workers = self.open(&node.inputs[0], gang, width)?;
            return Ok(rowwise::select(workers, &positions(&node.columns, &node.inputs[0].column_ids())?));
        }
        let meter = self.local.meter(node);
        let workers = self.open_operator(node, gang, width)?;
        self.tell_scan_of_lengths(node);
        let shares_state = node.operator.properties().shares_state;
        let guard = |rows| if shares_state { stream::sharing_state(rows) } else { rows };
        let reencoding = Reencoding::of(&self.local, node);
        let watch = |(worker, rows)| meter.watch(reencoding.apply(guard(rows), worker));
        Ok(workers.into_iter().enumerate().map(watch).collect())
    }

    fn paced(&self, node: &Node, input: Vec<Rows>) -> Vec<Rows> {
        let limits = self.paces.lock().remove(&node.id).unwrap_or_default();
        input
            .into_iter()
            .map(|rows| limits.iter().fold(rows, |rows, progress| limit::pace(progress.clone(), rows)))
            .collect()
    }

    fn open_operator(self: &Arc<Self>, node: &Node, gang: Gang, width: usize) -> Result<Vec<Rows>> {
        let input = |position: usize| self.open(&node.inputs[position], gang, width);
        let setup = self.local.setup(node, width);
        let context = &self.local.context;
        let sites = f64::from(self.local.grid.size(gang));
        let expected_workers = workers_for(node.estimated_rows / sites, width);
        match &node.operator {
            Operator::Scan(scan) => self.open_scan(node, scan, width),
            Operator::Fetch(plan) => {
                let (segment, tables) = self.local.segment()?;
                let files = tables.files_to_read(&plan.table, segment)?;
                let columns: Vec<_> = plan.columns.iter().map(|(_, stored)| stored.clone()).collect();
                let worker = |rows| {
                    let scan = columnar::whole_scan(files.clone(), &columns, context.rules.clone(), &setup.memory)?;
                    scan.share(Sharing { is_any_order_allowed: false, is_forced: self.local.tuning.force_cold_scans });
                    fetch::fetch(node, plan, scan.cursor(), setup.memory.reservation(), rows)
                };
                input(0)?.into_iter().map(worker).collect()
            }
            Operator::Values { columns, rows } => Ok(vec![rowwise::values(node, columns, rows, context)?]),
            Operator::SystemScan { scan, allowed } => self.open_system_scan(node, scan, allowed),
            Operator::ClientData => self.open_client_data(),
            Operator::SplitFiles { files, options } => Ok(vec![load::split_files(&self.local, node, files, options)?]),
            Operator::ParseCopy(copy) => {
                input(0)?.into_iter().map(|pieces| load::parse(&self.local, node, copy, pieces)).collect()
            }
            Operator::ReadParquet { files, copy } => Ok(vec![load::read_parquet(&self.local, node, files, copy)?]),
            Operator::Series { series, split } => {
                let share = match self.local.here {
                    Site::Segment(segment) if *split => Some((segment, self.local.grid.segments())),
                    _ => None,
                };
                let mut workers = series::series(node, series, share, self.round_of(node), context, input(0)?)?;
                if *split && workers.len() == 1 {
                    workers = stream::spread(workers.remove(0), expected_workers);
                }
                Ok(workers)
            }
            Operator::Filter(predicate) => self.evaluate(node, input(0)?, || rowwise::filter(node, predicate, context)),
            Operator::Project(exprs) => self.evaluate(node, input(0)?, || rowwise::project(node, exprs, context)),
            Operator::Limit { offset, limit } => {
                let progress = limit::Progress::new(*offset, *limit);
                let paced = limit.and_then(|_| limit::node_to_pace(node));
                if let Some(paced) = paced {
                    self.paces.lock().entry(paced).or_default().push(progress.clone());
                }
                // Two workers would each ask for all the rows that the limit lacks.
                let width = if paced.is_some() { 1 } else { width };
                limit::limit(node, *offset, *limit, progress, self.open(&node.inputs[0], gang, width)?)
            }
            Operator::Join(_) => {
                let Prepared::Join(built) = self.take_prepared(node)? else { unreachable!("a join is built") };
                let probe = match built.stores_probe_side().then(|| self.open_messages(&node.inputs[0], gang, width)) {
                    Some(Some(workers)) => workers.into_iter().map(ProbeInput::Messages).collect(),
                    _ => input(0)?.into_iter().map(coalesce).map(ProbeInput::Rows).collect(),
                };
                if built.outputs_nothing()
                    && !node.writes_when_read()
                    && self.local.context.rules.try_fire(Rule::EmptyBuildShortCircuit)
                {
                    return Ok(vec![stream::nothing()]);
                }
                Ok(join::probe(built, probe))
            }
            Operator::Prefilter(_) | Operator::ApplyFilter { .. } => {
                let workers = input(0)?;
                if let Operator::ApplyFilter { id, key } = &node.operator
                    && let Some(filter) = self.filters.lock().get(id).map(join::ReadyFilter::filter)
                {
                    return workers
                        .into_iter()
                        .map(|rows| join::apply_filter(node, key, &filter, context, rows))
                        .collect();
                }
                Ok(rowwise::select(workers, &positions(&node.columns, &node.inputs[0].column_ids())?))
            }
            Operator::Aggregate { partial: true, .. } => {
                let workers = input(0)?;
                let setup = self.local.setup(node, workers.len());
                let partial = |rows| Ok(stream::transform(coalesce(rows), aggregate::partial(node, &setup)?));
                self.with_scan_totals(node, workers.into_iter().map(partial).collect::<Result<_>>()?)
            }
            Operator::PartitionTopN(plan) => {
                let workers = input(0)?;
                let lists = partition_top_n::partition_top_n(node, plan, &self.local.setup(node, workers.len()))?;
                Ok(workers.into_iter().zip(lists).map(|(rows, list)| stream::transform(coalesce(rows), list)).collect())
            }
            Operator::Aggregate { .. }
            | Operator::Sort { .. }
            | Operator::Window(_)
            | Operator::PiecewiseWindow(_)
            | Operator::RangePartition(_)
            | Operator::Coarsen(_) => {
                let (breaker, workers) = match self.take_prepared(node)? {
                    Prepared::Breaker { breaker, workers } => (breaker, workers),
                    Prepared::Ranges(ranges) => return self.open_by_ranges(node, &ranges, width),
                    _ => unreachable!("a breaker is filled"),
                };
                let read = |_| breaker.clone().reader().map(|mut reader| stream::pull(move || reader.next()));
                (0..workers.min(width)).map(read).collect()
            }
            Operator::UnionAll { columns } => {
                let outputs = positions(&node.columns, &ids(columns))?;
                let mut chains: Vec<Vec<Rows>> = vec![Vec::new()];
                for position in 0..node.inputs.len() {
                    let workers = rowwise::select(input(position)?, &outputs);
                    chains.resize_with(chains.len().max(workers.len()), Vec::new);
                    chains.iter_mut().zip(workers).for_each(|(chain, rows)| chain.push(rows));
                }
                Ok(chains.into_iter().map(|chain| futures::stream::iter(chain).flatten().boxed()).collect())
            }
            Operator::With { .. } => {
                Ok(rowwise::select(input(1)?, &positions(&node.columns, &node.inputs[1].column_ids())?))
            }
            Operator::CteScan { columns, .. } => {
                let Prepared::Spool(spool) = self.take_prepared(node)? else { unreachable!("a spool is written") };
                let scanned: Vec<_> = columns.iter().map(|(column, _)| column.id).collect();
                let sources: Vec<_> = positions(&node.columns, &scanned)?.iter().map(|&i| columns[i].1).collect();
                spool.read(&sources, workers_for(spool.rows() as f64, width))
            }
            Operator::Checkpoint(_) => Ok(vec![rounds::read_checkpoint(&self.checkpoints, node)?]),
            Operator::Recursive { .. } => Ok(vec![recursive::recursive(self, node, gang)?]),
            Operator::Motion(motion) => motion::receive(&self.local, node, motion, gang, expected_workers),
            Operator::OnlyOn(segment) => {
                let workers = rowwise::select(input(0)?, &positions(&node.columns, &node.inputs[0].column_ids())?);
                Ok(if self.local.here == Site::Segment(*segment) {
                    workers
                } else if node.writes_when_read() {
                    workers.into_iter().map(|rows| stream::map(rows, |batch| Ok(batch.slice(0, 0)))).collect()
                } else {
                    vec![stream::nothing()]
                })
            }
            Operator::Delete { .. } => write::delete(node, write::Target::new(&self.local)?, &setup, input(0)?),
            Operator::Insert { table, values, .. } if let Some(files) = &table.export => {
                let values: Vec<_> = values.iter().map(|(_, column)| *column).collect();
                export::export(&self.local, node, files, &values, input(0)?)
            }
            Operator::Insert { .. } => {
                let spawner = (self.max_workers > 1).then_some(&self.local.tasks);
                write::insert(node, write::Target::new(&self.local)?, &setup, spawner, input(0)?)
            }
        }
    }

    fn evaluate(
        &self,
        node: &Node,
        input: Vec<Rows>,
        compile: impl FnOnce() -> Result<rowwise::Compiled>,
    ) -> Result<Vec<Rows>> {
        let kept = self.compiled.lock().get(&node.id).cloned().flatten();
        let compiled = kept.map_or_else(compile, Ok)?;
        if let Some(kept) = self.compiled.lock().get_mut(&node.id) {
            *kept = Some(compiled.clone());
        }
        Ok(rowwise::evaluate_all(self.paced(node, input), compiled))
    }

    fn take_prepared(&self, node: &Node) -> Result<Prepared> {
        let missing = || SqlError::internal(format!("node {} was not prepared on {}", node.id.0, self.local.here));
        self.prepared.lock().remove(&node.id).ok_or_else(missing)
    }

    pub fn scan(&self, node: &Node, plan: &Scan) -> Result<Arc<columnar::Scan>> {
        let (segment, tables) = self.local.segment()?;
        let key_filters = {
            let ready = self.filters.lock();
            plan.runtime_filters.iter().filter_map(|(id, key)| Some((key.clone(), ready.get(id)?.filter()))).collect()
        };
        let scan = columnar::Scan::new(ScanRequest {
            files: tables.files_to_read(&plan.table, segment)?,
            partitions: tables.partition_ends(plan)?,
            plan,
            output: &node.column_ids(),
            segment,
            context: &self.local.context,
            key_filters,
            memory: &self.local.meter(node).memory,
        })?;
        let is_any_order_allowed = self.local.unhurried_scans.contains(&node.id)
            && !self.round_of(node).is_some_and(|round| round.is_in_whole_files());
        scan.share(Sharing { is_any_order_allowed, is_forced: self.local.tuning.force_cold_scans });
        Ok(scan)
    }

    fn open_scan(&self, node: &Node, plan: &Scan, width: usize) -> Result<Vec<Rows>> {
        let scan = self.scan(node, plan)?;
        self.scans.lock().insert(node.id, (Arc::downgrade(&scan), scan.rows_unread()));
        if let Some(round) = self.round_of(node) {
            scan.keep_round(round)?;
        }
        let workers = workers_for(scan.rows_left() as f64, width.min(scan.morsels_left()).max(1));
        Ok((0..workers).map(|_| scan.cursor()).map(stream::scan).collect())
    }

    fn open_system_scan(&self, node: &Node, scan: &SystemScan, allowed: &Allowed) -> Result<Vec<Rows>> {
        let system =
            self.local.context.system.clone().ok_or_else(|| SqlError::internal("no system relations to read"))?;
        let scanned: Vec<_> = scan.columns.iter().map(|(column, _)| column.id).collect();
        let columns = positions(&node.columns, &scanned)?.into_iter().map(|i| scan.columns[i].1).collect();
        let relation = scan.relation;
        let request = Request { columns, allowed: allowed.clone() };
        Ok(vec![stream::generate(move |output| async move {
            for batch in system.scan(relation, &request).await? {
                output.emit(batch?).await;
            }
            Ok(())
        })])
    }

    fn open_client_data(&self) -> Result<Vec<Rows>> {
        let mut pieces = self.client_data.lock().take().ok_or_else(|| SqlError::internal("no client data to read"))?;
        Ok(vec![futures::stream::poll_fn(move |context| pieces.poll_recv(context)).boxed()])
    }
}
