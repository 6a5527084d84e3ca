//! Join order, build sides and run-time filters.

use crate::freight::freight;

#[test]
fn a_snowflake_arm_is_joined_first_and_the_most_selective_probe_comes_first() {
    let sql = "SELECT e.event_id FROM shipment_event e, carrier c, facility f, region r WHERE c.carrier_id =
               e.carrier_id AND c.mode <> 'air' AND f.facility_id = e.facility_id AND r.region_id = f.region_id AND
               r.name = 'Region 7'";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: e.carrier_id = c.carrier_id
            ->  Hash Join
                  Hash Cond: e.facility_id = f.facility_id
                  Builds: rf1 from f.facility_id
                  ->  Scan on shipment_event e
                        Runtime Filter: e.facility_id in rf1
                  ->  Hash Join
                        Hash Cond: f.region_id = r.region_id
                        Builds: rf0 from r.region_id
                        ->  Scan on facility f
                              Runtime Filter: f.region_id in rf0
                        ->  Scan on region r
                              Filter: r.name = 'Region 7'
            ->  Scan on carrier c
                  Filter: c.mode <> 'air'
    ");
}

#[test]
fn a_filter_on_the_calendar_reaches_the_facts() {
    let sql =
        "SELECT e.event_id FROM shipment_event e JOIN calendar c ON c.day = e.event_date WHERE c.fiscal_month = 3";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: e.event_date = c.day
            Builds: rf0 from c.day
            ->  Scan on shipment_event e
                  Runtime Filter: e.event_date in rf0
            ->  Scan on calendar c
                  Filter: c.fiscal_month = 3
    ");
}

#[test]
fn an_outer_join_builds_on_its_smaller_side() {
    let sql = "SELECT s.tracking_no, e.event_id FROM shipment s LEFT JOIN shipment_event e USING (shipment_id)
               WHERE s.lane_id = 9";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Right Join
            Hash Cond: e.shipment_id = s.shipment_id
            Builds: rf0 from s.shipment_id
            ->  Scan on shipment_event e
                  Runtime Filter: e.shipment_id in rf0
            ->  Scan on shipment s
                  Filter: s.lane_id = 9
    ");
}

#[test]
fn a_selective_semi_join_goes_below_the_other_joins() {
    let sql = "SELECT e.event_id, s.lane_id FROM shipment_event e JOIN shipment s USING (shipment_id) WHERE
               s.lane_id IN (SELECT lane_id FROM lane WHERE origin_id = 5)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: e.shipment_id = s.shipment_id
            Builds: rf1 from s.shipment_id
            ->  Scan on shipment_event e
                  Runtime Filter: e.shipment_id in rf1
            ->  Hash Semi Join
                  Hash Cond: s.lane_id = lane.lane_id
                  Builds: rf0 from lane.lane_id
                  ->  Scan on shipment s
                        Runtime Filter: s.lane_id in rf0
                  ->  Broadcast Motion 8:8  (stage 2 on all segments)
                        ->  Scan on lane
                              Filter: lane.origin_id = 5
    ");
}

#[test]
fn the_searched_side_of_a_semi_join_loses_its_duplicates_before_it_moves() {
    let sql =
        "SELECT name FROM shipper p WHERE EXISTS (SELECT FROM shipment_event e WHERE e.shipper_id = p.shipper_id)";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Semi Join
            Hash Cond: p.shipper_id = e.shipper_id
            ->  Scan on shipper p
            ->  Aggregate
                  Group Key: e.shipper_id
                  ->  Redistribute Motion 8:8  (stage 2 on all segments)
                        Hash Key: e.shipper_id
                        ->  Partial Aggregate
                              Group Key: e.shipper_id
                              ->  Scan on shipment_event e
    ");
}

