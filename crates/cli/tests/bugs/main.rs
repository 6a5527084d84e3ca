//! Makes a test of each reproduction of a bug. They are filed by subsystem, and `run` says how one is written.
//!
//! `open.txt` names the bugs that are still open. Those are expected to show, and `docs/known-issues.md` lists them.
//! Every other is run once, and fails unless its bug is found to be gone.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Failed, Trial};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const FOLDER: &str = "crates/cli/tests/bugs/";

/// The exit codes of a reproduction that could tell.
const GONE: i32 = 0;
const SHOWN: i32 = 10;
/// A race does not show every time, so an open bug gets this many runs before it is taken to be mended.
const RUNS_OF_AN_OPEN_BUG: usize = 3;
/// A reproduction that has one of these words needs root.
const PRIVILEGED: [&str; 8] =
    ["_machines", "_sick_host", "_held", "_resets", "_disks", "need_own_network", "strace", "unshare"];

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

    let mut trials = vec![Trial::test("the_known_issues_are_the_open_bugs", known_issues_are_the_open_bugs)];
    let open = open_bugs();
    for path in reproductions() {
        let file = path.strip_prefix(folder()).unwrap();
        let is_open = open.iter().any(|name| Path::new(name) == file);
        let name = file.with_extension("").to_string_lossy().replace('/', "::");
        let text = fs::read_to_string(&path).unwrap();
        let needs_root = PRIVILEGED.iter().any(|word| text.contains(word));
        trials.push(Trial::test(name, move || check(&path, is_open)).with_ignored_flag(needs_root && may_skip));
    }
    libtest_mimic::run(&arguments, trials).exit_code()
}

fn folder() -> PathBuf {
    Path::new(REPOSITORY).join(FOLDER)
}

fn open_bugs() -> Vec<String> {
    let list = fs::read_to_string(folder().join("open.txt")).unwrap();
    list.lines().filter(|line| !line.starts_with('#')).map(str::to_owned).collect()
}

/// A file whose name begins with `_` is shared by reproductions, and is not one itself.
fn reproductions() -> Vec<PathBuf> {
    let folder = glob::Pattern::escape(folder().to_str().unwrap());
    let with_extension = |extension| glob::glob(&format!("{folder}*/[!_]*.{extension}")).unwrap();
    ["py", "sql"].into_iter().flat_map(with_extension).map(Result::unwrap).collect()
}

fn check(path: &Path, is_open: bool) -> Result<(), Failed> {
    let (expected, runs) = if is_open { (SHOWN, RUNS_OF_AN_OPEN_BUG) } else { (GONE, 1) };
    let mut command = Command::new(format!("{REPOSITORY}/.venv/bin/python"));
    command.current_dir(REPOSITORY).arg(folder().join("run")).arg(path);
    command.env("LEDGERLINE", env!("CARGO_BIN_EXE_ledgerline"));

    let mut printed = Vec::new();
    for _ in 0..runs {
        let output = command.output().expect("scripts/test makes the Python environment");
        if output.status.code() == Some(expected) {
            return Ok(());
        }
        printed = [output.stdout, output.stderr].concat();
    }
    let complaint = if is_open { "is in open.txt, but does not show" } else { "should be gone" };
    Err(format!("FAILED {} {complaint}:\n{}", path.display(), String::from_utf8_lossy(&printed)).into())
}

fn known_issues_are_the_open_bugs() -> Result<(), Failed> {
    let page = fs::read_to_string(format!("{REPOSITORY}/docs/known-issues.md"))?;
    let items = page.lines().filter(|line| line.starts_with("- "));
    let linked: Vec<_> = items.filter_map(|item| item.split_once(FOLDER)?.1.split(')').next()).collect();
    assert_eq!(linked, open_bugs());
    for name in linked {
        assert!(folder().join(name).exists(), "{name} is not a reproduction");
    }
    Ok(())
}
