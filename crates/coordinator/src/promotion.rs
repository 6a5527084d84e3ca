//! Makes a follower take writes, in place of the cluster whose archive it follows.
//!
//! It takes what the archive has, and decides whether the loss is small enough. Only then does it write the fence. An old
//! cluster that still runs sees that within a second, stops writes and archives a *final* record. If that comes in time,
//! nothing is lost. One commit then moves the sequences ahead, and ends the following.
//!
//! A write cannot be called back, and one that gets no answer may land at any later time. So the fence is sent only to an
//! archive that has just taken another write, and any refusal after that says that the old cluster may stop.
//!
//! Invariant: unless the operator accepts the loss, the cluster takes writes only once its own fence is in the archive.
//! A final record counts only if it was written during this call, since the old cluster may have been unfenced after
//! an earlier one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use archive::{Archive, Fence, printed};
use model::{Result, Retry, SegmentId, SqlError};
use protocol::{Command, Promotion, Restore, RestoreChange, RestoreSource, RestoreStep};
use tokio::time::{Instant, sleep, timeout};

use crate::restoring::refusal;
use crate::{Changes, Leader, Promote};

const MAX_LOSS: Duration = Duration::from_secs(60);
/// With two of this and of the next, and one of each wait, a promotion stays within a minute.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
const FENCE_TIMEOUT: Duration = Duration::from_secs(8);
const FENCE_LOOK_TIMEOUT: Duration = Duration::from_secs(3);
const FINAL_RECORD_WAIT: Duration = Duration::from_secs(5);
const PAGE_WAIT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const FENCE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const FENCE_WARNING: &str = "The fence has been sent to the archive, so the old cluster has stopped taking writes, or may \
    stop at any time. To give the promotion up, run `ledgerline archive unfence` there if it has, and give it a new archive.";

impl Leader {
    pub(crate) async fn promote(self: &Arc<Self>, Promote { accepts_loss }: Promote) -> Result<Promotion> {
        let mut has_sent_fence = false;
        match self.try_promotion(accepts_loss, &mut has_sent_fence).await {
            Err(error)
                if error.retry != Retry::AfterInterruption && (has_sent_fence || self.finds_own_fence().await) =>
            {
                let hint = format!("{} {FENCE_WARNING}", error.hint.as_deref().unwrap_or_default());
                Err(error.hint(hint.trim_start()))
            }
            outcome => outcome,
        }
    }

    /// An earlier attempt may have left one, and been interrupted.
    async fn finds_own_fence(&self) -> bool {
        let look = async { open(&self.as_follower()?.source).await?.fence().await };
        let own = self.log.peers.config.cluster_id;
        matches!(within(FENCE_LOOK_TIMEOUT, look).await, Ok(Some(fence)) if fence.cluster == own)
    }

    async fn try_promotion(self: &Arc<Self>, accepts_loss: bool, has_sent_fence: &mut bool) -> Result<Promotion> {
        self.require_current_log().await?;
        let state = &self.applied().state;
        if let (None, Some(promotion)) = (state.follower(), state.promotion())
            && !state.is_being_replaced()
        {
            if !self.have_witnessed_all(state).await {
                return Err(SqlError::interrupted("too few hosts have recorded the promotion"));
            }
            if state.fenced_by().is_some() {
                return Err(refusal("another cluster has been promoted in this one's place, so it is read-only"));
            }
            return Ok(Promotion { stopped_sequences: state.catalog().exhausted_sequences(None), ..promotion.clone() });
        }
        let unless_accepted = |outcome: Result<()>| match outcome {
            Err(error) if error.retry == Retry::AfterInterruption => Err(error),
            Err(error) if !accepts_loss => Err(needs_acceptance(&self.as_follower()?.source, &error.message)),
            _ => Ok(()),
        };
        let start = self.as_follower()?.source;
        let caught_up = self.take_last_records(None).await;
        if !accepts_loss {
            self.require_every_segment().await?;
            unless_accepted(caught_up.map(drop))?;
            unless_accepted(check_loss(self.as_follower()?.source.moment, self.log.clock.now()))?;
        }

        let mut end = start.record;
        let prepare = async {
            let archive = open(&start).await?;
            archive.check_writable().await?;
            end = archive.last_record(Some(self.as_follower()?.source.record)).await?.map_or(end, |last| last.number);
            Ok(archive)
        };
        let fence = async {
            let archive = within(FENCE_TIMEOUT, prepare).await?;
            *has_sent_fence = true;
            within(FENCE_TIMEOUT, archive.put_fence(self.log.peers.config.cluster_id)).await
        };
        let fence = fence.await;
        if let Ok(fence) = &fence {
            self.check_is_own(fence, &start).inspect_err(|_| *has_sent_fence = false)?;
        }
        let has_fenced = fence.is_ok();
        unless_accepted(fence.map(drop))?;
        let mut is_lossless = false;
        if has_fenced {
            pause_points::reach("promotion").await;
            let is_final = self.take_last_records(Some(end)).await;
            is_lossless = matches!(is_final, Ok(true));
            unless_accepted(is_final.map(drop))?;
        }

        let _or_else_in_the_background = timeout(PAGE_WAIT, self.await_first_page()).await;
        let state = &self.applied().state;
        let follower = state.follower().ok_or_else(|| SqlError::interrupted("the cluster was promoted meanwhile"))?;
        self.reserve_ids_of(state.catalog());
        let takeovers =
            state.catalog().subscription_takeovers(follower.source.cluster, self.log.peers.config.cluster_id);
        let skips = state.catalog().sequence_skips(is_lossless);
        let changes = Changes { catalog: [skips, takeovers].concat(), ..Changes::default() };
        tracing::warn!("promoting the cluster, at {:?}", follower.source);
        let step = RestoreStep::Promote { has_fenced, is_lossless };
        self.commit_step(self.begin(), follower, step, changes, None).await?;
        if has_fenced {
            let _expires_by_itself = timeout(POLL_INTERVAL, self.end_lease(&follower.source)).await;
        }
        let stopped_sequences = self.applied().state.catalog().exhausted_sequences(Some(state.catalog()));
        Ok(Promotion { source: follower.source.clone(), has_fenced, is_lossless, stopped_sequences })
    }

