//! Decides whether a segment that has no primary can be made whole, and has a rollback set its copies aside if not.
//!
//! [`Leader::assess`] is the only judge of that. A rebuild does what it says, and a rollback goes on only if it says no.
//!
//! Invariant: the answer is no only if every copy and the archive have answered, and together they lack a commit or a
//! file of a lasting table.

use std::collections::HashSet;
use std::time::Duration;

use archive::{FileUse, GiveUpFiles, InspectRemains, Remains, SetAsideRemains, WithholdManifest};
use futures::future::{join_all, try_join_all};
use model::call::Call;
use model::{CommitNumber, Result, SegmentId, SqlError, StorageId};
use protocol::{ClusterState, Place};
use tokio::time::{Instant, sleep, timeout};

use crate::Leader;
use crate::restoring::refusal;

/// It is longer than a copy waits for the archive, so that the copy can say why it does not know.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const RESTART_TIMEOUT: Duration = Duration::from_secs(40);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Whether a segment can be made whole.
pub(crate) enum Prospect {
    Possible(Remedy),
    Impossible,
    /// A copy or the archive does not answer, and may have what is lacking.
    Unknown(SqlError),
}

/// The next step toward a whole copy.
pub(crate) enum Remedy {
    /// The copies fetch what they lack, from each other and from the archive.
    Backfill,
    /// One takes a manifest that stands at this link of the chain. Some copy has the write sets of all later links.
    TakeManifest { applied: CommitNumber },
    /// A copy lacks only files that a rollback would not bring back either, some of them in these temporary storages.
    GiveUp { copy: Place, files: GiveUpFiles, temporary: Vec<StorageId> },
}

impl Leader {
    pub(crate) async fn assess(&self, state: &ClusterState, segment: SegmentId) -> Prospect {
        match self.find_remedy(state, segment).await {
            Ok(Some(remedy)) => Prospect::Possible(remedy),
            Ok(None) => Prospect::Impossible,
            Err(doubt) => Prospect::Unknown(doubt),
        }
    }

    /// Refuses a rollback, unless the segment is known to be beyond saving.
    pub(crate) async fn check_is_destroyed(&self, state: &ClusterState, segment: SegmentId) -> Result<()> {
        match self.assess(state, segment).await {
            Prospect::Impossible => Ok(()),
            Prospect::Unknown(doubt) => Err(doubt),
            Prospect::Possible(Remedy::Backfill) => {
                Err(refusal(format!("the copies of segment {segment} are filling each other, or being filled from the archive, and may become whole"))
                    .hint("`ledgerline status` shows what is left to copy, and whether a disk lacks room for it."))
            }
            Prospect::Possible(_) => {
                let problem = self.archiver.rebuild_problems.lock().get(&segment).cloned();
                Err(refusal(problem.unwrap_or_else(|| format!("segment {segment} is being rebuilt from the archive")))
                    .hint("None of its commits is lost, so nothing need be rolled back."))
            }
        }
    }

    /// Every error means that the answer is not known.
    async fn find_remedy(&self, state: &ClusterState, segment: SegmentId) -> Result<Option<Remedy>> {
        let last_commit = state.last_commit(segment);
        if state.is_begun_anew(segment) {
            return Ok(Some(Remedy::TakeManifest { applied: last_commit }));
        }
        let remains = self.inspect_copies(state, segment, &InspectRemains { segment, wanted: Vec::new() }).await?;
        let latest = remains.iter().map(|it| it.applied).max().unwrap_or_default();
        if latest >= last_commit {
            return self.find_files(state, segment, &remains).await;
        }
        // A copy can apply its write sets once it has taken another's manifest.
        if remains.iter().any(|it| it.has_prepared && it.applied < latest) {
            return Ok(Some(Remedy::Backfill));
        }
        let last_lasting = state.last_lasting_commit(segment);
        let archived = match last_lasting {
            CommitNumber(0) => last_lasting,
            _ => self.archived_through(state).await?,
        };
        if archived >= last_lasting {
            return Ok(Some(Remedy::TakeManifest { applied: last_commit }));
        }
        let Some((applied, later)) = state.chain_after(segment, archived) else { return Ok(None) };
        let has_the_rest = |copy: &Remains| {
            let prepared: HashSet<_> = copy.prepared.iter().collect();
            later.iter().all(|txn| prepared.contains(txn))
        };
        Ok((applied > latest && remains.iter().any(has_the_rest)).then_some(Remedy::TakeManifest { applied }))
    }

    /// The archive's own word, since it may be ahead of the log, or have been put back from an older copy of itself.
    async fn archived_through(&self, state: &ClusterState) -> Result<CommitNumber> {
        let Some(archive) = state.archive() else { return Ok(CommitNumber(0)) };
        let (_, last) = self.open_archive(archive).await?;
        Ok(last.map(|last| last.through).unwrap_or_default())
    }

