//! `EXPLAIN (FORMAT JSON)`: the nodes of the text form, under PostgreSQL's keys where it has one for the same thing.

use std::collections::HashMap;

use plan::physical::{Gang, Node, NodeId, Operator};
use serde_json::{Value, json};

use crate::explain::{ExplainOptions, details, heading};
use crate::{NodeActuals, Planned};

type Actuals<'a> = Option<&'a HashMap<NodeId, NodeActuals>>;

/// The value of the key `Plan`. Its `Total Cost` is the estimated processor time, in milliseconds.
pub fn explain_as_json(planned: &Planned, shown: ExplainOptions, actuals: Actuals) -> Value {
    let (shown, actuals) = shown.without_hidden_counts(planned, actuals);
    let mut root = node(planned, &planned.plan.root, Gang::Coordinator, shown, actuals);
    if shown.costs {
        root["Total Cost"] = json!(milliseconds(planned.plan.cost));
    }
    root
}

fn node(planned: &Planned, this: &Node, gang: Gang, shown: ExplainOptions, actuals: Actuals) -> Value {
    let actual = actuals.and_then(|actuals| actuals.get(&this.id));
    if this.is_standby() && actual.is_none() {
        return node(planned, &this.inputs[0], gang, shown, actuals);
    }
    let heading = heading(&this.operator, gang, planned.plan.grid);
    let mut json = json!({ "Node Type": kind(&heading), "Description": heading });
    let relation = match &this.operator {
        Operator::Scan(scan) => Some((&scan.table.name, Some(&scan.alias))),
        Operator::Fetch(fetch) => Some((&fetch.table.name, Some(&fetch.alias))),
        Operator::Delete { table, .. } | Operator::Insert { table, .. } => Some((&table.name, None)),
        _ => None,
    };
    if let Some((name, alias)) = relation {
        json["Relation Name"] = json!(name);
        json["Alias"] = json!(alias.unwrap_or(name));
    }
    for (label, text) in details(planned, &this.operator).filter(|_| shown.expressions) {
        // PostgreSQL's are lists, and tools join their elements.
        json[label] = if matches!(label, "Sort Key" | "Group Key") { json!([text]) } else { json!(text) };
    }
    if shown.costs {
        json["Plan Rows"] = json!(this.estimated_rows.round() as u64);
    }
    if actuals.is_some() {
        let actual = actual.filter(|actual| actual.max_rows.is_some());
        json["Actual Loops"] = json!(u8::from(actual.is_some()));
        json["Actual Rows"] = json!(actual.map_or(0, |actual| actual.rows));
        json["Busy Time"] = json!(milliseconds(actual.map_or(0, |actual| actual.max_busy_nanos) as f64));
        json["Peak Memory Bytes"] = json!(actual.map_or(0, |actual| actual.peak_memory_bytes));
        json["Spilled Bytes"] = json!(actual.map_or(0, |actual| actual.spilled_bytes));
    }
    if !this.inputs.is_empty() {
        let input = |(position, input)| node(planned, input, this.operator.input_gang(position, gang), shown, actuals);
        json["Plans"] = this.inputs.iter().enumerate().map(input).collect();
    }
    json
}

/// The capitalised words with which a heading begins.
fn kind(heading: &str) -> String {
    heading.split(' ').take_while(|word| word.starts_with(char::is_uppercase)).collect::<Vec<_>>().join(" ")
}

fn milliseconds(nanos: f64) -> f64 {
    (nanos / 1e3).round() / 1e3
}
