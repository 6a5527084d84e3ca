//! Plans with which other warehouses have returned wrong rows.

use crate::freight::freight;

#[test]
fn not_in_shows_every_segment_whether_there_is_a_null() {
    let sql = "SELECT lane_id FROM lane WHERE lane_id NOT IN (SELECT consignee_id FROM shipment)";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_limit_on_a_replicated_table_is_taken_on_one_segment() {
    let sql = "SELECT l.lane_id FROM lane l JOIN (SELECT facility_id FROM facility LIMIT 10) f ON f.facility_id =
               l.origin_id";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_volatile_function_on_a_replicated_table_runs_on_one_segment() {
    let sql = "SELECT l.lane_id, f.r FROM lane l JOIN (SELECT facility_id, random() r FROM facility) f ON
               f.facility_id = l.origin_id";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn grouping_by_the_null_extended_key_of_an_outer_join_moves_rows() {
    let sql =
        "SELECT e.shipment_id, count(*) FROM shipment s LEFT JOIN shipment_event e USING (shipment_id) GROUP BY 1";
    insta::assert_snapshot!(freight().with(|it| it.options.early_aggregation = false).explain(sql), @"");
}

#[test]
fn grouping_after_a_full_join_moves_rows() {
    let sql =
        "SELECT s.shipment_id, count(*) FROM shipment s FULL JOIN shipment_event e USING (shipment_id) GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn grouping_after_a_hot_key_join_moves_rows() {
    let sql = "SELECT p.shipper_id, string_agg(e.scanner, p.name) FROM shipment_event e JOIN shipper p USING
               (shipper_id) GROUP BY 1";
    insta::assert_snapshot!(freight().with(|it| (it.options.broadcast, it.options.early_aggregation) = (false, false)).explain(sql), @"");
}

#[test]
fn the_small_preserved_side_of_an_outer_join_is_not_broadcast() {
    let sql = "SELECT l.origin_id, s.tracking_no FROM lane l LEFT JOIN shipment s USING (lane_id)";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_replicated_preserved_side_is_not_joined_in_place() {
    let sql = "SELECT f.name, l.lane_id FROM facility f LEFT JOIN lane l ON l.origin_id = f.facility_id";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_filter_that_crosses_a_motion_comes_from_all_the_builders() {
    let sql = "SELECT l.amount, s.tracking_no FROM invoice_line l JOIN shipment s USING (shipment_id) WHERE
               s.service_id = 1";
    insta::assert_snapshot!(freight().with(|it| (it.options.broadcast, it.options.early_aggregation) = (false, false)).explain(sql), @"");
}

#[test]
fn a_shared_cte_is_complete_before_any_stage_reads_it() {
    let sql = "WITH t AS (SELECT lane_id, max(consignee_id) c FROM shipment GROUP BY 1) SELECT a.lane_id FROM t a
               JOIN t b ON b.c = a.lane_id LIMIT 3";
    insta::assert_snapshot!(freight().explain(sql), @"");
}
