//! Rows are written on the segments that store them.

use model::{Rule, SqlState};

use crate::freight::freight;

#[test]
fn one_row_goes_straight_to_its_segment() {
    let sql = "INSERT INTO lane VALUES (7, 1, 2, 300)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 4)
      ->  Aggregate
            ->  Insert on lane
                  ->  Values (1 row)
    ");
}

#[test]
fn copied_data_is_parsed_by_the_segments() {
    let sql = "COPY lane FROM STDIN";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  ->  Insert on lane
                        ->  Redistribute Motion 8:8  (stage 2 on all segments)
                              Hash Key: lane_id
                              ->  Parse Copy
                                    ->  Redistribute Motion 1:8  (stage 3 on the coordinator)
                                          Hash Key: none, round robin
                                          ->  Client Data
    ");
}

#[test]
fn a_large_series_is_split_among_the_segments() {
    let sql = "INSERT INTO note SELECT i, 'note' FROM generate_series(1, 1000000) g(i)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  ->  Insert on note
                        ->  Project
                              ->  Split Series
                                    Range: 1, 1000000, 1
                                    ->  Values (1 row)
    ");
}

#[test]
fn rows_for_a_replicated_table_are_made_once_and_counted_once() {
    let sql = "INSERT INTO region SELECT region_id + 50, random()::text, continent FROM region";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  ->  Only on segment 2
                        ->  Insert on region
                              ->  Broadcast Motion 1:8  (stage 2 on segment 2)
                                    ->  Project
                                          ->  Scan on region
    ");
}

#[test]
fn an_update_that_keeps_the_key_moves_nothing() {
    let sql = "UPDATE shipment SET weight_kg = 1 WHERE shipment_id = 42";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 0)
      ->  Aggregate
            ->  Update on shipment
                  ->  Project
                        ->  Delete on shipment
                              ->  Scan on shipment
                                    Filter: shipment.shipment_id = 42
    ");
}

#[test]
fn an_update_of_the_key_moves_the_new_rows() {
    let sql = "UPDATE lane SET lane_id = lane_id + 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  ->  Insert on lane
                        ->  Redistribute Motion 8:8  (stage 2 on all segments)
                              Hash Key: lane_id
                              ->  Project
                                    ->  Delete on lane
                                          ->  Scan on lane
    ");
}

#[test]
fn a_row_that_moved_for_a_join_goes_home_to_be_deleted() {
    let sql = "DELETE FROM invoice_line l USING shipment s WHERE s.shipment_id = l.shipment_id AND s.weight_kg <
               l.amount";
    insta::assert_snapshot!(freight().without([Rule::BroadcastJoin, Rule::EagerAggregation]).explain(sql), @"
    Aggregate
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  ->  Delete on invoice_line
                        ->  Explicit Redistribute Motion 8:8  (stage 2 on all segments)
                              ->  Hash Join
                                    Hash Cond: l.shipment_id = s.shipment_id
                                    Join Filter: s.weight_kg < l.amount
                                    ->  Redistribute Motion 8:8  (stage 3 on all segments)
                                          Hash Key: l.shipment_id
                                          ->  Scan on invoice_line l
                                    ->  Scan on shipment s
    ");
}

#[test]
fn each_segment_updates_its_own_copy_of_a_replicated_table() {
    let sql = "UPDATE facility f SET kind = 'hub' FROM lane l WHERE l.origin_id = f.facility_id";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  ->  Only on segment 2
                        ->  Insert on facility
                              ->  Broadcast Motion 8:8  (stage 2 on all segments)
                                    ->  Project
                                          ->  Only on segment 2
                                                ->  Delete on facility
                                                      ->  Hash Join
                                                            Hash Cond: l.origin_id = f.facility_id
                                                            ->  Broadcast Motion 8:8  (stage 3 on all segments)
                                                                  ->  Scan on lane l
                                                            ->  Scan on facility f
    ");
}

#[test]
fn a_delete_that_could_differ_between_copies_is_refused() {
    let error = freight().plan("DELETE FROM region WHERE random() < 0.5").err().unwrap();
    assert_eq!(error.state, SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn a_large_product_of_small_series_is_made_by_all_segments() {
    let sql = "INSERT INTO note SELECT a * b, 'note' FROM generate_series(1, 9000) a, generate_series(1, 9000) b";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  ->  Insert on note
                        ->  Project
                              ->  Project
                                    ->  Nested Loop Join
                                          Pairs: every pair of rows is made
                                          ->  Series
                                                Range: 1, 9000, 1
                                                ->  Values (1 row)
                                          ->  Redistribute Motion 1:8  (stage 2 on the coordinator)
                                                Hash Key: none, round robin
                                                ->  Series
                                                      Range: 1, 9000, 1
                                                      ->  Values (1 row)
    ");
}

#[test]
fn reading_a_table_again_for_its_keys_does_not_excuse_its_moved_rows_from_going_home() {
    let sql =
        "DELETE FROM invoice_line l USING shipment s WHERE s.shipment_id = l.shipment_id AND s.weight_kg < l.amount";
    // Each of these forces transfers, and distorts the tables' sizes in its own way.
    for exaggeration in (3..40).step_by(4) {
        let forced = freight().with(|it| it.options.exaggeration = exaggeration);
        let plan = forced.without([Rule::BroadcastJoin, Rule::EagerAggregation]).explain(sql);
        assert!(plan.contains("Prefilter") && plan.contains("Explicit Redistribute Motion"), "{plan}");
    }
}
