//! Groupings are done as early and as locally as they reduce.

use crate::freight::freight;

#[test]
fn few_groups_are_combined_on_the_segments_and_merged_by_the_coordinator() {
    let sql = "SELECT service_id, count(*) FROM shipment GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      Group Key: shipment.service_id
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  Group Key: shipment.service_id
                  ->  Scan on shipment
    ");
}

#[test]
fn groups_on_the_distribution_key_need_one_stage() {
    let sql = "SELECT shipment_id, carrier_id, count(*) FROM shipment_event GROUP BY 1, 2";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Aggregate
            Group Key: shipment_event.shipment_id, shipment_event.carrier_id
            ->  Scan on shipment_event
    ");
}

#[test]
fn a_partial_stage_that_would_not_reduce_is_left_out() {
    let sql = "SELECT tracking_no, count(*) FROM shipment GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Aggregate
            Group Key: shipment.tracking_no
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: shipment.tracking_no
                  ->  Scan on shipment
    ");
}

#[test]
fn facts_are_summed_by_their_key_before_the_join() {
    let sql = "SELECT f.name, sum(e.weight_kg) FROM shipment_event e JOIN facility f USING (facility_id) GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      Group Key: f.name
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  Group Key: f.name
                  ->  Hash Join
                        Hash Cond: e.facility_id = f.facility_id
                        ->  Partial Aggregate
                              Group Key: e.facility_id
                              ->  Scan on shipment_event e
                        ->  Scan on facility f
    ");
}

#[test]
fn an_argument_that_can_fail_waits_for_the_join() {
    let sql = "SELECT f.name, sum(1000 / e.delay_minutes) FROM shipment_event e JOIN facility f USING (facility_id)
               GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      Group Key: f.name
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  Group Key: f.name
                  ->  Hash Join
                        Hash Cond: e.facility_id = f.facility_id
                        ->  Scan on shipment_event e
                        ->  Scan on facility f
    ");
}

