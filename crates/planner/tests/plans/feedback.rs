//! What the planner makes of the segments' observations of a running plan.

use ledgerline_planner::{Feedback, Findings, Planned, Sensitivity, findings};
use model::{Rule, SegmentId, Site};
use plan::physical::{Node, NodeObservation, Operator, Routing, ScanSample};

use crate::freight::{Freight, freight};

/// The filter is taken to keep a few hundred of the 10 million shipments.
const UNDERESTIMATED: &str =
    "SELECT max(s.tracking_no + p.payment_id) FROM shipment s JOIN payment p ON p.amount = s.weight_kg
                              WHERE abs(s.lane_id) = 1 AND abs(s.consignee_id) = 1";

fn node_of(planned: &Planned, is_it: impl Fn(&Operator) -> bool) -> &Node {
    let mut found = None;
    planned.plan.root.visit(&mut |node| found = found.or(is_it(&node.operator).then_some(node)));
    found.expect("the plan has such a node")
}

fn scan_of<'a>(planned: &'a Planned, table: &str) -> &'a Node {
    node_of(planned, |operator| matches!(operator, Operator::Scan(scan) if scan.table.name == table))
}

/// Eight segments have each seen the same.
fn seen(planned: &Planned, observations: &[NodeObservation]) -> Findings {
    let sites: Vec<_> = (0..8).map(|segment| (Site::Segment(SegmentId(segment)), observations.to_vec())).collect();
    findings(planned, &Feedback::default(), &sites, Sensitivity::USUAL)
}

fn with_feedback(segments: u16, feedback: Feedback) -> Freight {
    freight().with(|it| it.segments = segments).with(|it| it.feedback = feedback)
}

#[test]
fn an_underestimated_broadcast_to_192_segments_is_given_up_after_a_hundredth_of_its_rows() {
    let uncapped = |feedback| with_feedback(192, feedback).without([Rule::CappedBroadcast]);
    let first = uncapped(Feedback::default());
    assert!(first.explain(UNDERESTIMATED).contains("Broadcast Motion 192:192"));
    let running = first.plan(UNDERESTIMATED).unwrap();
    let scan = NodeObservation::unopened(scan_of(&running, "shipment").id);
    let found = seen(&running, &[NodeObservation { rows: 520, done: 0.01, ..scan }]);
    assert_eq!(found.surprises, ["Scan on shipment s has at least 998400 rows, not 250"]);

    let repeated = uncapped(found.feedback.repeating(&running.trace));
    assert!(repeated.explain(UNDERESTIMATED).contains("Broadcast Motion"));
    let revised = uncapped(found.feedback);
    assert!(!revised.explain(UNDERESTIMATED).contains("Broadcast Motion"));
    let cost = |freight: &Freight| freight.plan(UNDERESTIMATED).unwrap().trace.cost;
    assert!(cost(&repeated) > 5.0 * cost(&revised));
}

/// A few lanes are expected, and 100 million events stay where they are unless there turn out to be many.
const CAPPED: &str = "FROM shipment_event e JOIN shipment s ON s.lane_id = e.facility_id
                      WHERE abs(s.weight_kg) = 1 AND abs(s.consignee_id) = 1";

#[test]
fn a_broadcast_is_capped_only_if_nothing_above_depends_on_where_the_join_runs() {
    assert!(freight().explain(&format!("SELECT max(e.event_id + s.tracking_no) {CAPPED}")).contains("Cap: "));
    let grouped_in_place = freight()
        .explain(&format!("SELECT e.shipment_id, mode() WITHIN GROUP (ORDER BY s.consignee_id) {CAPPED} GROUP BY 1"));
    assert!(grouped_in_place.contains("Broadcast Motion") && !grouped_in_place.contains("Cap: "), "{grouped_in_place}");
}