#[test]
fn a_runtime_filter_passes_through_a_grouping_on_its_key() {
    let sql = "SELECT p.name, t.kg FROM shipper p JOIN (SELECT shipper_id, sum(weight_kg) kg FROM shipment GROUP BY
               1) t USING (shipper_id) WHERE p.region_id = 4";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Join
            Hash Cond: shipment.shipper_id = p.shipper_id
            Builds: rf0 from p.shipper_id (exchanged)
            ->  Aggregate
                  Group Key: shipment.shipper_id
                  ->  Redistribute Motion 8:8  (stage 2 on all segments)
                        Hash Key: shipment.shipper_id
                        ->  Partial Aggregate
                              Group Key: shipment.shipper_id
                              ->  Scan on shipment
                                    Runtime Filter: shipment.shipper_id in rf0
            ->  Scan on shipper p
                  Filter: p.region_id = 4
    ");
}

#[test]
fn a_composite_foreign_key_is_not_taken_for_two_independent_ones() {
    let rows = freight().estimate("SELECT 1 FROM shipment_event a JOIN shipment b USING (shipment_id, shipper_id)");
    assert!((50e6..200e6).contains(&rows), "{rows}");
}

#[test]
fn a_value_that_is_frequent_on_both_sides_of_a_join_counts_with_all_its_pairs() {
    let rows = freight().estimate("SELECT 1 FROM shipment a JOIN shipment b USING (shipper_id)");
    assert!(rows >= 3e6 * 3e6, "{rows}");
}

#[test]
fn the_merged_key_of_a_full_join_has_the_values_of_one_side() {
    let full = "(SELECT shipment_id, lane_id FROM shipment) a FULL JOIN shipment b USING (shipment_id, lane_id)";
    let rows = freight().estimate(&format!("SELECT DISTINCT lane_id FROM {full}"));
    assert_eq!(rows.round(), 20e3);
}

#[test]
fn ntile_has_as_many_values_as_tiles() {
    let tiles = "SELECT ntile(10) OVER (PARTITION BY lane_id ORDER BY weight_kg) FROM shipment";
    assert_eq!(freight().estimate(&format!("SELECT DISTINCT * FROM ({tiles}) t")).round(), 10.0);
}

#[test]
fn both_ends_of_a_range_are_judged_together() {
    let rows = freight().estimate("SELECT 1 FROM shipment WHERE booked_date BETWEEN '2025-12-01' AND '2025-12-07'");
    assert!((90e3..100e3).contains(&rows), "{rows}");
}

#[test]
fn a_frequent_value_is_estimated_by_its_own_share() {
    let estimate = |shipper: u32| freight().estimate(&format!("SELECT 1 FROM shipment WHERE shipper_id = {shipper}"));
    assert_eq!(estimate(1).round(), 3e6);
    assert!(estimate(999) < 100.0);
}

#[test]
fn stars_chains_and_cliques_too_large_to_search_are_planned_without_cross_products() {
    let conditions: [fn(usize) -> String; 3] = [
        |n| format!("t{n}.lane_id = t0.origin_id + {n}"),
        |n| format!("t{n}.lane_id = t{}.origin_id", n - 1),
        |n| format!("t{n}.lane_id = t0.lane_id"),
    ];
    for condition in conditions {
        let joins: String = (1..80).map(|n| format!(" JOIN lane t{n} ON {}", condition(n))).collect();
        let plan = freight().explain(&format!("SELECT t0.distance_km FROM lane t0 {joins}"));
        assert_eq!(plan.matches("Hash Join").count(), 79);
    }
}

#[test]
fn a_join_on_one_key_or_another_does_not_try_every_pair() {
    let plan = freight()
        .explain("SELECT name, lane_id FROM facility f JOIN lane ON f.facility_id IN (origin_id, destination_id)");
    assert!(!plan.contains("Nested Loop"), "{plan}");
}

#[test]
fn a_composite_key_filters_as_a_whole_when_its_parts_would_not() {
    let plan = freight().explain(
        "SELECT amount FROM invoice_line l JOIN fx_rate x ON x.day = invoice_date AND x.currency = l.currency WHERE usd * 2 < 1",
    );
    assert!(plan.contains("Runtime Filter: (l.invoice_date, l.currency) in"), "{plan}");
}