    /// Copies list only some of the files that they lack. So the answer may be yes until they have exchanged what they can.
    async fn find_files(
        &self,
        state: &ClusterState,
        segment: SegmentId,
        remains: &[Remains],
    ) -> Result<Option<Remedy>> {
        let live = state.restorable_storages();
        let is_needed =
            |it: &FileUse| it.is_current && !it.storage.is_temporary() && live.binary_search(&it.storage).is_ok();
        let mut outcome = Ok(None);
        for (index, copy) in remains.iter().enumerate() {
            if copy.applied < state.last_commit(segment) {
                continue;
            }
            let call = InspectRemains { segment, wanted: copy.missing.clone() };
            let answers = self.inspect_copies(state, segment, &call).await?;
            let held: HashSet<_> = answers.iter().flat_map(|it| &it.held).collect();
            let damaged: HashSet<_> = answers.iter().flat_map(|it| &it.damaged).collect();
            let mut files = GiveUpFiles { segment, damaged: Vec::new(), lost: Vec::new() };
            let mut temporary = Vec::new();
            let mut lacks_needed_file = false;
            let mut depends_on_archive = false;
            for (position, file) in copy.missing.iter().enumerate().filter(|(_, file)| !held.contains(file)) {
                let usage = copy.uses.get(position);
                match usage.filter(|usage| usage.storage.is_temporary()) {
                    Some(usage) => temporary.push(usage.storage),
                    None => depends_on_archive = true,
                }
                if damaged.contains(file) {
                    files.damaged.push(*file);
                } else {
                    files.lost.push(*file);
                    lacks_needed_file |= usage.is_none_or(is_needed);
                }
            }
            // One copy that has reached the archive speaks for all.
            let own_doubt = answers[index].doubt.as_ref().filter(|_| depends_on_archive);
            if let Some(doubt) = own_doubt.filter(|_| answers.iter().all(|it| it.doubt.is_some())) {
                outcome = Err(refusal(format!(
                    "it is not known whether the archive has the files that segment {segment} lacks: {doubt}"
                ))
                .hint("Let the hosts of that segment reach the archive. It may then come back by itself."));
            } else if lacks_needed_file {
                continue;
            } else if !held.is_empty() || copy.missing.is_empty() {
                return Ok(Some(Remedy::Backfill));
            } else if matches!(outcome, Ok(None)) || outcome.is_ok() && own_doubt.is_none() {
                let copy = state.membership(segment).copies[index];
                outcome = Ok(Some(Remedy::GiveUp { copy, files, temporary }));
            }
        }
        outcome
    }

    /// The answers are in the order of the segment's copies.
    async fn inspect_copies(
        &self,
        state: &ClusterState,
        segment: SegmentId,
        call: &InspectRemains,
    ) -> Result<Vec<Remains>> {
        let inspect = |place: Place| async move {
            let answer = match self.heartbeats.answered_last_call((segment, place)) {
                true => self.call_copy(place, call).await.ok(),
                false => None,
            };
            answer.ok_or_else(|| {
                let copy = format!("the copy of segment {segment} on {}", state.layout().host(place.host).name);
                refusal(format!("{copy} does not answer, and may still have every commit"))
                    .hint("Start that host, with an empty disk if its own is destroyed.")
            })
        };
        try_join_all(state.membership(segment).copies.iter().copied().map(inspect)).await
    }

    /// Returns when every copy has started again with an empty folder. `commit` is the one to which the cluster goes back.
    pub(crate) async fn set_aside_remains(&self, segment: SegmentId, commit: CommitNumber) -> Result<()> {
        let state = &self.applied().state;
        self.check_is_destroyed(state, segment).await?;
        if self.are_all_empty(state, segment) {
            return Ok(());
        }
        tracing::warn!("setting aside what the copies of segment {segment} still have");
        let copies = &state.membership(segment).copies;
        self.call_each(copies, &WithholdManifest { segment }).await?;
        // A copy may exit before its answer has left.
        let call = SetAsideRemains { segment, commit };
        join_all(copies.iter().map(|place| self.call_copy(*place, &call))).await;
        let deadline = Instant::now() + RESTART_TIMEOUT;
        loop {
            let remains = self.call_each(copies, &InspectRemains { segment, wanted: Vec::new() }).await;
            let is_empty = |it: &Remains| it.applied == CommitNumber(0) && !it.has_prepared;
            if remains.is_ok_and(|remains| remains.iter().all(is_empty)) && self.are_all_empty(state, segment) {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(refusal(format!("the copies of segment {segment} have not all started again"))
                    .hint("No table was dropped. Run this again."));
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn are_all_empty(&self, state: &ClusterState, segment: SegmentId) -> bool {
        state
            .membership(segment)
            .copies
            .iter()
            .all(|place| self.heartbeats.applied_by((segment, *place)) == Some(CommitNumber(0)))
    }

    async fn call_each<C: Call>(&self, copies: &[Place], call: &C) -> Result<Vec<C::Reply>> {
        try_join_all(copies.iter().map(|place| self.call_copy(*place, call))).await
    }

    async fn call_copy<C: Call>(&self, place: Place, call: &C) -> Result<C::Reply> {
        let answer = timeout(CALL_TIMEOUT, self.log.peers.network.call(&self.address_of(place), call)).await;
        Ok(answer.map_err(|_| SqlError::interrupted("a copy of a lost segment does not answer"))??)
    }
}
