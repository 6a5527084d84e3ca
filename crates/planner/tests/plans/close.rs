//! Every statement of the benchmark.

use std::path::{Path, PathBuf};

use itertools::Itertools;
use ledgerline_planner::Options;
use model::Rule;
use plan::physical::{Motion, Operator, Routing};

use crate::freight::{Freight, KESTREL, SCATTERED, freight, grown_freight};

fn kestrel() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/workloads/kestrel")
}

/// Gives each parameter the first value that the file's header allows, or the middle of its range.
fn instantiate(template: &str) -> String {
    let declared = template.lines().filter_map(|line| line.strip_prefix("-- $")?.split_once(": "));
    let values = declared.map(|(name, choices)| match choices.split_once("..") {
        Some((low, high)) => (name, low.parse::<u64>().unwrap().midpoint(high.parse().unwrap()).to_string()),
        None => (name, choices.split(" | ").next().unwrap().to_owned()),
    });
    let fixed = [("rows", "100000000"), ("seed", "1"), ("first", "77")].map(|(name, value)| (name, value.to_owned()));
    let sql = template.lines().filter(|line| !line.starts_with("--")).join("\n");
    values.chain(fixed).fold(sql, |sql, (name, value)| sql.replace(&format!("${{{name}}}"), &value))
}

fn queries() -> Vec<(String, String)> {
    let paths = std::fs::read_dir(kestrel().join("queries")).unwrap().map(|entry| entry.unwrap().path()).sorted();
    let read = |path: PathBuf| {
        (path.file_stem().unwrap().to_str().unwrap().to_owned(), instantiate(&std::fs::read_to_string(&path).unwrap()))
    };
    paths.map(read).collect()
}

fn writes() -> Vec<String> {
    let read = |file: &str| instantiate(&std::fs::read_to_string(kestrel().join(file)).unwrap());
    let script = read("data.sql") + &read("corrections.sql");
    script.split(';').map(str::trim).filter(|sql| !sql.is_empty()).map(str::to_owned).collect()
}

#[test]
fn the_queries_of_the_close_have_these_plans() {
    let freight = freight();
    let plans = queries().into_iter().map(|(name, sql)| format!("-- {name}\n{}", freight.explain(&sql))).join("\n\n");
    insta::assert_snapshot!(plans);
}

#[test]
fn loading_and_correcting_have_these_plans() {
    let freight = freight();
    let plans = writes().iter().map(|sql| freight.explain(sql)).join("\n\n");
    insta::assert_snapshot!(plans);
}

#[test]
fn on_192_segments_no_host_passes_on_more_of_a_filter_than_its_rows_would_take() {
    let freight = grown_freight(KESTREL, 20.0).with(|it| it.segments = 192);
    let (_, sql) = queries().into_iter().find(|(name, _)| name == "unbilled_deliveries").unwrap();
    let plan = freight.plan(&sql).unwrap().plan;
    let mut sizes = Vec::new();
    plan.root.visit(&mut |node| {
        let Operator::Join(join) = &node.operator else { return };
        let exchanged = join.runtime_filters.iter().filter(|filter| filter.exchange.is_some());
        sizes.extend(exchanged.filter_map(|filter| Some(filter.enlargement?.max_bytes)));
    });
    // A segment has 2.5 million invoice lines to filter, whose keys take eight bytes.
    assert!(sizes.iter().max().unwrap() * u64::from(plan.grid.height()) < 20_000_000, "{sizes:?}");
}

#[test]
fn with_20_million_shippers_on_192_segments_no_segment_is_sent_more_rows_by_a_broadcast_than_it_would_have_moved() {
    for schema in [KESTREL, SCATTERED] {
        let freight = grown_freight(schema, 200.0).with(|it| it.segments = 192);
        for (name, sql) in queries() {
            freight.plan(&sql).unwrap().plan.root.visit(&mut |node| {
                let (Operator::Join(_), [probe, build]) = (&node.operator, &node.inputs[..]) else { return };
                if let Some(table) = node.table_broadcast() {
                    // One segment is sent all of the rows, whatever becomes of them.
                    assert!(build.estimated_rows <= 10.0 * probe.estimated_rows, "{name}: {}", freight.explain(&sql));
                    // If the rows turn out not to suit, no more than its cap are broadcast as they are.
                    let max_broadcast = 192.0 * table.fallback.unwrap().cap as f64;
                    assert!(max_broadcast <= probe.estimated_rows, "{name}: {}", freight.explain(&sql));
                    // A row that is moved takes more than these bytes on its two legs.
                    let moved_bytes = 16.0 * probe.estimated_rows / 192.0;
                    return assert!(
                        table.expected_bytes as f64 <= moved_bytes.min(48e6),
                        "{name}: {}",
                        freight.explain(&sql)
                    );
                }
                for (side, other) in [(probe, build), (build, probe)] {
                    if let Operator::Motion(Motion {
                        routing: Routing::Broadcast | Routing::CappedBroadcast { .. },
                        ..
                    }) = side.operator
                    {
                        assert!(side.estimated_rows <= other.estimated_rows, "{name}: {}", freight.explain(&sql));
                    }
                }
            });
        }
    }
}

#[test]
fn on_192_segments_the_shippers_table_is_built_once_unless_it_needs_their_names() {
    for growth in [5.0, 200.0] {
        let freight = grown_freight(KESTREL, growth).with(|it| it.segments = 192);
        let is_built_once = |column: &str| {
            let sql = format!(
                "SELECT {column}, max(e.weight_kg * p.region_id) FROM shipment_event e JOIN shipper p USING (shipper_id) GROUP BY 1"
            );
            freight.explain(&sql).contains("Hash Table: built on one segment")
        };
        assert!(is_built_once("p.industry") && !is_built_once("p.name"), "with {growth} times the rows");
    }
}