#[test]
fn a_scan_is_filtered_by_a_subquerys_bound_and_by_a_calendars_days() {
    for sql in [
        "SELECT event_id FROM shipment_event WHERE event_time > (SELECT max(paid_date) FROM payment) - INTERVAL '7 days'",
        "SELECT event_id FROM shipment_event JOIN calendar ON day = event_time::date WHERE fiscal_month = 3",
    ] {
        let plan = freight().explain(sql);
        assert!(plan.contains("Runtime Filter: shipment_event.event_time in"), "{plan}");
    }
}

#[test]
fn a_large_build_side_is_filtered_by_the_keys_of_a_selective_probe_side() {
    let sql = "SELECT (SELECT p.amount FROM payment p WHERE p.invoice_id = l.invoice_id) FROM invoice_line l WHERE
               l.shipper_id = 777";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Hash Single Join
            Hash Cond: l.invoice_id = p.invoice_id
            ->  Scan on invoice_line l
                  Filter: l.shipper_id = 777
            ->  Redistribute Motion 8:8  (stage 2 on all segments)
                  Hash Key: p.invoice_id
                  ->  Prefilter
                        Builds: rf0 from l.invoice_id (exchanged)
                        ->  Project
                              ->  Scan on payment p
                                    Runtime Filter: p.invoice_id in rf0
                        ->  Scan on invoice_line l
                              Filter: l.shipper_id = 777
    ");
}

#[test]
fn a_common_value_is_not_hot_once_an_outer_join_has_made_nearly_all_rows_null() {
    let sql = "SELECT count(k.contract_id) FROM shipment_event e
               LEFT JOIN (SELECT * FROM shipment WHERE shipment_id < 1000) s ON s.shipment_id = e.event_id
               LEFT JOIN contract k ON k.shipper_id = s.shipper_id";
    let disabled = [model::Rule::BroadcastJoin, model::Rule::OuterJoinReassociation];
    let plan = freight().with(|it| it.segments = 192).without(disabled).explain(sql);
    // NULL is the only one. With the large shipper's share still counted, more than all of the rows would stay in place.
    assert!(plan.contains("Hot Keys: 1 left in place"), "{plan}");
}

#[test]
fn the_latest_earlier_time_is_a_key_of_the_join_that_asks_for_it() {
    let latest = "(SELECT max(m.paid_date) FROM payment m WHERE m.invoice_id = s.id AND m.paid_date < s.day)";
    for rows in ["SELECT fiscal_month, day FROM calendar", "SELECT invoice_id, paid_date FROM payment"] {
        for join in ["JOIN", "LEFT JOIN"] {
            let plan = freight().explain(&format!(
                "SELECT p.amount FROM ({rows}) s (id, day) {join} payment p ON p.invoice_id = s.id AND p.paid_date = {latest}"
            ));
            assert!(plan.lines().any(|line| line.contains("Hash Cond") && line.contains("p.paid_date")), "{plan}");
        }
    }
}

#[test]
fn a_running_total_of_a_tables_own_rows_is_one_window_beside_a_join_too() {
    let total = "(SELECT sum(m.amount) FROM payment m WHERE m.paid_date <= p.paid_date)";
    for from in ["payment p", "payment p JOIN calendar ON day = p.paid_date"] {
        let plan = freight().explain(&format!("SELECT {total} FROM {from}"));
        assert!(plan.contains("is_inner"), "{plan}");
    }
}

#[test]
fn a_join_that_multiplies_its_rows_says_which_pairs_it_tries() {
    for (condition, pairs) in [
        ("true", Some("every pair of rows is made")),
        ("a.amount * b.amount > 7", Some("every pair of rows is compared")),
        ("a.paid_date = b.paid_date", Some("every pair with equal keys is made")),
        ("a.paid_date = b.paid_date AND a.amount * b.amount > 7", Some("every pair with equal keys is compared")),
        ("a.invoice_id = b.invoice_id AND a.amount * b.amount > 7", None),
    ] {
        let plan =
            freight().explain(&format!("SELECT a.amount, b.amount FROM payment a JOIN payment b ON {condition}"));
        assert_eq!(plan.lines().find_map(|line| line.trim().strip_prefix("Pairs: ")), pairs, "{plan}");
    }
}
