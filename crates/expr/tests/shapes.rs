//! The shapes and types on which the speed of scans and sums depends.

use ledgerline_expr::*;
use model::{Type, Value};

const CENTS: Type = Type::Decimal { precision: 12, scale: 2 };

fn column(id: u32, ty: Type) -> Expr {
    Column { id: ColumnId(id), ty }.into()
}

fn number(text: &str) -> Expr {
    number_literal(text).unwrap()
}

fn typed(text: &str, ty: Type) -> Expr {
    coerce(Expr::Literal(Value::Text(text.to_owned()), Type::Unknown), ty, Coercion::Explicit).unwrap()
}

fn sql(expr: Expr) -> String {
    simplify(expr, &Context::default()).to_sql(&|id| char::from(b'a' + id.0 as u8).to_string())
}

fn value(name: &str, a: Expr, b: Expr) -> Expr {
    call(name, vec![a, b]).unwrap()
}

#[test]
fn a_literal_takes_the_type_of_the_column_it_is_compared_with() {
    use CompareOp::*;
    for (ty, op, literal, expected_op, expected) in [
        (Type::Int2, Eq, number("10"), Eq, "10"),
        (CENTS, GtEq, number("5"), GtEq, "5.00"),
        (CENTS, Lt, number("-1.005"), LtEq, "-1.01"),
        (Type::Int4, GtEq, number("2.5"), Gt, "2"),
        (Type::Date, Lt, typed("2025-03-01", Type::Timestamp), Lt, "2025-03-01"),
        (Type::Date, Lt, typed("2025-03-01 08:00", Type::TimestampTz), LtEq, "2025-03-01"),
    ] {
        let comparison = simplify(compare(op.mirrored(), literal, column(0, ty)).unwrap(), &Context::default());
        assert_eq!(comparison, Expr::Compare(expected_op, Box::new(column(0, ty)), Box::new(typed(expected, ty))));
    }
}

#[test]
fn a_scale_that_varies_is_fixed_only_where_it_cannot_be_seen() {
    let paid = || Expr::Coalesce(unify("COALESCE", vec![column(0, CENTS), number("0")]).unwrap());
    assert_eq!(paid().ty(), Type::Numeric);
    assert_eq!(value("-", column(1, CENTS), paid()).ty(), Type::Decimal { precision: 13, scale: 2 });
    assert_eq!(value("-", column(1, Type::Int4), paid()).ty(), Type::Numeric);
    assert_eq!(value("*", column(1, CENTS), paid()).ty(), Type::Numeric);
    assert_eq!(compare(CompareOp::Gt, column(1, CENTS), paid()).unwrap().children()[1].ty(), CENTS);
}

#[test]
fn what_every_arm_demands_comes_out_of_an_or_unless_it_is_guarded() {
    let is = |id, text| compare(CompareOp::Eq, column(id, Type::Int4), number(text)).unwrap();
    let arms = |shared: Expr| Expr::Or(["1", "2"].map(|text| Expr::And(vec![is(1, text), shared.clone()])).into());
    assert_eq!(sql(arms(is(0, "7"))), "a = 7 AND (b = 1 OR b = 2)");
    let divides = compare(CompareOp::Gt, value("/", number("6"), column(1, Type::Int4)), number("2")).unwrap();
    assert_eq!(sql(arms(divides)), "(b = 1 AND 6 / b > 2) OR (b = 2 AND 6 / b > 2)");
    assert_eq!(sql(Expr::Not(Box::new(Expr::Or(vec![is(0, "1"), is(1, "2")])))), "a <> 1 AND b <> 2");
}

#[test]
fn a_product_of_quotients_has_all_its_digits_whether_they_are_computed_or_written() {
    let third = || value("/", number("1.0"), number("3"));
    assert_eq!(sql(value("*", third(), third())), "0.1111111111111111111088888888888888888889");
    let written = || number("0.33333333333333333333");
    assert_eq!(sql(value("*", written(), written())), "0.1111111111111111111088888888888888888889");
}
