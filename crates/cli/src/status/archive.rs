//! How far behind the archive is.

use archive::printed;
use coordinator::ArchiveStatus;
use model::config::ClusterConfig;
use serde::Serialize;

#[derive(Serialize)]
pub struct ArchiveReport {
    location: String,
    keep_days: u32,
    hold_back_bytes: u64,
    /// How long the oldest commit that is not in the archive has waited.
    lag_seconds: f64,
    commits_behind: u64,
    /// The latest moment that can be restored. `None` until the first copy is complete.
    archived_until: Option<String>,
    gaps: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    #[serde(skip)]
    differs_from_file: bool,
}

impl ArchiveReport {
    pub fn new(status: &ArchiveStatus, config: &ClusterConfig) -> ArchiveReport {
        ArchiveReport {
            location: status.settings.location.clone(),
            keep_days: status.settings.keep_days,
            hold_back_bytes: status.settings.hold_back.0,
            lag_seconds: status.lag.as_millis() as f64 / 1000.0,
            commits_behind: status.commits_behind,
            archived_until: status.last.map(|last| printed(last.until)),
            gaps: status.last.map_or(0, |last| last.gaps),
            error: status.error.clone(),
            differs_from_file: config.archive_settings().is_some_and(|settings| settings != status.settings),
        }
    }

    pub fn describe(&self) -> String {
        let ArchiveReport { location, lag_seconds, commits_behind, gaps, .. } = self;
        let mut lines = vec![match commits_behind {
            0 if self.archived_until.is_some() => format!("The archive at {location} has every commit."),
            1 => format!("The archive at {location} is {lag_seconds:.0} s and 1 commit behind."),
            _ => format!("The archive at {location} is {lag_seconds:.0} s and {commits_behind} commits behind."),
        }];
        if *lag_seconds > 60.0 {
            lines.push("That is over a minute. If this site were lost now, all those commits would be too.".to_owned());
        }
        lines.push(match &self.archived_until {
            Some(until) => format!("It can be restored up to {until}."),
            None => "Its first copy is not complete, so it cannot be restored yet.".to_owned(),
        });
        if *gaps > 0 {
            lines.push(format!("Gaps so far: {gaps}. `ledgerline archive show` lists them."));
        }
        lines.extend(self.error.iter().map(|error| format!("Archiving fails: {error}")));
        if self.differs_from_file {
            lines.push("The configuration file has other settings. `ledgerline archive set` changes them.".to_owned());
        }
        lines.join("\n")
    }
}
