//! Rows move only where they do not already lie as they should.

use model::Rule;

use crate::freight::freight;

#[test]
fn tables_hashed_on_the_join_key_join_where_they_lie() {
    let sql = "SELECT e.event_id, s.lane_id FROM shipment_event e JOIN shipment s USING (shipment_id)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: e.shipment_id = s.shipment_id
            ->  Scan on shipment_event e
            ->  Scan on shipment s
    ");
}

#[test]
fn small_dimension_is_broadcast_so_events_stay_put() {
    let sql = "SELECT e.event_id, p.name FROM shipment_event e JOIN shipper p USING (shipper_id)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: e.shipper_id = p.shipper_id
            ->  Scan on shipment_event e
            ->  Broadcast Motion 8:8  (stage 2 on all segments)
                  ->  Scan on shipper p
    ");
}

#[test]
fn on_thousands_of_segments_a_large_dimension_is_not_broadcast() {
    let sql = "SELECT s.shipment_id, n.name FROM shipment s JOIN consignee n USING (consignee_id)";
    insta::assert_snapshot!(freight().with(|it| it.segments = 4000).explain(sql), @"
    Gather Motion 4000:1  (stage 1 on all segments, relayed)
      ->  Hash Join
            Hash Cond: s.consignee_id = n.consignee_id
            ->  Redistribute Motion 4000:4000  (stage 2 on all segments, relayed)
                  Hash Key: s.consignee_id
                  ->  Filter
                        Condition: s.consignee_id IS NOT NULL
                        ->  Scan on shipment s
            ->  Scan on consignee n
    ");
}

#[test]
fn in_a_large_cluster_the_hubs_combine_groups_on_their_way_to_the_coordinator() {
    let sql = "SELECT carrier_id, count(*) FROM shipment_event GROUP BY carrier_id";
    insta::assert_snapshot!(freight().with(|it| it.segments = 192).explain(sql), @"
    Aggregate
      Group Key: shipment_event.carrier_id
      ->  Gather Motion 12:1  (stage 1 on the hubs)
            ->  Partial Aggregate
                  Group Key: shipment_event.carrier_id
                  ->  Gather Motion 192:12  (stage 2 on all segments)
                        ->  Partial Aggregate
                              Group Key: shipment_event.carrier_id
                              ->  Scan on shipment_event
    ");
}

#[test]
fn in_a_large_cluster_a_few_huge_groups_go_to_other_segments_each_time() {
    let sql = "SELECT service_id, mode() WITHIN GROUP (ORDER BY lane_id) FROM shipment GROUP BY service_id";
    let plan = freight().with(|it| it.segments = 192).explain(sql);
    assert!(plan.contains("Hash Key: shipment.service_id, 2\n"), "{plan}");
}

#[test]
fn only_the_side_that_is_not_hashed_on_the_key_moves() {
    let sql = "SELECT l.amount, s.lane_id FROM invoice_line l JOIN shipment s USING (shipment_id)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: l.shipment_id = s.shipment_id
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: l.shipment_id
                  ->  Scan on invoice_line l
            ->  Scan on shipment s
    ");
}

#[test]
fn keys_of_different_integer_types_are_still_colocated() {
    let sql = "SELECT s.tracking_no, l.origin_id FROM shipment s JOIN lane l ON l.lane_id = s.shipment_id";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: s.shipment_id = l.lane_id
            Builds: rf0 from l.lane_id
            ->  Scan on shipment s
                  Runtime Filter: s.shipment_id in rf0
            ->  Scan on lane l
    ");
}

#[test]
fn rows_with_a_hot_key_stay_and_their_matches_are_broadcast() {
    let sql = "SELECT e.event_id, p.name FROM shipment_event e JOIN shipper p USING (shipper_id)";
    insta::assert_snapshot!(freight().with(|it| it.segments = 32).without([Rule::BroadcastJoin]).explain(sql), @"
    Gather Motion 32:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: e.shipper_id = p.shipper_id
            ->  Redistribute Motion 32:32  (stage 2 on all segments)
                  Hash Key: e.shipper_id
                  Hot Keys: 2 left in place
                  ->  Scan on shipment_event e
            ->  Redistribute Motion 32:32  (stage 3 on all segments)
                  Hash Key: p.shipper_id
                  Hot Keys: 2 broadcast
                  ->  Scan on shipper p
    ");
}

const OUTER_CHAIN: &str =
    "SELECT s.shipment_id, k.plan FROM shipment s LEFT JOIN note n ON n.shipment_id = s.shipment_id
    LEFT JOIN contract k ON k.contract_id = n.shipment_id";

#[test]
fn a_small_outer_side_meets_its_own_dimension_before_the_facts() {
    insta::assert_snapshot!(freight().without([Rule::BroadcastJoin, Rule::EagerAggregation]).explain(OUTER_CHAIN), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Left Join
            Hash Cond: s.shipment_id = n.shipment_id
            ->  Scan on shipment s
            ->  Hash Left Join
                  Hash Cond: n.shipment_id = k.contract_id
                  ->  Redistribute Motion 8:8  (stage 2 on all segments)
                        Hash Key: n.shipment_id
                        ->  Scan on note n
                  ->  Scan on contract k
    ");
}

#[test]
fn a_join_on_an_outer_joins_copy_of_a_key_moves_nothing() {
    let freight = freight().without([Rule::BroadcastJoin, Rule::EagerAggregation, Rule::OuterJoinReassociation]);
    insta::assert_snapshot!(freight.explain(OUTER_CHAIN), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Left Join
            Hash Cond: n.shipment_id = k.contract_id
            ->  Hash Left Join
                  Hash Cond: s.shipment_id = n.shipment_id
                  ->  Scan on shipment s
                  ->  Redistribute Motion 8:8  (stage 2 on all segments)
                        Hash Key: n.shipment_id
                        ->  Scan on note n
            ->  Scan on contract k
    ");
}

#[test]
fn nulls_that_an_outer_join_made_are_a_hot_key_for_the_next_join() {
    let freight = freight().without([
        Rule::BroadcastJoin,
        Rule::EagerAggregation,
        Rule::NullableKeyColocation,
        Rule::OuterJoinReassociation,
    ]);
    insta::assert_snapshot!(freight.explain(OUTER_CHAIN), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Left Join
            Hash Cond: n.shipment_id = k.contract_id
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: n.shipment_id
                  Hot Keys: 1 left in place
                  ->  Hash Left Join
                        Hash Cond: s.shipment_id = n.shipment_id
                        ->  Scan on shipment s
                        ->  Redistribute Motion 8:8  (stage 3 on all segments)
                              Hash Key: n.shipment_id
                              ->  Scan on note n
            ->  Redistribute Motion 8:8  (stage 4 on all segments)
                  Hash Key: k.contract_id
                  Hot Keys: 1 broadcast
                  ->  Scan on contract k
    ");
}

#[test]
fn a_fixed_distribution_key_sends_the_query_to_one_segment() {
    let sql = "SELECT e.event_id, s.lane_id FROM shipment_event e JOIN shipment s USING (shipment_id) WHERE
               e.shipment_id = 42";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 0)
      ->  Hash Join
            Hash Cond: e.shipment_id = s.shipment_id
            ->  Scan on shipment_event e
                  Filter: e.shipment_id = 42
            ->  Scan on shipment s
                  Filter: s.shipment_id = 42
    ");
}

#[test]
fn a_query_without_tables_runs_on_the_coordinator_alone() {
    let sql = "SELECT i % 7, count(*) FROM generate_series(1, 1000000) g(i) GROUP BY 1";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      Group Key: generate_series % 7
      ->  Project
            ->  Series
                  Range: 1, 1000000, 1
                  ->  Values (1 row)
    ");
}

#[test]
fn segments_sort_and_cut_their_rows_and_the_gather_merges() {
    let sql = "SELECT shipment_id FROM shipment ORDER BY weight_kg DESC LIMIT 10 OFFSET 5";
    insta::assert_snapshot!(freight().explain(sql), @"
    Limit
      Offset: 5
      Rows: 10
      ->  Gather Motion 8:1  (stage 1 on all segments)
            Merge Key: shipment.weight_kg DESC
            ->  Sort
                  Sort Key: shipment.weight_kg DESC
                  Top: 15
                  ->  Scan on shipment
    ");
}

#[test]
fn a_window_over_the_distribution_key_needs_no_motion() {
    let sql = "SELECT rank() OVER (PARTITION BY shipment_id, carrier_id ORDER BY event_time) FROM shipment_event";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Window
            Partition By: shipment_event.shipment_id, shipment_event.carrier_id
            Order By: shipment_event.event_time
            ->  Scan on shipment_event
    ");
}

#[test]
fn a_window_over_a_common_key_is_cut_into_pieces_unless_a_piece_could_need_any_row_of_another() {
    let is_cut = |call: &str, window: &str| {
        freight().explain(&format!("SELECT {call} OVER ({window}) FROM invoice_line")).contains("Piecewise Window")
    };
    assert!(is_cut("sum(amount)", "PARTITION BY shipper_id ORDER BY invoice_date, invoice_id"));
    assert!(is_cut("row_number()", "ORDER BY invoice_id"));
    assert!(!is_cut("sum(amount)", "PARTITION BY shipment_id ORDER BY invoice_date"));
    assert!(is_cut("sum(amount)", "PARTITION BY shipper_id ORDER BY invoice_date ROWS 3 PRECEDING"));
    assert!(is_cut("lag(amount, 2)", "PARTITION BY shipper_id ORDER BY invoice_date"));
    assert!(is_cut("ntile(10)", "ORDER BY amount"));
    assert!(!is_cut("lag(amount, charge_code_id)", "PARTITION BY shipper_id ORDER BY invoice_date"));
    assert!(!is_cut("sum(amount)", "PARTITION BY shipper_id ORDER BY invoice_id GROUPS 3 PRECEDING"));
    assert!(!is_cut("sum(amount::float8)", "PARTITION BY shipper_id ORDER BY invoice_date"));
}

#[test]
fn a_common_keys_moving_total_by_days_is_computed_from_its_daily_totals() {
    let window = "PARTITION BY shipper_id ORDER BY invoice_date RANGE INTERVAL '7 days' PRECEDING";
    let plan = freight().explain(&format!("SELECT sum(amount) OVER ({window}) FROM invoice_line"));
    assert!(plan.contains("Group Key: invoice_line.shipper_id, invoice_line.invoice_date"), "{plan}");
}

#[test]
fn a_window_over_another_key_is_redistributed() {
    let sql = "SELECT rank() OVER (PARTITION BY lane_id ORDER BY weight_kg) FROM shipment";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Window
            Partition By: shipment.lane_id
            Order By: shipment.weight_kg
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: shipment.lane_id
                  ->  Scan on shipment
    ");
}

#[test]
fn a_union_counts_a_replicated_input_once() {
    let sql = "SELECT lane_id FROM lane UNION ALL SELECT region_id FROM region";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Append
            ->  Scan on lane
            ->  Only on segment 2
                  ->  Scan on region
    ");
}

#[test]
fn a_recursion_gets_its_other_inputs_once() {
    let sql = "WITH RECURSIVE r(id) AS (SELECT 1 UNION SELECT l.destination_id FROM r JOIN lane l ON l.origin_id =
               r.id) SELECT id FROM r";
    insta::assert_snapshot!(freight().explain(sql), @"
    With cte2 kept on segment 2
      ->  Gather Motion 8:1  (stage 1 on all segments)
            ->  Scan on lane l
      ->  Gather Motion 1:1  (stage 2 on segment 2)
            ->  Project
                  ->  Recursive Union cte0
                        ->  Values (1 row)
                        ->  Hash Join
                              Hash Cond: r.id = l.origin_id
                              ->  CTE Scan on cte0
                              ->  CTE Scan on cte2
    ");
}

#[test]
fn each_segment_ranks_its_own_rows_before_the_first_few_are_sent() {
    let sql = "SELECT * FROM (SELECT shipment_id, rank() OVER (PARTITION BY service_id ORDER BY weight_kg) AS place
                              FROM shipment) ranked WHERE place <= 3";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Filter
            Condition: rank <= 3
            ->  Window
                  Partition By: shipment.service_id
                  Order By: shipment.weight_kg
                  ->  Gather Motion 8:1  (stage 2 on all segments)
                        ->  Filter
                              Condition: rank <= 3
                              ->  Window
                                    Partition By: shipment.service_id
                                    Order By: shipment.weight_kg
                                    ->  Partition Top-N
                                          Partition By: shipment.service_id
                                          Order By: shipment.weight_kg
                                          Top: 3
                                          ->  Scan on shipment
    ");
}

#[test]
fn naming_a_segment_sends_the_query_there() {
    insta::assert_snapshot!(freight().explain("SELECT body FROM note WHERE gp_segment_id = 5"), @"
    Gather Motion 1:1  (stage 1 on segment 5)
      ->  Scan on note
            Filter: note.gp_segment_id = 5
    ");
}
