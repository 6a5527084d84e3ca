//! GROUP BY, grouping sets and aggregates.

use crate::kind::Kind::{self, *};
use crate::scope::{Scope, list};
use crate::tables::Column;

impl Scope<'_> {
    /// GROUP BY and HAVING, and a scope whose columns are the keys and some aggregates, among them one of each kind.
    pub fn grouped(&self, kinds: &[Kind], has_sets: bool) -> (String, Self) {
        let dice = self.dice;
        let column = || {
            let wanted = self.columns.iter().filter(|column| kinds.contains(&column.kind));
            dice.try_pick(wanted).filter(|_| !dice.chance(25)).cloned().unwrap_or_else(|| dice.pick(&self.columns))
        };
        let (mut columns, mut clauses) = match dice.below(100) {
            _ if has_sets => self.grouping_sets(dice.several(3, column)),
            0..84 => {
                let computed = |kind| Column::computed(self.operation(kind), kind);
                let keys = dice.several(3, || if dice.chance(15) { computed(self.kind()) } else { column() });
                let clause = format!(" GROUP BY {}", list(&keys));
                (keys, clause)
            }
            _ => (Vec::new(), String::new()),
        };
        let rows = if columns.is_empty() { 1.0 } else { self.rows };
        if let [key] = &mut columns[..] {
            key.commonest = key.commonest.min(1.0 / rows.max(1.0));
        }
        columns.extend(kinds.iter().map(|&kind| Column::computed(self.aggregate(kind), kind)));
        let grouped = Scope { rows, ..self.with_columns(columns) };
        clauses += &dice.clause(22, || format!("HAVING {}", grouped.condition()));
        (clauses, grouped)
    }

    fn grouping_sets(&self, mut keys: Vec<Column>) -> (Vec<Column>, String) {
        let all = list(&keys);
        let subset = || list(&keys.iter().filter(|_| self.dice.chance(50)).cloned().collect::<Vec<_>>());
        let sets = match self.dice.below(5) {
            0 => format!("ROLLUP ({all})"),
            1 => format!("CUBE ({all})"),
            2 => format!("{}, ROLLUP ({all})", keys[0].sql),
            3 => format!("GROUPING SETS ({all}, ({}))", subset()),
            _ => format!("GROUPING SETS (({}), ({all}), ({}))", subset(), subset()),
        };
        keys.iter_mut().for_each(|key| key.commonest = key.commonest.max(0.1));
        keys.push(Column::computed(format!("grouping({all})"), Integer));
        (keys, format!(" GROUP BY {sets}"))
    }

    pub fn aggregate(&self, kind: Kind) -> String {
        let dice = self.dice;
        // An aggregate of outer columns alone would belong to the outer query.
        let local = self.without_outer();
        dice.part(|| {
            let filter = dice.clause(15, || format!("FILTER (WHERE {})", local.condition()));
            let within = |kind| format!("WITHIN GROUP (ORDER BY {}{}){filter}", local.value(kind), self.direction());
            let fraction = dice.pick(&["0.5", "0.25", "0", "1"]);
            let distinct = if dice.chance(22) { "DISTINCT " } else { "" };
            match (kind, dice.below(24)) {
                (Jsonb, 20..) => {
                    let value = local.without_subqueries().value(Jsonb);
                    let all = format!("jsonb_agg({distinct}{value} ORDER BY {value}{}){filter}", self.direction());
                    format!("nullif({all} -> 0, 'null')")
                }
                (_, 22) => format!("percentile_disc({fraction}) {}", within(kind)),
                (_, 23) => format!("mode() {}", within(kind)),
                (Integer | Text, 20) => {
                    let value = local.without_subqueries().value(kind);
                    let order = format!("{}{}, {value}", local.leaf(Integer).sql, self.direction());
                    format!("(array_agg({value} ORDER BY {order}){filter})[{}]", 1 + dice.below(3))
                }
                (Float, 16..) => format!("percentile_cont({fraction}) {}", within(Integer)),
                (Text, 14..) => {
                    let text = local.without_subqueries().value(Text);
                    format!(
                        "right(md5(string_agg({distinct}{text}, ',' ORDER BY {text}{}){filter}), 3)",
                        self.direction()
                    )
                }
                (Integer, 19) => {
                    let [a, b] = [Integer, local.kind()].map(|kind| local.without_subqueries().value(kind));
                    format!("count(DISTINCT ({a}, {b})){filter}")
                }
                (Integer, 21) => {
                    let outer = self.with_columns(self.outer.clone()).without_subqueries().value(Integer);
                    format!("sum({} + {outer})::bigint", local.leaf(Integer).sql)
                }
                _ => local.streaming_aggregate(kind, distinct, &filter),
            }
        })
    }

    /// One that also works over a window. `ending` follows its arguments.
    pub fn streaming_aggregate(&self, kind: Kind, distinct: &str, ending: &str) -> String {
        let dice = self.dice;
        let call = |function: &str, kind| format!("{function}({distinct}{}){ending}", self.value(kind));
        let extreme = dice.pick(&["min", "max"]);
        match (kind, dice.below(10)) {
            (Integer, 0..2) => format!("count(*){ending}"),
            (Integer, 2..5) => call("count", self.kind()),
            (Integer, 5..8) => format!("({})::bigint", call("sum", Integer)),
            (Numeric, 0..2) => format!("sum({distinct}{}){ending}", self.amount_or_zero()),
            (Money | Numeric | Interval, 0..5) => call("sum", kind),
            (Money | Numeric, 5..7) => format!("round({}, 2)", call("avg", Numeric)),
            (Numeric, 7) => {
                let function = dice.pick(&["var_pop", "var_samp", "stddev_pop", "stddev_samp"]);
                format!("round({function}({} % 1000){ending}, 3)", self.value(dice.pick(&[Integer, Money])))
            }
            (Float, 0..4) => format!("sum({distinct}{}::float8){ending}", self.value(Float)),
            (Float, 4..6) => format!("floor({})", call("avg", Float)),
            (Bool, _) => call(dice.pick(&["bool_and", "bool_or"]), Bool),
            (Uuid, _) => format!("({extreme}({}::text){ending})::uuid", self.value(Uuid)),
            (Jsonb, _) => format!("({extreme}({}::text){ending})::jsonb", Jsonb.canonical(&self.value(Jsonb))),
            _ => call(extreme, kind),
        }
    }
}