/// The planner validates each plan.
#[test]
fn every_statement_has_a_valid_plan_at_any_size_and_with_any_switches() {
    let statements = queries().into_iter().map(|(_, sql)| sql).chain(writes()).collect_vec();
    for (segments, switches) in [3, 192, 4000].into_iter().cartesian_product(0..8) {
        let [broadcast, early_aggregation, force_motions] = [1, 2, 4].map(|bit| switches & bit != 0);
        let options = Options { force_motions, ..Options::default() };
        let disabled =
            [(!broadcast).then_some(Rule::BroadcastJoin), (!early_aggregation).then_some(Rule::EagerAggregation)];
        let freight = freight()
            .with(|it| (it.segments, it.options) = (segments, options))
            .without(disabled.into_iter().flatten());
        statements.iter().for_each(|sql| drop(freight.explain(sql)));
    }
}

/// The close's plans when a condition limits the rows of its largest tables, as a policy or else as a WHERE.
fn limited_plans(condition: &str, is_policy: bool) -> Vec<(String, ledgerline_planner::Planned)> {
    const TABLES: [&str; 3] = ["shipment", "shipment_event", "invoice_line"];
    let mut freight = freight();
    let catalog = &mut freight.catalog;
    catalog.define("CREATE ROLE ann IN ROLE pg_read_all_data; CREATE SCHEMA whole").unwrap();
    for table in TABLES {
        // Both have a view, since its projection alone makes some plans cheaper.
        let view = format!("CREATE VIEW {table} WITH (security_invoker) AS SELECT * FROM whole.{table}");
        let policy = format!("CREATE POLICY own ON whole.{table} USING ({condition})");
        let limited = match is_policy {
            true => format!("{view}; {policy}; ALTER TABLE whole.{table} ENABLE ROW LEVEL SECURITY"),
            false => format!("{view} WHERE {condition}"),
        };
        catalog.define(&format!("ALTER TABLE {table} SET SCHEMA whole; {limited}")).unwrap();
    }
    catalog.role = catalog.catalog.roles().find("ann").map(|role| role.id);
    queries().into_iter().map(|(name, sql)| (name, freight.plan(&sql).unwrap())).collect()
}

#[test]
fn a_policy_costs_the_close_no_more_than_the_same_where() {
    let mut dearer = Vec::new();
    for condition in
        ["shipper_id > 500", "shipper_id % 4 = 1", "shipper_id IN (SELECT shipper_id FROM shipper WHERE region_id < 9)"]
    {
        for ((name, policy), (_, written)) in
            limited_plans(condition, true).into_iter().zip(limited_plans(condition, false))
        {
            let ratio = policy.plan.cost / written.plan.cost;
            dearer.extend((ratio > 1.001).then(|| format!("{name} under {condition}: {ratio:.3}")));
        }
    }
    assert_eq!(dearer, Vec::<String>::new());
}

/// Kestrel's own size, whose facts name so many of the 20 million shippers.
fn on_48_hosts(named_shippers: f64) -> Freight {
    grown_freight(KESTREL, 200.0)
        .naming_shippers(named_shippers)
        .with(|it| (it.segments, it.options.host_size) = (192, Some(4)))
}

#[test]
fn a_dimension_is_thinned_by_named_keys_only_if_the_facts_name_few_of_its_rows() {
    let [few, all] = [611e3, 20e6].map(on_48_hosts);
    let names = ["contract_accrual", "customer_reach", "dozen_joins", "receivables_aging", "revenue_rollup"];
    for (name, sql) in queries().into_iter().filter(|(name, _)| names.contains(&name.as_str())) {
        let plan = few.explain(&sql);
        assert!(plan.contains("from a bitmap of"), "{name}: {plan}");
        assert_eq!(plan.contains("Hot Keys"), name == "contract_accrual", "{name} moves its facts by shipper: {plan}");
        assert!(!all.explain(&sql).contains("from a bitmap of"), "{name}");
    }
}

#[test]
fn keys_are_not_named_by_a_scan_that_is_a_thousand_times_as_long_as_the_dimension() {
    let (_, sql) = queries().into_iter().find(|(name, _)| name == "history_by_industry").unwrap();
    let plan = on_48_hosts(611e3).explain(&sql);
    assert!(!plan.contains("from a bitmap of") && !plan.contains("Redistribute"), "{plan}");
}

#[test]
fn on_48_hosts_a_distinct_count_moves_a_bitmaps_words_only_if_each_segment_fills_them() {
    let moves_words = |sql: &str| on_48_hosts(611e3).explain(sql).contains("Hash Key: word");
    assert!(moves_words("SELECT count(DISTINCT consignee_id) FROM shipment"));
    assert!(!moves_words("SELECT count(DISTINCT consignee_id) FROM shipment WHERE booked_date < '2025-03-01'"));
}

#[test]
fn on_48_hosts_every_motion_of_over_100_million_rows_crosses_the_network_once() {
    let freight = on_48_hosts(611e3);
    let load = "INSERT INTO payment SELECT shipment_id, invoice_id, invoice_date, amount FROM invoice_line".to_owned();
    for sql in queries().into_iter().map(|(_, sql)| sql).chain([load]) {
        let plan = freight.plan(&sql).unwrap().plan;
        plan.root.visit(&mut |node| {
            if let Operator::Motion(motion) = &node.operator
                && node.inputs[0].estimated_rows > 100e6
            {
                assert!(plan.bulk_motions().contains(&motion.id), "stage {}: {}", motion.id, freight.explain(&sql));
            }
        });
    }
}
