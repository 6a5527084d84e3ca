//! A cluster's process writes nothing that is newer than the cluster version. This has a process to itself, since that
//! version is global.

use ledgerline_model::codec::{checked_size, from_bytes, to_bytes};
use ledgerline_model::version::{self, FormatVersion};
use ledgerline_model::{Rule, Rules, SqlState, declare_format};

#[derive(Clone, Debug, PartialEq)]
struct Scan {
    shape: Shape,
    is_lazy: bool,
    estimate: u64,
}

#[derive(Clone, Debug, PartialEq)]
enum Shape {
    Line { widths: Vec<u32> },
    Ring,
}

declare_format!(struct Scan {
    0 => shape: Shape,
    #[advisory(V7)] 1 => estimate: u64,
    #[since(V7)] 3 => is_lazy: bool,
});
declare_format!(enum Shape { 0 => Line { #[since(V7)] 0 => widths: Vec<u32> }, #[since(V7)] 1 => Ring });

#[derive(Debug, PartialEq)]
struct Sort {
    is_stable: bool,
}

declare_format!(struct Sort { #[skippable(V7)] 0 => is_stable: bool });

#[test]
fn new_forms_wait_for_the_cluster_version_and_reading_one_proves_that_it_has_risen() {
    let old = Scan { shape: Shape::Line { widths: Vec::new() }, is_lazy: false, estimate: 0 };
    let new = [
        Scan { is_lazy: true, ..old.clone() },
        Scan { shape: Shape::Ring, ..old.clone() },
        Scan { shape: Shape::Line { widths: vec![1] }, ..old.clone() },
    ];
    let sent_by_a_peer = to_bytes(&new[0]).unwrap();

    version::join_cluster();
    let bytes = to_bytes(&Scan { estimate: 7, ..old.clone() }).unwrap();
    assert_eq!(bytes, [0x81, 0x81, 0x00]);
    assert_eq!(from_bytes::<Scan>(&bytes).unwrap(), old);
    for scan in &new {
        assert_eq!(checked_size(scan).unwrap_err().state, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
        assert!(to_bytes(scan).is_err());
    }
    for sort in [Sort { is_stable: true }, Sort { is_stable: false }] {
        assert_eq!(from_bytes::<Sort>(&to_bytes(&sort).unwrap()).unwrap(), sort);
    }
    assert_eq!(version::active(), FormatVersion::V6);
    let planned_before = to_bytes(&Rules::default()).unwrap();

    assert_eq!(from_bytes::<Scan>(&sent_by_a_peer).unwrap(), new[0]);
    assert_eq!(version::active(), FormatVersion::V7);
    for scan in new.into_iter().chain([Scan { estimate: 7, ..old }]) {
        assert_eq!(from_bytes::<Scan>(&to_bytes(&scan).unwrap()).unwrap(), scan);
    }

    // A statement keeps the rules of the version under which it began.
    let before: Rules = from_bytes(&planned_before).unwrap();
    let after: Rules = from_bytes(&to_bytes(&Rules::default()).unwrap()).unwrap();
    assert_eq!((before.version(), after.version()), (FormatVersion::V6, FormatVersion::V7));
    for &rule in Rule::ALL {
        assert_eq!(before.is_enabled(rule), rule.since() <= FormatVersion::V6, "{rule}");
        assert_eq!(after.is_enabled(rule), rule.since() <= FormatVersion::V7, "{rule}");
    }
}
