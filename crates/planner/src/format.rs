//! The formats in which one coordinator shows another the nodes of its queries.

use model::Site;
use plan::physical::{MotionTraffic, NodeId};

use crate::actuals::NodeActuals;
use crate::outline::OutlineNode;

model::formats! {
    struct OutlineNode {
        0 => id: NodeId,
        1 => parent: Option<NodeId>,
        2 => stage: u16,
        3 => sites: u16,
        4 => heading: String,
        5 => estimated_rows: f64,
        6 => width: u32,
        #[advisory(V4)] 9 => hides_counts: bool,
    }

    struct NodeActuals {
        0 => rows: u64,
        1 => max_rows: Option<(u64, Site)>,
        2 => busy_nanos: u64,
        3 => max_busy_nanos: u64,
        4 => peak_memory_bytes: u64,
        5 => spilled_bytes: u64,
        6 => max_spilled_bytes: u64,
        #[advisory(V6)] 9 => traffic: Option<MotionTraffic>,
    }
}
