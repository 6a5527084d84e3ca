//! Plans with which other warehouses have returned wrong rows.

use model::Rule;

use crate::freight::freight;

#[test]
fn not_in_shows_every_segment_whether_there_is_a_null() {
    let sql = "SELECT lane_id FROM lane WHERE lane_id NOT IN (SELECT consignee_id FROM shipment)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Right Anti Join
            Hash Cond: shipment.consignee_id = lane.lane_id
            Builds: rf0 from lane.lane_id (exchanged)
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: shipment.consignee_id
                  ->  Scan on shipment
                        Runtime Filter: shipment.consignee_id in rf0
            ->  Nested Loop Anti Join
                  ->  Scan on lane
                  ->  Broadcast Motion 1:8  (stage 3 on segment 2)
                        ->  Aggregate
                              Group Key: has_null
                              ->  Gather Motion 8:1  (stage 4 on all segments)
                                    ->  Partial Aggregate
                                          Group Key: has_null
                                          ->  Project
                                                ->  Scan on shipment
                                                      Filter: shipment.consignee_id IS NULL
    ");
}

#[test]
fn a_limit_on_a_replicated_table_is_taken_on_one_segment() {
    let sql = "SELECT l.lane_id FROM lane l JOIN (SELECT facility_id FROM facility LIMIT 10) f ON f.facility_id =
               l.origin_id";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Hash Join
            Hash Cond: l.origin_id = facility.facility_id
            ->  Gather Motion 8:1  (stage 2 on all segments)
                  ->  Scan on lane l
            ->  Limit
                  Rows: 10
                  ->  Scan on facility
    ");
}

#[test]
fn a_volatile_function_on_a_replicated_table_runs_on_one_segment() {
    let sql = "SELECT l.lane_id, f.r FROM lane l JOIN (SELECT facility_id, random() r FROM facility) f ON
               f.facility_id = l.origin_id";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: l.origin_id = facility.facility_id
            ->  Scan on lane l
            ->  Broadcast Motion 1:8  (stage 2 on segment 2)
                  ->  Project
                        ->  Scan on facility
    ");
}

#[test]
fn grouping_by_the_null_extended_key_of_an_outer_join_moves_rows() {
    let sql =
        "SELECT e.shipment_id, count(*) FROM shipment s LEFT JOIN shipment_event e USING (shipment_id) GROUP BY 1";
    insta::assert_snapshot!(freight().without([Rule::EagerAggregation]).explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Aggregate
            Group Key: e.shipment_id
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: e.shipment_id
                  ->  Partial Aggregate
                        Group Key: e.shipment_id
                        ->  Hash Right Join
                              Hash Cond: e.shipment_id = s.shipment_id
                              ->  Scan on shipment_event e
                              ->  Scan on shipment s
    ");
}

#[test]
fn grouping_after_a_full_join_moves_rows() {
    let sql =
        "SELECT s.shipment_id, count(*) FROM shipment s FULL JOIN shipment_event e USING (shipment_id) GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Aggregate
            Group Key: s.shipment_id
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: s.shipment_id
                  ->  Partial Aggregate
                        Group Key: s.shipment_id
                        ->  Hash Full Join
                              Hash Cond: e.shipment_id = s.shipment_id
                              ->  Scan on shipment_event e
                              ->  Scan on shipment s
    ");
}

#[test]
fn grouping_after_a_hot_key_join_moves_rows() {
    let sql = "SELECT p.shipper_id, sum(e.weight_kg * p.region_id)
               FROM shipment_event e JOIN shipper p USING (shipper_id) GROUP BY 1";
    insta::assert_snapshot!(freight().with(|it| it.segments = 32).without([Rule::BroadcastJoin]).explain(sql), @"
    Gather Motion 32:1  (stage 1 on all segments)
      ->  Aggregate
            Group Key: p.shipper_id
            ->  Redistribute Motion 32:32  (stage 2 on all segments)
                  Hash Key: p.shipper_id
                  ->  Partial Aggregate
                        Group Key: p.shipper_id
                        ->  Hash Join
                              Hash Cond: e.shipper_id = p.shipper_id
                              ->  Redistribute Motion 32:32  (stage 3 on all segments)
                                    Hash Key: e.shipper_id
                                    Hot Keys: 2 left in place
                                    ->  Scan on shipment_event e
                              ->  Redistribute Motion 32:32  (stage 4 on all segments)
                                    Hash Key: p.shipper_id
                                    Hot Keys: 2 broadcast
                                    ->  Scan on shipper p
    ");
}

#[test]
fn the_small_preserved_side_of_an_outer_join_is_not_broadcast() {
    let sql = "SELECT l.origin_id, s.tracking_no FROM lane l LEFT JOIN shipment s USING (lane_id)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Right Join
            Hash Cond: s.lane_id = l.lane_id
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: s.lane_id
                  ->  Scan on shipment s
            ->  Scan on lane l
    ");
}

#[test]
fn a_replicated_preserved_side_is_not_joined_in_place() {
    let sql = "SELECT f.name, l.lane_id FROM facility f LEFT JOIN lane l ON l.origin_id = f.facility_id";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Hash Right Join
            Hash Cond: l.origin_id = f.facility_id
            ->  Gather Motion 8:1  (stage 2 on all segments)
                  ->  Scan on lane l
            ->  Scan on facility f
    ");
}

#[test]
fn a_filter_that_crosses_a_motion_comes_from_all_the_builders() {
    let sql = "SELECT l.amount, s.tracking_no FROM invoice_line l JOIN shipment s USING (shipment_id) WHERE
               s.service_id = 1";
    insta::assert_snapshot!(freight().without([Rule::BroadcastJoin, Rule::EagerAggregation]).explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: l.shipment_id = s.shipment_id
            Builds: rf0 from s.shipment_id (exchanged)
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: l.shipment_id
                  ->  Scan on invoice_line l
                        Runtime Filter: l.shipment_id in rf0
            ->  Scan on shipment s
                  Filter: s.service_id = 1
    ");
}

#[test]
fn a_shared_cte_is_complete_before_any_stage_reads_it() {
    let sql = "WITH t AS (SELECT lane_id, max(consignee_id) c FROM shipment GROUP BY 1) SELECT a.lane_id FROM t a
               JOIN t b ON b.c = a.lane_id LIMIT 3";
    insta::assert_snapshot!(freight().explain(sql), @"
    With cte0 kept on all segments
      ->  Aggregate
            Group Key: shipment.lane_id
            ->  Redistribute Motion 8:8  (stage 1 on all segments)
                  Hash Key: shipment.lane_id
                  ->  Partial Aggregate
                        Group Key: shipment.lane_id
                        ->  Scan on shipment
      ->  Limit
            Rows: 3
            ->  Gather Motion 8:1  (stage 2 on all segments)
                  ->  Limit
                        Rows: 3
                        ->  Hash Join
                              Hash Cond: t.c = t.lane_id
                              ->  Redistribute Motion 8:8  (stage 3 on all segments)
                                    Hash Key: t.c
                                    ->  CTE Scan on cte0
                              ->  CTE Scan on cte0
    ");
}