    /// Writes the fence of a promotion that could not reach the archive.
    pub(crate) async fn keep_fencing(&self) -> Infallible {
        loop {
            sleep(FENCE_RETRY_INTERVAL).await;
            let owed = self.applied().state.promotion().filter(|promotion| !promotion.has_fenced).cloned();
            if let Some(promotion) = owed
                && self.put_fence(&promotion.source).await.is_ok()
            {
                let _tried_again_soon = self.append(Command::Restore(RestoreChange::Fenced)).await;
            }
        }
    }

    /// A catch-up without rows needs no segment, and so does not show that the follower is whole.
    async fn require_every_segment(&self) -> Result<()> {
        for segment in (0..self.layout().segment_count()).map(SegmentId) {
            if !matches!(timeout(CATCH_UP_TIMEOUT, self.route(segment)).await, Ok(Ok(_))) {
                self.require_current_log().await?;
                return Err(refusal(format!("segment {} of this cluster is down, so it lacks some rows", segment.0))
                    .hint(
                        "Bring the segment back, or run this with --accept-loss to promote the cluster all the same.",
                    ));
            }
        }
        Ok(())
    }

    fn as_follower(&self) -> Result<Restore> {
        self.applied().state.follower().cloned().ok_or_else(|| {
            refusal("the cluster does not follow an archive")
                .hint("It can be promoted once `ledgerline restore --follow` has returned.")
        })
    }

    /// Takes what the archive has. Given the number of its last record before the fence, it also waits for a later one
    /// that is final, and returns whether it ends with that.
    async fn take_last_records(self: &Arc<Self>, fenced_after: Option<u64>) -> Result<bool> {
        let leader = self.clone();
        let wait = if fenced_after.is_some() { FINAL_RECORD_WAIT } else { Duration::ZERO };
        let deadline = Instant::now() + wait;
        // A catch-up that outlasts the wait goes on, so that the next run of the command finds it done.
        let task = self.runtime.spawn(async move {
            let take = async {
                loop {
                    let source = leader.report_following().await?.source;
                    let last = open(&source).await?.record(source.record).await?;
                    let is_final = last.fenced_by == Some(leader.log.peers.config.cluster_id)
                        && source.commit == last.through
                        && fenced_after.is_some_and(|end| last.number > end);
                    if is_final || Instant::now() >= deadline {
                        return Ok(is_final);
                    }
                    sleep(POLL_INTERVAL).await;
                }
            };
            leader.while_leading(take).await
        });
        let outcome = timeout(wait + CATCH_UP_TIMEOUT, task).await;
        outcome
            .map_err(|_| refusal("it has not yet taken all that the archive has"))?
            .map_err(interconnect::task_failed)?
    }

    async fn put_fence(&self, source: &RestoreSource) -> Result<Fence> {
        open(source).await?.put_fence(self.log.peers.config.cluster_id).await
    }

    fn check_is_own(&self, fence: &Fence, source: &RestoreSource) -> Result<()> {
        if fence.cluster == self.log.peers.config.cluster_id {
            return Ok(());
        }
        Err(refusal(format!("another follower of the archive was promoted at {}", printed(fence.at)))
            .hint(format!("If that cluster is gone for good, delete \"{}/fence\".", source.location)))
    }
}

async fn open(source: &RestoreSource) -> Result<Archive> {
    Archive::of(source.cluster, &source.location).await
}

async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, work).await.map_err(|_| refusal("the archive does not answer"))?
}

/// Fails unless the follower's moment is within a minute of now.
fn check_loss(moment: SystemTime, now: SystemTime) -> Result<()> {
    match now.duration_since(moment) {
        Ok(loss) if loss > MAX_LOSS => {
            Err(refusal(format!("the archive has nothing of the {} s since", loss.as_secs())))
        }
        Err(ahead) if ahead.duration() > MAX_LOSS => Err(refusal("the two sites' clocks disagree")),
        _ => Ok(()),
    }
}

fn needs_acceptance(source: &RestoreSource, reason: &str) -> SqlError {
    let last = format!("The last commit here is {}, of {}", source.commit, printed(source.moment));
    refusal(format!("more than a minute of commits may be lost. {last}: {reason}"))
        .hint("The cluster still follows. Run this again, or with --accept-loss to promote it all the same.")
}

#[test]
fn a_minute_may_be_lost_and_no_more() {
    let second = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let allowed = [900, 990, 1000, 1060, 1061].map(|stopped| check_loss(second(1000), second(stopped)).is_ok());
    assert_eq!(allowed, [false, true, true, true, false]);
}
