//! What the operators of one job share on one site.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use expr::Sleep;
use interconnect::{Leg, Streams};
use memory::Account;
use model::{MotionId, Result, SegmentId, Site, SqlError};
use parking_lot::Mutex;
use plan::physical::{Gang, Motion, Node, NodeId, NodeMetrics};
use plan::{Grid, HostColumns, MotionPeers};

use crate::job::Tuning;
use crate::operator::Setup;
use crate::rowset::weights::Weights;
use crate::tables::Tables;
use crate::worker::hot_keys::SeenKeys;
use crate::worker::meter::Meter;
use crate::worker::scheduler::Spawner;

pub struct SiteContext {
    pub query: model::QueryId,
    pub here: Site,
    pub grid: Grid,
    /// See [`crate::Job::absent`].
    pub absent: Vec<SegmentId>,
    /// Whether the rows that it changes will be [named](crate::RowNaming), should they be few.
    pub may_name_rows: bool,
    pub context: Arc<expr::Context>,
    pub tuning: Tuning,
    /// The nodes whose rows flow into an `Insert`.
    pub loading: HashSet<NodeId>,
    /// The motions on either side of a COPY's parsers, if it does not matter which segments parse.
    pub around_parsers: HashSet<NodeId>,
    /// The motions whose readers gain nothing by seeing some rows early.
    pub unhurried_motions: HashSet<NodeId>,
    /// The scans that may read their tables in any order.
    pub unhurried_scans: HashSet<NodeId>,
    /// The motions whose senders sort rows by partition as well as by receiver.
    pub partitioned_motions: HashSet<NodeId>,
    /// The segments' weights and the motions that follow them, unless all are equal.
    pub weighted_motions: Option<(Arc<Weights>, HashSet<NodeId>)>,
    /// See [`plan::physical::Plan::motions_by_host`].
    pub motions_by_host: BTreeSet<MotionId>,
    /// See [`plan::physical::Plan::bulk_motions`].
    pub bulk_motions: BTreeSet<MotionId>,
    /// See [`crate::Job::hosts`].
    pub host_columns: Option<HostColumns>,
    /// The hot keys that joins have seen, by the motion that exchanges them.
    pub seen_keys: Mutex<BTreeMap<MotionId, Arc<SeenKeys>>>,
    pub streams: Streams,
    pub tasks: Spawner,
    pub memory: Account,
    /// The coordinator has neither tables nor a load folder.
    pub tables: Option<Arc<dyn Tables>>,
    pub load_folder: Option<copy::LoadFolder>,
    pub sleep: Arc<Sleep>,
    pub meters: Mutex<BTreeMap<NodeId, Arc<Meter>>>,
    /// Whether the job has added or deleted any row here.
    pub wrote: Arc<AtomicBool>,
    /// How many rows a load has left out.
    pub rejected: Arc<AtomicU64>,
    /// How many bytes a load has read from files.
    pub file_bytes: Arc<AtomicU64>,
    /// The drafts that an export has finished.
    pub exported: Arc<Mutex<Vec<String>>>,
    pub file_yields: Arc<Mutex<Option<copy::FileYields>>>,
}

impl SiteContext {
    pub fn meter(&self, node: &Node) -> Arc<Meter> {
        let new_meter = || Arc::new(Meter::new(&self.memory, self.sleep.clone()));
        self.meters.lock().entry(node.id).or_insert_with(new_meter).clone()
    }

    pub fn present_among(&self, mut sites: Vec<Site>) -> Vec<Site> {
        sites.retain(|site| !matches!(site, Site::Segment(segment) if self.absent.contains(segment)));
        sites
    }

    /// The grid through which a motion's rows go.
    pub fn grid_of(&self, motion: &Motion) -> Grid {
        self.grid.by_host().filter(|_| self.motions_by_host.contains(&motion.id)).unwrap_or(self.grid)
    }

    /// The columns that a motion uses in place of its grid's, if any.
    pub fn columns_of(&self, motion: &Motion) -> Option<&HostColumns> {
        self.host_columns.as_ref().filter(|_| self.bulk_motions.contains(&motion.id) && motion.senders == Gang::All)
    }

    /// This site's part in a motion to `receivers`.
    pub fn peers_of(&self, motion: &Motion, receivers: Gang) -> MotionPeers {
        match self.columns_of(motion) {
            Some(columns) => columns.peers(self.here),
            None => self.grid_of(motion).peers(motion.senders, receivers, self.here),
        }
    }

    /// The weights by which the motion `node` divides its keys, unless it does so evenly.
    pub fn weights_of(&self, node: &Node) -> Option<Arc<Weights>> {
        let (weights, motions) = self.weighted_motions.as_ref()?;
        motions.contains(&node.id).then(|| weights.clone())
    }

    /// The streams for one leg of a motion.
    pub fn streams_of(&self, motion: &Motion, leg: Leg) -> Streams {
        let grid = self.grid_of(motion);
        if !grid.is_by_host() {
            return self.streams.clone();
        }
        let is_first = matches!(leg, Leg::First | Leg::FirstHandover);
        let senders = usize::from(if is_first { grid.width() } else { grid.height() });
        if !self.bulk_motions.contains(&motion.id) {
            return self.streams.with_allowance(self.streams.allowance() * self.grid.max_senders() / senders);
        }
        let (max_senders, own_senders) = match self.columns_of(motion) {
            Some(columns) if is_first => (columns.max_relayed_senders(), columns.peers(self.here).relays_from.len()),
            Some(columns) => (columns.max_height(), columns.peers(self.here).hears_from.len()),
            None => (senders, senders),
        };
        // A site that is behind the others holds their first rows before its query has the memory for them.
        let early = interconnect::allowance(self.tuning.motion_buffer_bytes, max_senders);
        // Only the receiver need know what is added later, so that can go by its own senders.
        self.streams.with_allowance(early).rising_to(self.tuning.bulk_allowances(is_first) / own_senders.max(1))
    }

    pub fn seen_keys(&self, exchange: MotionId) -> Arc<SeenKeys> {
        self.seen_keys.lock().entry(exchange).or_default().clone()
    }

    /// Returns the nodes' counters, in the order of their ids.
    pub fn metrics(&self) -> Vec<NodeMetrics> {
        self.meters.lock().iter().map(|(node, meter)| meter.report(*node)).collect()
    }

    pub fn setup(&self, node: &Node, workers: usize) -> Setup {
        let sites = if self.here == Site::Coordinator { 1 } else { self.grid.segments().into() };
        Setup { context: self.context.clone(), memory: self.meter(node).memory.clone(), workers, sites }
    }

    pub fn segment(&self) -> Result<(SegmentId, Arc<dyn Tables>)> {
        match (self.here, &self.tables) {
            (Site::Segment(segment), Some(tables)) => Ok((segment, tables.clone())),
            _ => Err(SqlError::internal("the plan uses a table on the coordinator")),
        }
    }
}
