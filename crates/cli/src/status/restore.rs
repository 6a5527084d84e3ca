//! Whether the cluster is being restored, follows an archive, or has been replaced by one that did.

use archive::printed;
use coordinator::{ClusterStatus, FollowerStatus};
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct RestoreReport {
    /// The archive from which a restore has begun and not finished.
    #[serde(skip_serializing_if = "Option::is_none")]
    restoring_from: Option<String>,
    #[serde(skip)]
    is_rolling_back: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    following: Option<Following>,
    #[serde(skip)]
    is_being_replaced: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    fenced: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    owes_fence_to: Option<String>,
}

#[derive(Serialize)]
struct Following {
    location: String,
    /// The age of the snapshot that it shows.
    lag_seconds: f64,
    shows: String,
    last_commit: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

impl RestoreReport {
    pub fn new(status: &ClusterStatus) -> RestoreReport {
        let following = status.follower.clone().map(|FollowerStatus { source, error, now }| Following {
            lag_seconds: now
                .unwrap_or_else(model::clock::now)
                .duration_since(source.moment)
                .unwrap_or_default()
                .as_millis() as f64
                / 1000.0,
            shows: printed(source.moment),
            last_commit: source.commit.0,
            location: source.location,
            error,
        });
        RestoreReport {
            restoring_from: status.restoring_from.clone(),
            is_rolling_back: status.is_rolling_back,
            following,
            is_being_replaced: status.is_being_replaced,
            fenced: status.is_fenced,
            owes_fence_to: status.owes_fence_to.clone(),
        }
    }

    pub fn refuses_writes(&self) -> bool {
        self.fenced || self.following.is_some() || self.is_rolling_back || self.is_being_replaced
    }

    pub fn paragraphs(&self) -> Vec<String> {
        let mut paragraphs = Vec::new();
        if let Some(location) = &self.restoring_from {
            let command = if self.is_rolling_back { "rollback" } else { "restore" };
            paragraphs.push(format!(
                "A restore from {location} is unfinished. It goes on while `ledgerline {command}` runs."
            ));
        }
        if let Some(Following { location, lag_seconds, shows, last_commit, error }) = &self.following {
            let trouble = error.as_ref().map_or(String::new(), |error| format!("\nFollowing fails: {error}"));
            paragraphs.push(format!(
                "The cluster follows the archive at {location}, and is read-only.\n\
                 It shows {shows} (commit {last_commit}), which was {lag_seconds:.0} s ago.{trouble}"
            ));
        }
        if self.fenced {
            paragraphs.push("Another cluster has been promoted in this one's place, so it is read-only.".to_owned());
        }
        if let Some(location) = &self.owes_fence_to {
            paragraphs.push(format!("The fence is not yet in {location}, so the old cluster may still take writes."));
        }
        paragraphs
    }
}
