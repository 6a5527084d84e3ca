//! The functions with which a superuser changes the cluster's layout.
//!
//! A formula may not wait, and a statement may be run twice. So a function only notes its change, and the session
//! proposes it when the transaction commits.
//!
//! Invariant: a transaction makes at most one change, so it never makes half of what it asked for.

use std::sync::Arc;

use leader::LeaderHandle;
use model::Type::{Bool, Int4, Text};
use model::{CoordinatorId, Result, SegmentId, SqlError, SqlState, Value};
use parking_lot::Mutex;
use protocol::{ClusterLayout, Host, LayoutChange};
use system::{Args, Module, function};

use super::Live;

pub(crate) const LAYOUT: Module<Live> = Module {
    relations: &[],
    functions: &[
        function("gp_add_host", &[Text, Text, Int4, Int4], Bool, add_host).volatile(),
        function("gp_add_host", &[Text, Text, Int4, Int4, Text], Bool, add_host_to_rack).volatile(),
        function("gp_move_home", &[Int4, Text, Text], Bool, move_home).volatile(),
        function("gp_move_coordinator", &[Text, Text], Bool, move_coordinator).volatile(),
        function("gp_retire_host", &[Text], Bool, retire_host).volatile(),
    ],
};

/// The change that a transaction has asked for, if any. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct PendingLayoutChange(Arc<Mutex<Option<(LeaderHandle, LayoutChange)>>>);

impl PendingLayoutChange {
    pub(crate) async fn propose(&self) -> Result<()> {
        let Some((leader, change)) = self.0.lock().take() else { return Ok(()) };
        leader.change_layout(change).await
    }
}

/// The arguments are its name, address and first port, and how many new, empty segments it brings.
fn add_host(live: &Live, args: Args) -> Result<Value> {
    request_host(live, args, None)
}

/// The last argument is its rack.
fn add_host_to_rack(live: &Live, args: Args) -> Result<Value> {
    request_host(live, args, Some(args.text(4)))
}

fn request_host(live: &Live, args: Args, rack: Option<&str>) -> Result<Value> {
    request(live, |layout| {
        let config = live.watcher.view.leader.config();
        let segments = number(args, 3, "number of segments", config.segments_per_host)?;
        let host = Host {
            name: args.text(0).to_owned(),
            address: args.text(1).to_owned(),
            port: number(args, 2, "port", u16::MAX)?,
            slots: config.slots_per_host(),
            is_retired: false,
            rack: rack.map(str::to_owned),
        };
        Ok(LayoutChange::AddHost { host, mirrors: layout.hosts_for_new_mirrors(segments, rack) })
    })
}

fn move_home(live: &Live, args: Args) -> Result<Value> {
    request(live, |layout| {
        Ok(LayoutChange::MoveHome {
            segment: SegmentId(number(args, 0, "segment", layout.segment_count() - 1)?),
            from: layout.active_host_named(args.text(1))?,
            to: layout.active_host_named(args.text(2))?,
        })
    })
}

fn move_coordinator(live: &Live, args: Args) -> Result<Value> {
    request(live, |layout| {
        let from = layout.active_host_named(args.text(0))?;
        let to = layout.active_host_named(args.text(1))?;
        let mut coordinators = (0..model::config::COORDINATORS as u8).map(CoordinatorId);
        let coordinator = coordinators.rfind(|id| layout.coordinator_host(*id) == from).ok_or_else(|| {
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("{} has no coordinator", args.text(0)))
        })?;
        Ok(LayoutChange::MoveCoordinator { coordinator, from, to })
    })
}

fn retire_host(live: &Live, args: Args) -> Result<Value> {
    request(live, |layout| Ok(LayoutChange::RetireHost(layout.active_host_named(args.text(0))?)))
}

fn request(live: &Live, change: impl FnOnce(&ClusterLayout) -> Result<LayoutChange>) -> Result<Value> {
    let view = &live.watcher.view;
    if !view.catalog.roles().is_superuser(live.watcher.role) {
        return Err(SqlError::denied("must be a superuser to change the cluster's layout"));
    }
    let Some(pending) = &live.layout_change else {
        let problem = "the layout cannot be changed inside a transaction block";
        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, problem));
    };
    let change = change(&view.leader.layout())?;
    // The change outlives the query.
    memory::charge_to_process(|| {
        let mut pending = pending.0.lock();
        if pending.as_ref().is_some_and(|(_, earlier)| *earlier != change) {
            return Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "a transaction can change the layout only once",
            ));
        }
        *pending = Some((view.leader.clone(), change.clone()));
        Ok(Value::Bool(true))
    })
}

fn number(args: Args, position: usize, what: &str, most: u16) -> Result<u16> {
    let number = u16::try_from(args.int(position)).ok().filter(|number| *number <= most);
    let problem = || format!("the {what} must be between 0 and {most}");
    number.ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, problem()))
}
