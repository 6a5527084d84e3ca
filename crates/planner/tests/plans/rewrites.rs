//! Predicates sink, spread and simplify joins.

use crate::freight::freight;

#[test]
fn a_range_spreads_over_equalities_and_inequalities() {
    let sql = "SELECT 1 FROM shipment s JOIN calendar c ON c.day = s.booked_date JOIN contract k ON k.shipper_id =
               s.shipper_id AND s.booked_date <= k.valid_to WHERE c.day >= '2026-12-01'";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 8:1  (stage 1 on all segments)
      ->  Project
            ->  Hash Join
                  Hash Cond: s.booked_date = c.day
                  ->  Hash Join
                        Hash Cond: s.shipper_id = k.shipper_id
                        Join Filter: s.booked_date <= k.valid_to
                        Builds: rf0 from k.shipper_id (exchanged)
                        ->  Redistribute Motion 8:8  (stage 2 on all segments)
                              Hash Key: s.shipper_id
                              Hot Keys: 1 left in place
                              ->  Scan on shipment s
                                    Filter: s.booked_date >= '2026-12-01'
                                    Runtime Filter: s.shipper_id in rf0
                        ->  Redistribute Motion 8:8  (stage 3 on all segments)
                              Hash Key: k.shipper_id
                              Hot Keys: 1 broadcast
                              ->  Scan on contract k
                                    Filter: k.valid_to >= '2026-12-01'
                  ->  Scan on calendar c
                        Filter: c.day >= '2026-12-01'
    ");
}

#[test]
fn an_or_over_two_tables_filters_each() {
    let sql = "SELECT 1 FROM facility f, region r WHERE (f.region_id = r.region_id AND f.kind = 'hub' AND
               r.continent = 'Asia') OR (f.region_id = r.region_id AND f.kind = 'port' AND r.continent = 'Europe')";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Project
            ->  Hash Join
                  Hash Cond: f.region_id = r.region_id
                  Join Filter: (f.kind = 'hub' AND r.continent = 'Asia') OR (f.kind = 'port' AND r.continent = 'Europe')
                  Builds: rf0 from r.region_id
                  ->  Scan on facility f
                        Filter: f.kind = 'hub' OR f.kind = 'port'
                        Runtime Filter: f.region_id in rf0
                  ->  Scan on region r
                        Filter: r.continent = 'Asia' OR r.continent = 'Europe'
    ");
}

#[test]
fn a_filter_that_rejects_nulls_makes_an_outer_join_inner() {
    let sql = "SELECT 1 FROM facility f FULL JOIN region r USING (region_id) WHERE f.kind = 'hub' AND r.continent =
               'Asia'";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Project
            ->  Hash Join
                  Hash Cond: f.region_id = r.region_id
                  Builds: rf0 from r.region_id
                  ->  Scan on facility f
                        Filter: f.kind = 'hub'
                        Runtime Filter: f.region_id in rf0
                  ->  Scan on region r
                        Filter: r.continent = 'Asia'
    ");
}

#[test]
fn a_filter_that_accepts_nulls_stays_above_an_outer_join() {
    let sql = "SELECT 1 FROM facility f LEFT JOIN region r USING (region_id) WHERE coalesce(r.continent, '') <> 'Asia'";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Project
            ->  Filter
                  Condition: COALESCE(r.continent, '') <> 'Asia'
                  ->  Hash Left Join
                        Hash Cond: f.region_id = r.region_id
                        ->  Scan on facility f
                        ->  Scan on region r
    ");
}

#[test]
fn a_left_join_that_keeps_only_unmatched_rows_is_an_anti_join() {
    let sql = "SELECT f.name FROM facility f LEFT JOIN region r ON r.region_id = f.region_id WHERE r.region_id IS NULL";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Hash Anti Join
            Hash Cond: f.region_id = r.region_id
            ->  Scan on facility f
            ->  Scan on region r
    ");
}