#[test]
fn a_small_broadcast_that_passed_its_cap_on_one_sender_is_costed_as_a_redistribution_and_not_capped_again() {
    let sql = format!("SELECT max(e.event_id + s.tracking_no) {CAPPED}");
    let running = freight().plan(&sql).unwrap();
    let standby = node_of(
        &running,
        |operator| matches!(operator, Operator::Motion(motion) if matches!(motion.routing, Routing::Standby { .. })),
    );
    let found = seen(&running, &[NodeObservation::unopened(standby.id)]);
    let repeated = with_feedback(8, found.feedback.repeating(&running.trace)).explain(&sql);
    assert!(!repeated.contains("Broadcast Motion"), "{repeated}");
    let revised = with_feedback(8, found.feedback).explain(&sql);
    assert!(revised.contains("Broadcast Motion") && !revised.contains("Cap: "), "{revised}");
}

#[test]
fn a_running_plan_is_not_costed_with_an_early_aggregation_that_it_lacks() {
    let sql = UNDERESTIMATED.replace("max(s.tracking_no + p.payment_id)", "count(*)");
    let running = with_feedback(192, Feedback::default()).plan(&sql).unwrap();
    let scan = NodeObservation::unopened(scan_of(&running, "shipment").id);
    let found = seen(&running, &[NodeObservation { rows: 50_000, done: 1.0, ..scan }]);
    let aggregates_early = |feedback| with_feedback(192, feedback).explain(&sql).contains("Group Key");
    assert!(!aggregates_early(Feedback::default()));
    assert!(!aggregates_early(found.feedback.repeating(&running.trace)));
    assert!(aggregates_early(found.feedback));
}

#[test]
fn a_scan_that_a_run_time_filter_has_thinned_is_not_taken_for_a_small_one() {
    let running = freight().plan(UNDERESTIMATED).unwrap();
    let scan = NodeObservation::unopened(scan_of(&running, "payment").id);
    assert!(seen(&running, &[NodeObservation { rows: 10, done: 1.0, ..scan }]).surprises.is_empty());
}

#[test]
fn an_empty_sample_shows_a_scan_to_be_small_only_if_its_rows_could_not_lie_elsewhere() {
    let surprises = |filter: &str| {
        let sql = format!("SELECT count(*) FROM shipment s JOIN payment p ON p.amount = s.weight_kg WHERE {filter}");
        let running = freight().plan(&sql).unwrap();
        let sample = Some(ScanSample { population: 1_250_000, tried: 8192, passed: 0 });
        let scan = NodeObservation::unopened(scan_of(&running, "shipment").id);
        seen(&running, &[NodeObservation { sample, ..scan }]).surprises
    };
    assert_eq!(surprises("s.lane_id < s.consignee_id"), ["Scan on shipment s has about 305 rows, not 3333333"]);
    assert!(surprises("s.shipment_id < s.consignee_id").is_empty());
}

#[test]
fn a_pair_of_keys_that_turns_out_hot_is_left_in_place() {
    let sql = "SELECT max(e.event_id + s.tracking_no)
               FROM shipment_event e LEFT JOIN shipment s ON s.lane_id = e.carrier_id AND s.service_id = e.facility_id";
    let by_hash = |feedback| with_feedback(8, feedback).without([Rule::BroadcastJoin]);
    let running = by_hash(Feedback::default()).plan(sql).unwrap();
    let motion = node_of(
        &running,
        |operator| matches!(operator, Operator::Motion(motion) if matches!(&motion.routing, Routing::Redistribute { keys, .. } if keys.len() == 2)),
    );
    let keys =
        NodeObservation { sampled_keys: 500, repeated_keys: vec![(7, 300)], ..NodeObservation::unopened(motion.id) };
    let input = NodeObservation { rows: 100_000, ..NodeObservation::unopened(motion.inputs[0].id) };
    let revised = by_hash(seen(&running, &[keys, input]).feedback).explain(sql);
    assert!(revised.contains("Hot Keys: 1 left in place") && revised.contains("Hot Keys: 1 broadcast"), "{revised}");
}
