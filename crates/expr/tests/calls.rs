//! What a call holds: its overload, and its collation.

use ledgerline_expr::*;
use model::{Type, Value};

fn text(value: &str) -> Expr {
    Expr::Literal(Value::Text(value.to_owned()), Type::Text)
}

fn sent(expr: &Expr) -> Expr {
    model::codec::from_bytes(&model::codec::to_bytes(expr).unwrap()).unwrap()
}

#[test]
fn a_collated_call_means_the_same_as_a_plain_one_but_is_not_equal_to_it() {
    let plain = call("lower", vec![text("ÄB")]).unwrap();
    assert_eq!(call_under(Collation::C, plain.clone()).unwrap(), plain);
    assert_eq!(evaluate_constant(&sent(&plain), &Context::default()).unwrap(), Value::Text("Äb".into()));
    for collation in [Collation::CUtf8, Collation::named("sv-x-icu").unwrap()] {
        let collated = call_under(collation, plain.clone()).unwrap();
        assert_eq!(collated.meaning(), Some(Meaning::ChangeOfCase(Case::Lower)));
        assert_eq!(collated.function().unwrap().collation(), collation);
        assert_ne!(collated, plain);
        assert_eq!(sent(&collated), collated);
        assert_eq!(evaluate_constant(&sent(&collated), &Context::default()).unwrap(), Value::Text("äb".into()));
    }
}

#[test]
fn a_call_that_was_sent_has_the_same_overload() {
    let whole = call("+", vec![Expr::bigint(1), Expr::bigint(2)]).unwrap();
    let exact = whole.function().unwrap().call(vec![Expr::bigint(1), number_literal("2.5").unwrap()]).unwrap();
    assert_eq!([sent(&whole).meaning(), sent(&exact).meaning()], [Meaning::IntegerSum, Meaning::NumericSum].map(Some));
    assert_eq!([sent(&whole), sent(&exact)], [whole, exact]);
}

#[test]
fn synonyms_are_recognised_alike() {
    for name in ["@", "abs"] {
        let absolute = call(name, vec![Expr::bigint(1)]).unwrap();
        assert_eq!(absolute.function().unwrap().operator(), Some(Operator::Abs));
    }
}