#[test]
fn only_a_predicate_on_the_partition_key_passes_a_window() {
    let sql = "SELECT * FROM (SELECT kind, name, rank() OVER (PARTITION BY kind ORDER BY name) FROM facility) f
               WHERE kind = 'hub' AND name > 'F'";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Filter
            Condition: facility.name > 'F'
            ->  Window
                  Partition By: facility.kind
                  Order By: facility.name
                  ->  Scan on facility
                        Filter: facility.kind = 'hub'
    ");
}

#[test]
fn a_predicate_does_not_pass_a_limit_or_a_volatile_column() {
    let sql = "SELECT * FROM (SELECT region_id, random() AS r FROM (SELECT * FROM region LIMIT 5) a) b WHERE r <
               0.5 AND region_id > 3";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Filter
            Condition: r < 0.5
            ->  Project
                  ->  Filter
                        Condition: region.region_id > 3
                        ->  Limit
                              Rows: 5
                              ->  Scan on region
    ");
}

#[test]
fn a_shared_cte_keeps_only_what_some_scan_wants() {
    let sql = "WITH t AS (SELECT service_id, lane_id, count(*) n FROM shipment GROUP BY 1, 2) SELECT a.n, b.n FROM
               t a JOIN t b USING (lane_id) WHERE a.service_id = 1 AND b.service_id = 2";
    insta::assert_snapshot!(freight().explain(sql), @"
    With cte0 kept on all segments
      ->  Aggregate
            Group Key: shipment.service_id, shipment.lane_id
            ->  Redistribute Motion 8:8  (stage 1 on all segments)
                  Hash Key: shipment.lane_id
                  ->  Partial Aggregate
                        Group Key: shipment.service_id, shipment.lane_id
                        ->  Scan on shipment
                              Filter: shipment.service_id = 1 OR shipment.service_id = 2
      ->  Gather Motion 8:1  (stage 2 on all segments)
            ->  Hash Join
                  Hash Cond: t.lane_id = t.lane_id
                  ->  Filter
                        Condition: t.service_id = 1
                        ->  CTE Scan on cte0
                  ->  Filter
                        Condition: t.service_id = 2
                        ->  CTE Scan on cte0
    ");
}

#[test]
fn a_contradiction_reads_nothing() {
    let sql = "SELECT count(*) FROM shipment s JOIN lane l USING (lane_id) WHERE 1 = 0";
    insta::assert_snapshot!(freight().explain(sql), @"
    Aggregate
      ->  Values (0 rows)
    ");
}

/// It would not finish if each join passed again what the joins below it had already passed.
#[test]
fn facts_from_forty_dimensions_reach_a_union_once_each() {
    let joins: String =
        (0..40).map(|n| format!(" JOIN region r{n} ON r{n}.region_id = u.id AND r{n}.region_id <> {n}")).collect();
    let union = "(SELECT lane_id AS id FROM lane UNION ALL SELECT shipper_id FROM shipper) u";
    let plan = freight().explain(&format!("SELECT 1 FROM {union} {joins}"));
    assert_eq!(plan.matches("shipper.shipper_id <> ").count(), 40);
}

#[test]
fn a_derived_predicate_leaves_out_what_can_fail() {
    let sql = "SELECT 1 FROM facility f JOIN region r USING (region_id)
               WHERE (r.name = 'a' AND 100 / f.facility_id > 1) OR (r.name = 'b' AND f.kind = 'hub')";
    insta::assert_snapshot!(freight().explain(sql), @"
    Gather Motion 1:1  (stage 1 on segment 2)
      ->  Project
            ->  Hash Join
                  Hash Cond: f.region_id = r.region_id
                  Join Filter: (r.name = 'a' AND 100 / f.facility_id > 1) OR (r.name = 'b' AND f.kind = 'hub')
                  Builds: rf0 from r.region_id
                  ->  Scan on facility f
                        Runtime Filter: f.region_id in rf0
                  ->  Scan on region r
                        Filter: r.name = 'a' OR r.name = 'b'
    ");
}
