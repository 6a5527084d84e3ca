//! Groupings are done as early and as locally as they reduce.

use crate::freight::freight;

#[test]
fn few_groups_are_combined_on_the_segments_and_merged_by_the_coordinator() {
    let sql = "SELECT service_id, count(*) FROM shipment GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn groups_on_the_distribution_key_need_one_stage() {
    let sql = "SELECT shipment_id, carrier_id, count(*) FROM shipment_event GROUP BY 1, 2";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_partial_stage_that_would_not_reduce_is_left_out() {
    let sql = "SELECT tracking_no, count(*) FROM shipment GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn facts_are_summed_by_their_key_before_the_join() {
    let sql = "SELECT f.name, sum(e.weight_kg) FROM shipment_event e JOIN facility f USING (facility_id) GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn an_argument_that_can_fail_waits_for_the_join() {
    let sql = "SELECT f.name, sum(1000 / e.delay_minutes) FROM shipment_event e JOIN facility f USING (facility_id)
               GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_distinct_count_is_a_grouping_that_all_segments_share() {
    let sql = "SELECT count(DISTINCT consignee_id), count(*) FROM shipment";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn grouping_sets_are_computed_from_the_finest() {
    let sql = "SELECT service_id, lane_id, count(*) FROM shipment GROUP BY ROLLUP (service_id, lane_id)";
    insta::assert_snapshot!(freight().explain(sql), @"");
}
