//! Tables that lie on fewer segments than the cluster has, as all do once it has grown.

use model::SegmentId;
use model::distribution::{hash_values, segment_of};
use model::{Type, Value};

use crate::freight::{Freight, freight};

/// The cluster has eight segments, and each table's name ends in the number that it lies on.
fn tables() -> Freight {
    let mut freight = freight();
    for (segments, name, distribution) in [
        (3, "a3", "BY (id)"),
        (3, "b3", "BY (id)"),
        (5, "c5", "BY (id)"),
        (8, "d8", "BY (id)"),
        (3, "random3", "RANDOMLY"),
        (2, "copied2", "REPLICATED"),
    ] {
        freight.catalog.new_table_segments = Some(segments);
        freight.catalog.define(&format!("CREATE TABLE {name} (id int, x int) DISTRIBUTED {distribution}")).unwrap();
    }
    freight
}

fn redistributions(sql: &str) -> usize {
    tables().explain(sql).matches("Redistribute Motion").count()
}

#[test]
fn tables_are_colocated_only_on_the_same_number_of_segments() {
    let join = |left: &str, right: &str| redistributions(&format!("SELECT * FROM {left} FULL JOIN {right} USING (id)"));
    assert_eq!(join("a3", "b3"), 0);
    assert_eq!(join("a3", "d8"), 1);
    assert_eq!(join("a3", "c5"), 2);
}

#[test]
fn a_narrow_table_keeps_its_groups_together_but_not_with_those_of_another_width() {
    let grouped = |other: &str| {
        let sql = format!("SELECT id, sum(x) FROM (TABLE a3 UNION ALL TABLE {other}) both_ GROUP BY id");
        tables().explain(&sql)
    };
    assert!(!grouped("b3").contains("Partial Aggregate") && grouped("b3").starts_with("Gather Motion"));
    assert!(grouped("c5").starts_with("Aggregate"), "{}", grouped("c5"));
}

#[test]
fn direct_dispatch_hashes_over_the_tables_own_segments() {
    let tables = tables();
    for key in 0..20 {
        let home = segment_of(hash_values(&[(Value::Int(key), Type::Int4)]).unwrap(), 3);
        for sql in [format!("SELECT * FROM a3 WHERE id = {key}"), format!("INSERT INTO a3 VALUES ({key}, 0)")] {
            assert_eq!(tables.plan(&sql).unwrap().plan.participants(), [home], "{sql}");
        }
    }
}

#[test]
fn inserted_rows_go_only_to_the_tables_segments() {
    let is_narrowed = |sql: &str| tables().explain(sql).contains("Segments: the first 3");
    assert!(is_narrowed("INSERT INTO a3 TABLE d8") && is_narrowed("INSERT INTO a3 TABLE c5"));
    assert!(is_narrowed("INSERT INTO random3 TABLE d8"));
    assert_eq!(redistributions("INSERT INTO a3 TABLE b3"), 0);
    assert_eq!(redistributions("INSERT INTO d8 TABLE a3"), 1);
}

#[test]
fn a_narrow_replicated_table_is_read_where_it_has_a_copy() {
    // The planner is offered segment 2, which has none.
    assert_eq!(tables().plan("SELECT * FROM copied2").unwrap().plan.participants(), [SegmentId(0)]);
    assert!(tables().explain("SELECT * FROM d8 LEFT JOIN copied2 USING (x)").contains("on segment 0"));
}
