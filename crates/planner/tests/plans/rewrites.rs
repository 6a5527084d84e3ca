//! Predicates sink, spread and simplify joins.

use crate::freight::freight;

#[test]
fn a_range_spreads_over_equalities_and_inequalities() {
    let sql = "SELECT 1 FROM shipment s JOIN calendar c ON c.day = s.booked_date JOIN contract k ON k.shipper_id =
               s.shipper_id AND s.booked_date <= k.valid_to WHERE c.day >= '2026-12-01'";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn an_or_over_two_tables_filters_each() {
    let sql = "SELECT 1 FROM facility f, region r WHERE (f.region_id = r.region_id AND f.kind = 'hub' AND
               r.continent = 'Asia') OR (f.region_id = r.region_id AND f.kind = 'port' AND r.continent = 'Europe')";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_filter_that_rejects_nulls_makes_an_outer_join_inner() {
    let sql = "SELECT 1 FROM facility f FULL JOIN region r USING (region_id) WHERE f.kind = 'hub' AND r.continent =
               'Asia'";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_filter_that_accepts_nulls_stays_above_an_outer_join() {
    let sql = "SELECT 1 FROM facility f LEFT JOIN region r USING (region_id) WHERE coalesce(r.continent, '') <> 'Asia'";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_left_join_that_keeps_only_unmatched_rows_is_an_anti_join() {
    let sql = "SELECT f.name FROM facility f LEFT JOIN region r ON r.region_id = f.region_id WHERE r.region_id IS NULL";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn only_a_predicate_on_the_partition_key_passes_a_window() {
    let sql = "SELECT * FROM (SELECT kind, name, rank() OVER (PARTITION BY kind ORDER BY name) FROM facility) f
               WHERE kind = 'hub' AND name > 'F'";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_predicate_does_not_pass_a_limit_or_a_volatile_column() {
    let sql = "SELECT * FROM (SELECT region_id, random() AS r FROM (SELECT * FROM region LIMIT 5) a) b WHERE r <
               0.5 AND region_id > 3";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_shared_cte_keeps_only_what_some_scan_wants() {
    let sql = "WITH t AS (SELECT service_id, lane_id, count(*) n FROM shipment GROUP BY 1, 2) SELECT a.n, b.n FROM
               t a JOIN t b USING (lane_id) WHERE a.service_id = 1 AND b.service_id = 2";
    insta::assert_snapshot!(freight().explain(sql), @"");
}

#[test]
fn a_contradiction_reads_nothing() {
    let sql = "SELECT count(*) FROM shipment s JOIN lane l USING (lane_id) WHERE 1 = 0";
    insta::assert_snapshot!(freight().explain(sql), @"");
}
