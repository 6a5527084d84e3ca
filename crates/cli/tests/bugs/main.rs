//! Makes a test of each reproduction of a bug. They are filed by subsystem, and `run` says how one is written.
//!
//! `docs/known-issues.md` is the one list of open bugs, and the reproductions that it links to are expected to show.
//! Every other fails unless its first verdict is that the bug is gone. A run whose fault missed its moment has no verdict.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Failed, Trial};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const FOLDER: &str = "crates/cli/tests/bugs/";

/// The exit codes of a reproduction that ran to its verdict.
const GONE: i32 = 0;
const SHOWN: i32 = 10;
const UNDECIDED: i32 = 2;
const MISSED: i32 = 3;
/// How often a fault is staged before giving up on its moment, and an open bug is run before it is taken to be mended.
const RUNS: usize = 4;
/// A reproduction that has one of these words needs root.
const PRIVILEGED: [&str; 9] =
    ["_machines", "_sick_host", "_held", "_resets", "_disks", "_wide_commit", "need_own_network", "strace", "unshare"];

#[derive(Clone, Copy)]
enum State {
    Mended,
    Open,
    /// Open, but it shows only by chance, so a run in which it does not proves nothing.
    OpenRace,
}

fn main() -> ExitCode {
    let mut arguments = Arguments::from_args();
    let is_root = nix::unistd::geteuid().is_root();
    if is_root {
        // Each runs a cluster of some twenty processes, but mostly waits.
        arguments.test_threads.get_or_insert(std::thread::available_parallelism().unwrap().get() / 3 + 1);
    } else {
        // Without network namespaces they would meet on the same ports.
        arguments.test_threads = Some(1);
    }
    let may_skip = !is_root && std::env::var_os("CI").is_none();

    let mut trials = vec![Trial::test("each_known_issue_has_a_reproduction", each_known_issue_has_a_reproduction)];
    let open: HashMap<_, _> = known_issues().iter().flat_map(|issue| reproductions_of(issue)).collect();
    for path in reproductions() {
        let file = path.strip_prefix(folder()).unwrap();
        let state = open.get(file).copied().unwrap_or(State::Mended);
        let name = file.with_extension("").to_string_lossy().replace('/', "::");
        let text = fs::read_to_string(&path).unwrap();
        let needs_root = PRIVILEGED.iter().any(|word| text.contains(word));
        trials.push(Trial::test(name, move || check(&path, state)).with_ignored_flag(needs_root && may_skip));
    }
    libtest_mimic::run(&arguments, trials).exit_code()
}

fn folder() -> PathBuf {
    Path::new(REPOSITORY).join(FOLDER)
}

/// The items of that page, each of one line.
fn known_issues() -> Vec<String> {
    let page = fs::read_to_string(format!("{REPOSITORY}/docs/known-issues.md")).unwrap();
    page.lines().filter(|line| line.starts_with("- ")).map(str::to_owned).collect()
}

/// The reproductions that a known issue links to. The text of a link says what to expect of it.
fn reproductions_of(issue: &str) -> Vec<(PathBuf, State)> {
    let mut linked = Vec::new();
    for (text, state) in [("test", State::Open), ("race", State::OpenRace)] {
        for target in issue.split(&format!("[{text}](../{FOLDER}")).skip(1) {
            let (file, _) = target.split_once(')').expect("a link ends on its line");
            linked.push((PathBuf::from(file), state));
        }
    }
    linked
}

/// A file whose name begins with `_` is shared by reproductions, and is not one itself.
fn reproductions() -> Vec<PathBuf> {
    let folder = glob::Pattern::escape(folder().to_str().unwrap());
    let with_extension = |extension| glob::glob(&format!("{folder}*/[!_]*.{extension}")).unwrap();
    ["py", "sql"].into_iter().flat_map(with_extension).map(Result::unwrap).collect()
}

fn check(path: &Path, state: State) -> Result<(), Failed> {
    let (expected, complaint): (&[i32], _) = match state {
        State::Mended => (&[GONE], "should be gone"),
        State::Open => (&[SHOWN], "is a known issue, but does not show"),
        State::OpenRace => (&[SHOWN, GONE, UNDECIDED, MISSED], "reaches no verdict"),
    };
    let mut command = Command::new(format!("{REPOSITORY}/.venv/bin/python"));
    command.current_dir(REPOSITORY).arg(folder().join("run")).arg(path);
    command.env("LEDGERLINE", env!("CARGO_BIN_EXE_ledgerline"));

    let mut printed = Vec::new();
    for _ in 0..RUNS {
        let output = command.output().expect("scripts/test makes the Python environment");
        if output.status.code().is_some_and(|code| expected.contains(&code)) {
            return Ok(());
        }
        printed = [output.stdout, output.stderr].concat();
        if matches!(state, State::Mended) && output.status.code() != Some(MISSED) {
            break;
        }
    }
    Err(format!("FAILED {} {complaint}:\n{}", path.display(), String::from_utf8_lossy(&printed)).into())
}

fn each_known_issue_has_a_reproduction() -> Result<(), Failed> {
    for issue in known_issues() {
        let linked = reproductions_of(&issue);
        assert!(!linked.is_empty(), "this known issue links to no test: {issue}");
        for (file, _) in linked {
            assert!(folder().join(&file).exists(), "{} is not a reproduction", file.display());
        }
    }
    Ok(())
}
