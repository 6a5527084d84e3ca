//! Every bug that has been reproduced, whether mended or open. `run --help` says what a reproduction is.
//!
//! `open.txt` names the bugs that are still open, worst first. Those are expected failures, and the README lists them.
//! `BUGS="lost writes.loads"` picks some by folder, file or cause.

use std::fs;
use std::process::Command;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const FOLDER: &str = "crates/cli/tests/bugs/";

#[test]
fn the_open_bugs_show_and_all_others_are_gone() {
    let mut command = Command::new(format!("{REPOSITORY}/.venv/bin/python"));
    command.current_dir(REPOSITORY).arg(format!("{FOLDER}run")).arg("--check");
    command.args(std::env::var("BUGS").unwrap_or_default().split_whitespace());
    command.env("LEDGERLINE", env!("CARGO_BIN_EXE_ledgerline"));
    assert!(command.status().expect("scripts/test makes the Python environment").success());
}

#[test]
fn the_readmes_known_issues_are_the_open_bugs() {
    let readme = fs::read_to_string(format!("{REPOSITORY}/README.md")).unwrap();
    let section = readme.split("\n## ").find(|section| section.starts_with("Known issues\n")).unwrap();
    let items = section.lines().filter(|line| line.starts_with("- "));
    let linked: Vec<_> = items.filter_map(|item| item.split_once(FOLDER)?.1.split(')').next()).collect();

    let list = fs::read_to_string(format!("{REPOSITORY}/{FOLDER}open.txt")).unwrap();
    let open: Vec<_> = list.lines().filter(|line| !line.starts_with('#')).collect();
    assert_eq!(linked, open);
    for name in open {
        assert!(fs::exists(format!("{REPOSITORY}/{FOLDER}{name}")).unwrap(), "{name} is not a reproduction");
    }
}
