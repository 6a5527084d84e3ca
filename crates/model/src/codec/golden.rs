//! Compares a module's formats with the golden bytes of each release.
//!
//! A release's file is written once. It is compared with samples that leave out whatever is marked with a later version.
//! So a marked addition changes no file, and one that lacks its mark fails the test, which no setting overrides.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use super::Samples;
use super::samples::Sample;
use crate::version::{FormatVersion, LAST_RELEASED, NEWEST};

/// Panics if a released form has changed. Returns the names and texts of the snapshots that are left to `insta`: one
/// for each call that is not yet released, and a new release's file.
pub fn check_golden_bytes(
    source_file: &str,
    module: &str,
    samples_at: impl Fn(FormatVersion) -> Samples,
) -> Vec<(String, String)> {
    let folder = Path::new(source_file).with_file_name("snapshots");
    let mut snapshots = Vec::new();
    for version in (FormatVersion::FIRST.0..=LAST_RELEASED.0).map(FormatVersion) {
        let name =
            if version == FormatVersion::FIRST { "golden_bytes".into() } else { format!("v{version}_golden_bytes") };
        let samples = samples_at(version).entries;
        match fs::read_to_string(folder.join(format!("{}__{name}.snap", module.replace("::", "__")))) {
            Err(_) if version == NEWEST => snapshots.push((name, text_of(&samples))),
            // A module that is newer than the release has no file.
            file => {
                let file = file.unwrap_or_default();
                let changes = changes(file.rsplit("---\n").next().unwrap_or_default(), &samples, version);
                assert!(
                    changes.is_empty(),
                    "the forms of version {version} have changed. Mark a new field, variant or call with \
                     #[since(V{NEWEST})], as \"Changing a format\" in docs/formats.md says.\n{}",
                    changes.join("\n")
                );
            }
        }
    }
    let is_unreleased_call = |sample: &Sample| sample.call_since.is_some_and(|since| since > LAST_RELEASED);
    for call in samples_at(NEWEST).entries.into_iter().filter(is_unreleased_call) {
        snapshots.push((format!("{}_golden_bytes", call.name), text_of(&[call])));
    }
    snapshots
}

fn text_of(samples: &[Sample]) -> String {
    samples.iter().flat_map(|sample| &sample.lines).map(|line| format!("{line}\n")).collect()
}

/// A type that the release did not have is no change, since only a marked field, variant or call can lead to it.
pub(super) fn changes(golden: &str, samples: &[Sample], version: FormatVersion) -> Vec<String> {
    let type_of = |line: &str| line.split([':', '(']).next().unwrap_or_default().to_owned();
    let released_types: BTreeSet<_> = golden.lines().map(type_of).collect();
    let is_released = |sample: &&Sample| {
        sample.call_since.is_some_and(|since| since <= version) || released_types.contains(&type_of(sample.name))
    };
    let now: BTreeSet<_> = samples.iter().filter(is_released).flat_map(|it| &it.lines).map(String::as_str).collect();
    let golden: BTreeSet<_> = golden.lines().collect();
    let removed = golden.difference(&now).map(|line| format!("- {line}"));
    removed.chain(now.difference(&golden).map(|line| format!("+ {line}"))).collect()
}
