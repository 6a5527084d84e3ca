//! The benchmark's schema, with statistics and no rows.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline_planner::{Environment, ExplainOptions, Feedback, Options, Planned, explain, plan};
use model::statistics::{ColumnStatistics, TableStatistics};
use model::{ObjectId, Result, Rule, Rules, SegmentId, Type, Value};
use sql::InMemory;

/// 2025-01-01, in days.
const FIRST_DAY: i128 = 20_089;

pub struct Freight {
    pub catalog: InMemory,
    statistics: HashMap<ObjectId, Arc<TableStatistics>>,
    pub segments: u16,
    pub options: Options,
    pub feedback: Feedback,
}

pub const KESTREL: &str = include_str!("../../../../bench/workloads/kestrel/schema.sql");
pub const SCATTERED: &str = include_str!("../../../../bench/workloads/scattered/schema.sql");
/// A table or a key's domain of this size or more grows with the events.
const MIN_GROWING: f64 = 100e3;

pub fn freight() -> Freight {
    grown_freight(KESTREL, 1.0)
}

/// With so many times 100 million events, and with as many times the shippers and consignees.
pub fn grown_freight(schema: &str, growth: f64) -> Freight {
    let mut catalog = InMemory::new();
    catalog.define(schema).unwrap();
    catalog.define("CREATE TABLE note (shipment_id bigint, body text) DISTRIBUTED RANDOMLY").unwrap();
    let statistics = catalog.catalog.tables().map(|table| {
        let (name, rows) = (table.name.name.as_str(), rows(&table.name.name));
        let columns = table.columns.iter().map(|it| (it.number, column(name, rows, &it.name, it.ty, growth)));
        (
            table.id,
            Arc::new(TableStatistics {
                rows: grown(rows, growth),
                columns: columns.collect(),
                has_deleted_rows: false,
            }),
        )
    });
    Freight {
        statistics: statistics.collect(),
        catalog,
        segments: 8,
        options: Options::default(),
        feedback: Feedback::default(),
    }
}

impl Freight {
    pub fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    /// Has the facts name only so many of the shippers.
    pub fn naming_shippers(mut self, distinct: f64) -> Self {
        for table in self.catalog.catalog.tables().filter(|table| rows(&table.name.name) >= 8e6) {
            let Some(column) = table.columns.iter().find(|column| column.name == "shipper_id") else { continue };
            let statistics = Arc::make_mut(self.statistics.get_mut(&table.id).unwrap());
            statistics.columns.get_mut(&column.number).unwrap().distinct = distinct;
        }
        self
    }

    pub fn without(mut self, rules: impl IntoIterator<Item = Rule>) -> Self {
        self.catalog.context.rules = Rules::without(rules.into_iter().collect());
        self
    }

    pub fn plan(&self, sql: &str) -> Result<Planned> {
        let environment = Environment {
            segments: self.segments,
            any_segment: SegmentId(2),
            statistics: &self.statistics,
            feedback: &self.feedback,
            context: &self.catalog.context,
            options: self.options,
        };
        plan(self.catalog.query(sql)?, &environment)
    }

    /// EXPLAIN without costs, and without the lines that only list what is computed.
    pub fn explain(&self, sql: &str) -> String {
        let planned = self.plan(sql).unwrap_or_else(|error| panic!("{sql}: {error:?}"));
        let mut lines = explain(
            &planned,
            ExplainOptions { costs: std::env::var_os("SHOW_COSTS").is_some(), expressions: true },
            None,
        );
        lines.retain(|line| !line.trim_start().starts_with("Computes:"));
        lines.join("\n")
    }

    pub fn estimate(&self, sql: &str) -> f64 {
        self.plan(sql).unwrap().plan.root.estimated_rows
    }
}

fn rows(table: &str) -> f64 {
    match table {
        "service" | "charge_code" => 4.0,
        "event_type" => 11.0,
        "region" => 50.0,
        "carrier" => 200.0,
        "calendar" => 840.0,
        "facility" => 2000.0,
        "fx_rate" => 3360.0,
        "lane" => 20e3,
        "shipper" => 100e3,
        "contract" => 800e3,
        "consignee" | "note" => 1e6,
        "payment" => 8.5e6,
        "shipment" => 10e6,
        "invoice_line" => 25e6,
        _ => 100e6,
    }
}

fn grown(count: f64, growth: f64) -> f64 {
    if count >= MIN_GROWING { count * growth } else { count }
}

fn column(table: &str, rows: f64, name: &str, ty: Type, growth: f64) -> ColumnStatistics {
    let is_fact = rows >= 8e6;
    let (distinct, low, high): (f64, i128, i128) = match name {
        "day" => (840.0, FIRST_DAY, FIRST_DAY + 839),
        "valid_from" => (8.0, FIRST_DAY, FIRST_DAY + 665),
        "valid_to" => (8.0, FIRST_DAY + 94, FIRST_DAY + 759),
        _ if ty == Type::Date => (740.0, FIRST_DAY, FIRST_DAY + 739),
        "weight_kg" => (200e3, 50, 200_049),
        "amount" => (400e3, 500, 400_500),
        "delay_minutes" => (600.0, 0, 599),
        "distance_km" => (9000.0, 50, 9049),
        _ => {
            let distinct: f64 = match name {
                "is_weekend" | "is_surcharge" => 2.0,
                "plan" => 3.0,
                "service_id" | "charge_code_id" | "currency" | "kind" | "mode" | "tier" => 4.0,
                "continent" => 5.0,
                "industry" => 8.0,
                "event_type_id" => 11.0,
                "fiscal_month" => 28.0,
                "region_id" => 50.0,
                "carrier_id" => 200.0,
                "facility_id" | "origin_id" | "destination_id" => 2000.0,
                "lane_id" => 20e3,
                "shipper_id" => 100e3,
                "consignee_id" => 1e6,
                "shipment_id" | "invoice_id" => 10e6,
                _ => rows,
            };
            (grown(distinct.min(rows), growth), 1, grown(distinct, growth) as i128)
        }
    };
    let is_number = ty.is_exact_number() || ty == Type::Date;
    let bound = |value: i128| if is_number { Value::Int(value) } else { Value::Null };
    ColumnStatistics {
        null_fraction: match (table, name) {
            ("shipment", "consignee_id") => 0.05,
            (_, "delay_minutes") => 0.75,
            (_, "remark") => 0.98,
            _ => 0.0,
        },
        distinct,
        min: bound(low),
        max: bound(high),
        width: 12.0,
        frequent: if is_fact && name == "shipper_id" {
            vec![(Value::Int(1), 0.3), (Value::Int(2), 0.015)]
        } else {
            Vec::new()
        },
        clustering: f64::from(is_fact && (ty == Type::Date || matches!(name, "shipment_id" | "invoice_id"))),
    }
}
