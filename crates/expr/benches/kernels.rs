//! Times common expressions on one batch: `cargo bench --bench kernels [part of a case's name]`.

use std::time::Duration;

use arrow::array::{ArrayRef, StringArray, UInt32Array};
use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use ledgerline_expr::*;
use model::batch::{BATCH_ROWS, flatten};
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Type, Value};
use rand::prelude::*;

fn kernels(criterion: &mut Criterion) {
    let random = &mut StdRng::seed_from_u64(0);
    let (mut arrays, mut ids) = (Vec::new(), Vec::new());
    let mut column = |ty: Type, array: ArrayRef| {
        let id = ColumnId(ids.len() as u32);
        ids.push(id);
        arrays.push(array);
        move || Expr::Column(Column { id, ty })
    };
    let mut numbers = |ty: Type, limit: i128, null_share: f64| {
        let random_value =
            |_| if random.random_bool(null_share) { Value::Null } else { Value::Int(random.random_range(1..limit)) };
        column(ty, Value::to_array(ty.layout(), &(0..BATCH_ROWS).map(random_value).collect::<Vec<_>>()))
    };
    let money = Type::Decimal { precision: 12, scale: 2 };
    let (int, bigint) = (numbers(Type::Int4, 1000, 0.0), numbers(Type::Int8, 1 << 31, 0.0));
    let (price, paid) = (numbers(money, 1_000_000, 0.0), numbers(money, 1_000_000, 0.3));
    let (date, at) = (numbers(Type::Date, 20_000, 0.0), numbers(Type::Timestamp, 1 << 50, 0.0));
    let words =
        StringArray::from_iter_values((0..500).map(|i| format!("{} carton, claim {i}", ["damaged", "lost"][i % 2])));
    let keys = UInt32Array::from_iter_values((0..BATCH_ROWS).map(|_| random.random_range(0..500)));
    let encoded = TextDictionary::new(keys, &DictionaryValues::new(&words)).unwrap().into_array();
    let (flat, encoded) = (column(Type::Text, flatten(&encoded).unwrap()), column(Type::Text, encoded));
    let batch = Batch::new(arrays, BATCH_ROWS);

    let f = |name, a, b| call(name, vec![a, b]).unwrap();
    let number = |text| number_literal(text).unwrap();
    let text = |text: &str| Expr::Literal(Value::Text(text.to_owned()), Type::Unknown);
    let above = |a, b| compare(CompareOp::Gt, a, b).unwrap();
    let loose = |expr| coerce(expr, Type::Numeric, Coercion::Explicit).unwrap();
    let or_zero = || Expr::Coalesce(unify("COALESCE", vec![paid(), number("0")]).unwrap());
    let branches = vec![(above(int(), number("500")), number("1"))];
    let cases = [
        ("int > 500", above(int(), number("500"))),
        ("price > paid", above(price(), paid())),
        ("int > 9 AND price > 5", Expr::And(vec![above(int(), number("9")), above(price(), number("5"))])),
        ("int IN (2, 5, 9)", in_list(int(), vec![number("2"), number("5"), number("9")]).unwrap()),
        ("int IN (100 values)", in_list(int(), (0..100).map(Expr::bigint).collect()).unwrap()),
        ("int + int", f("+", int(), int())),
        ("int * int", f("*", int(), int())),
        ("bigint * bigint % 97", f("%", f("*", bigint(), bigint()), number("97"))),
        ("price + price", f("+", price(), price())),
        ("price * int", f("*", price(), int())),
        (
            "price * (1 - paid) * (1 + price)",
            f("*", f("*", price(), f("-", number("1"), paid())), f("+", number("1"), price())),
        ),
        ("coalesce(paid, 0)", or_zero()),
        ("price - coalesce(paid, 0)", f("-", price(), or_zero())),
        (
            "the same with a scale for each value",
            Expr::Call {
                function: f("-", price(), price()).function().unwrap().clone(),
                args: vec![loose(price()), or_zero()],
                ty: Type::Numeric,
            },
        ),
        ("price / int", f("/", price(), int())),
        ("round(price, 1)", f("round", price(), number("1"))),
        ("CASE WHEN int > 500 THEN 1 ELSE 0 END", Expr::Case { branches, otherwise: Box::new(number("0")) }),
        ("least(int, 400)", f("least", int(), number("400"))),
        ("date - date", f("-", date(), date())),
        ("extract(year FROM date)", f("extract", text("year"), date())),
        ("extract(epoch FROM at - at)", f("extract", text("epoch"), f("-", at(), at()))),
        ("date_trunc('month', at)", f("date_trunc", text("month"), at())),
        ("to_char(at, 'YYYY-MM')", f("to_char", at(), text("YYYY-MM"))),
        ("flat LIKE 'damaged%'", f("~~", flat(), text("damaged%"))),
        ("flat LIKE '%claim 1%'", f("~~", flat(), text("%claim 1%"))),
        ("encoded LIKE '%claim 1%'", f("~~", encoded(), text("%claim 1%"))),
        ("substr(flat, 1, 2)", call("substr", vec![flat(), number("1"), number("2")]).unwrap()),
        ("'SC-' || int", f("||", text("SC-"), int())),
    ];
    let mut group = criterion.benchmark_group("kernels");
    group.throughput(Throughput::Elements(BATCH_ROWS as u64));
    group.warm_up_time(Duration::from_millis(200)).measurement_time(Duration::from_secs(1));
    for (name, expr) in cases {
        let evaluator = Evaluator::new(&expr, &ids, &Context::default()).unwrap();
        group.bench_function(name, |bencher| bencher.iter(|| evaluator.evaluate(&batch).unwrap()));
    }
    group.finish();
}

criterion_group!(benches, kernels);
criterion_main!(benches);