#[test]
fn a_distinct_count_of_a_dense_integer_moves_the_words_of_a_bitmap() {
    let sql = "SELECT count(DISTINCT consignee_id), count(*) FROM shipment";
    insta::assert_snapshot!(freight().explain(sql), @"
    Project
      ->  Aggregate
            ->  Gather Motion 8:1  (stage 1 on all segments)
                  ->  Partial Aggregate
                        ->  Aggregate
                              Group Key: word
                              ->  Redistribute Motion 8:8  (stage 2 on all segments)
                                    Hash Key: word
                                    ->  Partial Aggregate
                                          Group Key: word
                                          ->  Project
                                                ->  Scan on shipment
    ");
}

#[test]
fn a_distinct_sum_is_a_grouping_that_all_segments_share() {
    let sql = "SELECT sum(DISTINCT consignee_id), count(*) FROM shipment";
    insta::assert_snapshot!(freight().explain(sql), @"
    Project
      ->  Aggregate
            ->  Gather Motion 8:1  (stage 1 on all segments)
                  ->  Partial Aggregate
                        ->  Aggregate
                              Group Key: shipment.consignee_id
                              ->  Redistribute Motion 8:8  (stage 2 on all segments)
                                    Hash Key: shipment.consignee_id
                                    ->  Partial Aggregate
                                          Group Key: shipment.consignee_id
                                          ->  Scan on shipment
    ");
}

#[test]
fn grouping_sets_are_computed_from_the_finest() {
    let sql = "SELECT service_id, lane_id, count(*) FROM shipment GROUP BY ROLLUP (service_id, lane_id)";
    insta::assert_snapshot!(freight().explain(sql), @"
    With cte0 kept on all segments
      ->  Aggregate
            Group Key: shipment.service_id, shipment.lane_id
            ->  Redistribute Motion 8:8  (stage 1 on all segments)
                  Hash Key: shipment.lane_id
                  ->  Partial Aggregate
                        Group Key: shipment.service_id, shipment.lane_id
                        ->  Scan on shipment
      ->  Gather Motion 8:1  (stage 2 on all segments)
            ->  Project
                  ->  Append
                        ->  Project
                              ->  Project
                                    ->  CTE Scan on cte0
                        ->  Redistribute Motion 1:8  (stage 3 on segment 2)
                              Hash Key: none, round robin
                              ->  Project
                                    ->  Aggregate
                                          Group Key: shipment.service_id
                                          ->  Gather Motion 8:1  (stage 4 on all segments)
                                                ->  Partial Aggregate
                                                      Group Key: shipment.service_id
                                                      ->  CTE Scan on cte0
                        ->  Redistribute Motion 1:8  (stage 5 on segment 2)
                              Hash Key: none, round robin
                              ->  Project
                                    ->  Aggregate
                                          ->  Gather Motion 8:1  (stage 6 on all segments)
                                                ->  Partial Aggregate
                                                      ->  CTE Scan on cte0
    ");
}

#[test]
fn a_costly_key_is_computed_for_each_value_of_its_column_and_not_for_each_row() {
    let sql = "SELECT substring(booked_date::text, 1, 7), count(*) FROM shipment GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      Group Key: substring(shipment.booked_date::text, 1, 7)
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Partial Aggregate
                  Group Key: substring(shipment.booked_date::text, 1, 7)
                  ->  Project
                        ->  Partial Aggregate
                              Group Key: shipment.booked_date
                              ->  Scan on shipment
    ");
}

#[test]
fn many_groups_are_completed_before_their_names_are_joined_on() {
    let sql = "SELECT c.consignee_id, c.name, sum(weight_kg) FROM shipment JOIN consignee c USING (consignee_id) GROUP BY 1, 2";
    let plan = freight().explain(sql);
    let (_, below_the_join) = plan.split_once("Join").unwrap();
    assert!(below_the_join.contains("->  Aggregate"), "{plan}");
}

#[test]
fn totals_of_a_few_whole_partitions_need_no_window() {
    let plan = |keys| {
        freight().explain(&format!("SELECT weight_kg / sum(weight_kg) OVER (PARTITION BY {keys}) FROM shipment"))
    };
    assert!(!plan("service_id").contains("Window"));
    assert!(plan("consignee_id").contains("Window"));
}

#[test]
fn several_distinct_counts_of_many_small_groups_move_their_rows_once() {
    let sql = "SELECT consignee_id, count(DISTINCT lane_id), count(DISTINCT booked_date), sum(weight_kg) \
               FROM shipment WHERE consignee_id IS NOT NULL GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Aggregate
            Group Key: shipment.consignee_id
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: shipment.consignee_id
                  ->  Scan on shipment
                        Filter: shipment.consignee_id IS NOT NULL
    ");
}

#[test]
fn a_grouping_is_hashed_on_the_key_that_the_window_above_it_needs() {
    let sql =
        "SELECT rank() OVER (PARTITION BY lane_id ORDER BY count(*)) FROM shipment GROUP BY lane_id, consignee_id";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Window
            Partition By: shipment.lane_id
            Order By: count
            ->  Aggregate
                  Group Key: shipment.lane_id, shipment.consignee_id
                  ->  Redistribute Motion 8:8  (stage 2 on all segments)
                        Hash Key: shipment.lane_id
                        ->  Partial Aggregate
                              Group Key: shipment.lane_id, shipment.consignee_id
                              ->  Scan on shipment
    ");
}

#[test]
fn except_builds_on_its_smaller_side_and_filters_the_larger() {
    let sql = "SELECT tracking_no FROM shipment WHERE lane_id = 7 EXCEPT SELECT invoice_id FROM invoice_line";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Aggregate
            Group Key: tracking_no
            ->  Hash Right Anti Join
                  Hash Cond: invoice_line.invoice_id = tracking_no
                  Builds: rf0 from tracking_no
                  ->  Partial Aggregate
                        Group Key: invoice_line.invoice_id
                        ->  Scan on invoice_line
                              Runtime Filter: invoice_line.invoice_id in rf0
                  ->  Redistribute Motion 8:8  (stage 2 on all segments)
                        Hash Key: tracking_no
                        ->  Project
                              ->  Scan on shipment
                                    Filter: shipment.lane_id = 7
    ");
}
