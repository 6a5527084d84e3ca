//! Rows like those of `shipment_event` in `bench/workloads/kestrel`, as one of eight segments holds them at 100 million.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::Int64Type;
use model::batch::BATCH_ROWS;
use model::{Batch, Type};
use rand::prelude::*;

use crate::Query;

pub const TYPES: [Type; 12] = [
    Type::Int8,
    Type::Int8,
    Type::Int4,
    Type::Int2,
    Type::Int4,
    Type::Int4,
    Type::Date,
    Type::Timestamp,
    Type::Decimal { precision: 9, scale: 2 },
    Type::Int4,
    Type::Text,
    Type::Text,
];
const SHIPMENT: usize = 1;
const SHIPPER: usize = 2;
const EVENT_TYPE: usize = 3;
const FACILITY: usize = 4;
const CARRIER: usize = 5;
const DATE: usize = 6;
const WEIGHT: usize = 8;
const DELAY: usize = 9;
const SCANNER: usize = 10;
const FIRST_DAY: i64 = 20_089;

struct Event {
    shipment: i64,
    tracking: i64,
    step: i64,
    /// Since 1970.
    minute: i64,
    draw: i64,
}

pub fn generate(rows: usize, shuffled: bool, scanner_name: fn(i64) -> String) -> Vec<Batch> {
    let rng = &mut StdRng::seed_from_u64(1);
    let (mut events, mut shipment) = (Vec::with_capacity(rows), 0);
    while events.len() < rows {
        shipment += rng.random_range(1..16);
        let tracking = rng.random_range(0..1 << 31);
        let booked = FIRST_DAY + (events.len() * 730 / rows) as i64;
        events.extend((0..10).map(|step| {
            let draw = rng.random_range(0..1 << 31);
            Event { shipment, tracking, step, draw, minute: booked * 1440 + step * (400 + tracking % 900) + draw % 397 }
        }));
    }
    if shuffled {
        events.chunks_mut(2560).for_each(|events| events.sort_by_key(|event| event.step));
    }
    events.chunks(BATCH_ROWS).map(|events| batch(events, scanner_name)).collect()
}

fn batch(events: &[Event], scanner_name: fn(i64) -> String) -> Batch {
    let int8 =
        |value: &dyn Fn(&Event) -> i64| Arc::new(Int64Array::from_iter_values(events.iter().map(value))) as ArrayRef;
    let int4 = |value: &dyn Fn(&Event) -> i64| {
        Arc::new(Int32Array::from_iter_values(events.iter().map(|event| value(event) as i32))) as ArrayRef
    };
    let busy = |draw: i64, count: f64| (((draw * 742_938_285 % 2_147_483_647) as f64 / 2.147e9).powi(3) * count) as i64;
    let remark = |event: &Event| {
        let reason = ["damaged carton, claim", "address not found, ticket", "held for weather, notice"];
        (event.draw % 50 == 0).then(|| format!("{} {}", reason[event.draw as usize / 50 % 3], event.draw))
    };
    let columns = vec![
        int8(&|event| event.shipment * 10 + event.step),
        int8(&|event| event.shipment),
        int4(&|event| if event.tracking % 100 < 30 { 1 } else { 2 + busy(event.tracking, 1e5) }),
        Arc::new(Int16Array::from_iter_values(
            events.iter().map(|e| if e.draw % 50 == 0 { 11 } else { e.step as i16 + 1 }),
        )),
        int4(&|event| 1 + busy(event.draw, 2000.0)),
        int4(&|event| 1 + (event.tracking / 7 % 200) * (event.tracking / 1400 % 200) / 200),
        int4(&|event| event.minute / 1440),
        int8(&|event| event.minute * 60_000_000),
        int8(&|event| 50 + event.tracking * 950_706_376 % 2_147_483_647 % 200_000),
        Arc::new(Int32Array::from_iter(
            events.iter().map(|e| (e.draw / 50 % 4 == 0).then_some(e.draw as i32 / 200 % 600)),
        )),
        Arc::new(StringArray::from_iter_values(events.iter().map(|event| scanner_name(event.draw / 13 % 50_000)))),
        Arc::new(StringArray::from_iter(events.iter().map(remark))),
    ];
    Batch::new(columns, events.len())
}

pub fn queries(batches: &[Batch]) -> Vec<Query> {
    let shipment = batches[batches.len() / 2].column(SHIPMENT).as_primitive::<Int64Type>().value(0);
    let days = |count: i64| (DATE, FIRST_DAY + 200, FIRST_DAY + 199 + count);
    let query = |name, ranges: &[_], output: &[_]| Query { name, ranges: ranges.to_vec(), output: output.to_vec() };
    let everything: Vec<usize> = (0..TYPES.len()).collect();
    vec![
        query("all columns", &[], &everything),
        query("four numbers", &[], &[SHIPMENT, FACILITY, DATE, WEIGHT]),
        query("a number that is mostly NULL", &[], &[DELAY]),
        query("short text", &[], &[SCANNER]),
        query("a year, a tenth of its rows", &[days(365), (EVENT_TYPE, 10, 10)], &[SHIPMENT, SHIPPER, DATE, WEIGHT]),
        query("one row in a thousand", &[(WEIGHT, 199_850, 300_000)], &[SHIPMENT, FACILITY, CARRIER, WEIGHT]),
        query("two weeks of one shipper", &[days(14), (SHIPPER, 3, 3)], &[FACILITY, DELAY, WEIGHT]),
        query("one shipment, all columns", &[(SHIPMENT, shipment, shipment)], &everything),
    ]
}
