//! Runs every fuzz target without libFuzzer, so that the targets stay able to reach their decoders.

use std::path::Path;

use ledgerline_fuzz::{TARGETS, avro_file};
use rand::prelude::*;

const MUTATIONS: usize = 200;

#[test]
fn every_seed_is_accepted() {
    for target in TARGETS {
        let seeds = (target.seeds)();
        assert!(!seeds.is_empty(), "{} has no seeds", target.name);
        for (number, seed) in seeds.iter().enumerate() {
            assert!((target.run)(seed), "{} refused its seed {number}", target.name);
        }
    }
}

#[test]
fn damaged_seeds_cause_no_panic_and_some_are_refused() {
    let random = &mut StdRng::seed_from_u64(0);
    for target in TARGETS {
        println!("running {}", target.name);
        let seeds = (target.seeds)();
        let mut refused = 0;
        for _ in 0..MUTATIONS {
            let mut input = seeds.choose(random).unwrap().clone();
            *input.choose_mut(random).unwrap() = random.random();
            refused += usize::from(!(target.run)(&input));
        }
        assert!(refused > 0, "{} accepts anything", target.name);
    }
}

#[test]
fn an_avro_schema_cannot_be_deeper_than_its_text() {
    let field = |number: usize| {
        let inner = if number == 0 { "int".to_owned() } else { format!("r{}", number - 1) };
        let record =
            format!(r#"{{"type": "record", "name": "r{number}", "fields": [{{"name": "a", "type": "{inner}"}}]}}"#);
        format!(r#"{{"name": "f{number}", "type": {record}}}"#)
    };
    let is_read = |depth: usize| {
        let fields = Vec::from_iter((0..depth).map(field)).join(", ");
        let schema = format!(r#"{{"type": "record", "name": "entry", "fields": [{fields}]}}"#);
        avro_file::run(&avro_file::file(&schema, "null", &vec![0; depth]))
    };
    assert!(is_read(1));
    assert!(!is_read(2));
    assert!(!is_read(20_000));
}

#[test]
fn inputs_that_once_crashed_a_decoder_no_longer_do() {
    let regressions = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions");
    for folder in regressions.read_dir().unwrap().map(Result::unwrap) {
        let target = TARGETS.iter().find(|target| folder.file_name() == target.name).unwrap();
        for file in folder.path().read_dir().unwrap().map(Result::unwrap) {
            println!("running {}", file.path().display());
            (target.run)(&std::fs::read(file.path()).unwrap());
        }
    }
}
