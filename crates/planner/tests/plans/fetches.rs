//! Columns that are only carried are read where few rows are left.

use crate::freight::freight;

#[test]
fn a_deep_page_goes_back_to_its_segments_for_its_columns() {
    let sql = "SELECT * FROM shipment_event ORDER BY event_time DESC LIMIT 10 OFFSET 20000";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      Merge Key: shipment_event.event_time DESC
      ->  Fetch from shipment_event
            Columns: 11
            ->  Sort
                  Sort Key: shipment_event.event_time DESC
                  ->  Explicit Redistribute Motion 1:8  (stage 2 on the coordinator)
                        ->  Limit
                              Offset: 20000
                              Rows: 10
                              ->  Gather Motion 8:1  (stage 3 on all segments)
                                    Merge Key: shipment_event.event_time DESC
                                    ->  Sort
                                          Sort Key: shipment_event.event_time DESC
                                          Top: 20010
                                          ->  Scan on shipment_event
    ");
}

#[test]
fn a_sort_of_every_row_carries_its_columns() {
    let sql = "SELECT * FROM shipment_event ORDER BY event_time OFFSET 10";
    insta::assert_snapshot!(freight().explain(sql), @"
    Limit
      Offset: 10
      ->  Gather Motion 8:1  (stage 1 on all segments)
            Merge Key: shipment_event.event_time
            ->  Sort
                  Sort Key: shipment_event.event_time
                  ->  Scan on shipment_event
    ");
}

#[test]
fn a_limit_that_ends_a_scan_early_is_not_costed_as_the_whole_scan() {
    let cost = |sql: &str| freight().plan(sql).unwrap().plan.cost;
    let whole = cost("SELECT * FROM shipment_event");
    assert!(cost("SELECT * FROM shipment_event LIMIT 10") < whole / 1000.0);
    let grouped = "SELECT shipment_id, count(*) FROM shipment_event GROUP BY 1";
    assert!(cost(&format!("{grouped} LIMIT 10")) > cost("SELECT count(shipment_id) FROM shipment_event"));
}

#[test]
fn narrow_columns_are_carried_through_a_join_that_only_an_estimate_calls_selective() {
    let sql = "SELECT e.* FROM shipment_event e LEFT JOIN shipment s USING (shipment_id) \
               WHERE coalesce(s.lane_id, 0) + e.event_id = 5";
    assert!(!freight().explain(sql).contains("Fetch"));
}
