//! The cluster version that introduced each overload.
//!
//! `released.txt` lists those that a release has had. Any other belongs to [`NEWEST`], so a new function needs no entry
//! and cannot be sent to a build that lacks it.

use hashbrown::HashMap;
use model::version::{FormatVersion, NEWEST};

use super::overload::Overload;

pub(super) struct Releases(HashMap<&'static str, FormatVersion>);

impl Releases {
    pub(super) fn read() -> Releases {
        let entry = |line: &'static str| {
            let (version, signature) = line.split_once(' ')?;
            Some((signature, FormatVersion(version.parse().ok()?)))
        };
        let lines = include_str!("released.txt").lines();
        Releases(lines.map(|line| entry(line).expect("each line is a version and a signature")).collect())
    }

    pub(super) fn since(&self, name: &str, overload: &Overload) -> FormatVersion {
        self.0.get(signature(name, overload).as_str()).copied().unwrap_or(NEWEST)
    }
}

fn signature(name: &str, overload: &Overload) -> String {
    format!("{name} {:?}", overload.parameters)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use model::version::LAST_RELEASED;

    use super::*;
    use crate::functions::named_overloads;

    #[test]
    fn every_released_function_is_still_there_and_a_release_lists_all_of_its_own() {
        let Releases(released) = Releases::read();
        let present: BTreeSet<_> = named_overloads().map(|(name, overload)| signature(name, overload)).collect();
        let lost: Vec<_> = released.keys().filter(|signature| !present.contains(**signature)).collect();
        assert!(lost.is_empty(), "an older coordinator may send these, and stored views may use them: {lost:?}");

        let unlisted = present.iter().filter(|signature| !released.contains_key(signature.as_str()));
        let lines: String = unlisted.map(|signature| format!("{NEWEST} {signature}\n")).collect();
        assert!(NEWEST > LAST_RELEASED || lines.is_empty(), "add these to released.txt:\n{lines}");
    }
}
