//! Times how fast one core splits and parses CSV: `cargo bench --bench csv`.

use std::fmt::Write;
use std::hint::black_box;

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use expr::{Column, ColumnId, Context};
use ledgerline_copy::{Parser, Piece, Splitter};
use model::Type::*;
use plan::logical::CopyIn;
use plan::{CopyFormat, CopyOptions};

fn csv(criterion: &mut Criterion) {
    let types = [Int8, Int8, Int4, Int2, Date, Timestamp, Decimal { precision: 9, scale: 2 }, Int4, Text, Text];
    let mut csv = String::new();
    for row in 0..20_000_u64 {
        let r = row * row * 742_938_285 % 2_147_483_647;
        let date = format!("2025-{:02}-{:02}", 1 + r % 12, 1 + r % 28);
        let delay = if r % 4 == 0 { (r % 600).to_string() } else { String::new() };
        let remark = if r % 50 == 0 { "\"damaged carton, claim 12\"" } else { "" };
        write!(csv, "{},{},{},{},{date},", row + 50_000_000, row / 10 + 5_000_000, r % 100_000, r % 11).unwrap();
        writeln!(
            csv,
            "{date} {:02}:{:02}:00,{}.{:02},{delay},SC-{},{remark}",
            r % 24,
            r % 60,
            r % 2000,
            r % 100,
            r % 50_000
        )
        .unwrap();
    }

    let options = CopyOptions::new(CopyFormat::Csv);
    let split = || {
        let mut splitter = Splitter::new(&options);
        let mut pieces: Vec<_> =
            csv.as_bytes().chunks(64 << 10).filter_map(|data| splitter.push(data).unwrap()).collect();
        pieces.extend(splitter.finish().unwrap());
        pieces
    };
    let mut group = criterion.benchmark_group("csv");
    group.throughput(Throughput::Bytes(csv.len() as u64));
    group.bench_function("split", |bencher| bencher.iter(split));

    let columns = (0..).zip(types).map(|(id, ty)| (Column { id: ColumnId(id), ty }, format!("c{id}"))).collect();
    let copy = CopyIn {
        table_name: "t".to_owned(),
        columns,
        not_null: Vec::new(),
        second_digits: Vec::new(),
        options: options.clone(),
        origin: plan::CopyOrigin::Client,
        rejects: None,
        partitions: None,
        hides_values: false,
        forbids_date_order: false,
        line: None,
    };
    let (mut parser, pieces) = (Parser::new(&copy, &Context::default()).unwrap(), split());
    group.bench_function("parse", |bencher| {
        bencher.iter(|| {
            for piece in &pieces {
                black_box(parser.parse(Piece::unpack(piece, 0)).unwrap());
            }
        })
    });
    group.finish();
}

criterion_group!(benches, csv);
criterion_main!(benches);
