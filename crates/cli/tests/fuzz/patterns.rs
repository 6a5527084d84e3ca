//! Queries in the shapes that certain rules look for, which the general grammar would seldom hit upon.
//!
//! Their tables, columns, filters and constants are still random, so some fall just outside what a rule accepts.

use std::rc::Rc;

use model::Rule;

use crate::kind::Kind::{self, *};
use crate::query::FENCE;
use crate::scope::{NESTED_LOOP_ROWS, Scope};
use crate::tables::{Column, Relation};

const LOOKUP_STARTS: &str = "/* lookup */";
const LOOKUP_ENDS: &str = "/* end of lookup */";

/// The queries inside a statement that fail, if they are run at all, once a write has repeated an id.
pub fn lookups(sql: &str) -> impl Iterator<Item = String> {
    let bodies = sql.split(LOOKUP_STARTS).skip(1).filter_map(|rest| rest.split_once(LOOKUP_ENDS));
    bodies.map(|(body, _)| format!("SELECT {body}"))
}

impl Scope<'_> {
    /// A query of two integer columns.
    pub fn pattern(&self) -> Relation {
        let dice = self.dice;
        // The first three columns of a stored table are integers, as those of a WITH query need not be.
        let stored = self.tables.iter().filter(|table| table.columns[0].sql == "id").cloned().collect();
        let plain = Scope { tables: Rc::new(stored), ..self.without_subqueries().without_outer() };
        let outer = plain.stored_table();
        let scope = plain.over(&outer);
        let (from, id) = (&outer.sql, &outer.columns[0].sql);
        let key = || dice.pick(&outer.columns[..3]).sql;
        let filter = scope.filter(None);
        let and = dice.clause(40, || format!("AND {}", scope.condition()));

        let other = plain.stored_table();
        let other_id = &other.columns[0].sql;
        let totals = format!(
            "(SELECT {} AS k, {} AS n FROM {}{} GROUP BY 1) totals",
            dice.pick(&other.columns[..3]).sql,
            dice.pick(&["count(*)".to_owned(), format!("avg({other_id})")]),
            other.sql,
            plain.over(&other).filter(None),
        );
        // PostgreSQL tries every pair of rows where there is no equality to hash.
        let few = plain.small_table(NESTED_LOOP_ROWS * 10.0 / (outer.rows * self.repeats).max(1.0));
        let few_id = &few.columns[0].sql;
        let join = dice.pick(&["JOIN", "LEFT JOIN"]);
        let number = || Integer.literal(dice);
        let partition = dice.clause(60, || format!("PARTITION BY {}", key()));

        let body = match dice.below(60) {
            0 => format!("{id}, {} FROM {from} LEFT JOIN {totals} ON k = {}{filter}", key(), key()),
            1 => {
                let mean =
                    format!("SELECT avg({other_id}) FROM {} WHERE {} = {}", other.sql, other.columns[1].sql, key());
                format!("{id}, {} FROM {from} WHERE {} < ({mean}) AND {id} < 40 {and}", key(), key())
            }
            2 => {
                let tested = dice.pick(&["k", "n"]);
                format!("{id}, k FROM {from} LEFT JOIN {totals} ON k = {} WHERE {tested} IS NULL {and}", key())
            }
            3 => format!(
                "{id}, (SELECT n::int FROM {totals} WHERE k = {few_id}) FROM {from} JOIN {} ON {few_id} = {id}",
                few.sql
            ),
            4 => format!("{id}, {few_id} FROM {from} {join} {} ON {few_id} IN ({}, {}){filter}", few.sql, key(), key()),
            5 => {
                let key = key();
                let band = match dice.below(3) {
                    1 => format!("{key} >= {few_id} AND {key} < {few_id} + 1"),
                    width => format!("{key} BETWEEN {few_id} AND {few_id} + {width}"),
                };
                format!("{id}, {few_id} FROM {from} {join} {} ON {band}{filter}", few.sql)
            }
            6 => format!(
                "* FROM (WITH shared AS (SELECT * FROM {totals}) SELECT x.k, y.n::int FROM shared x {join} shared y \
                 ON x.k = y.k + 1 AND y.k > {} WHERE x.k < {}) pairs",
                number(),
                number()
            ),
            7 => {
                let sorted =
                    format!("WITH sorted AS MATERIALIZED (SELECT * FROM {totals} ORDER BY n) SELECT * FROM sorted");
                format!("{id}, k FROM {from} {join} ({sorted}) once ON k = {}", key())
            }
            8 => format!(
                "{id}, {} FROM {from}{filter} {FENCE}",
                scope.streaming_aggregate(Integer, "", &format!(" OVER ({partition})"))
            ),
            9 | 10 => {
                let call = dice.pick(&["rank()".to_owned(), "count(*)".to_owned(), format!("sum({})", key())]);
                format!(
                    "{id}, ({call} OVER ({partition} ORDER BY {}{}))::bigint FROM {from}{filter} {FENCE}",
                    key(),
                    self.direction()
                )
            }
            11 if dice.chance(40) => {
                let call = dice.pick(&["percentile_disc(0.5)", "percentile_disc(0.9)", "mode()"]);
                let order = format!("{}{}", key(), self.direction());
                format!("{} % 3, {call} WITHIN GROUP (ORDER BY {order}) FROM {from}{filter} GROUP BY 1", key())
            }
            11 => format!(
                "{}, {} FROM {from}{filter} GROUP BY 1",
                // The last is too wide for an array, and repeats among neighbouring rows.
                dice.pick(&[id.clone(), key(), format!("{id} / 64 % 1000 * 1000003 + {id} / 64 % 7")]),
                scope.aggregate(Integer)
            ),
            12 if self.repeats == 1.0 => {
                let series = format!("generate_series({}, {}) s (n)", dice.below(9), 10_000 + dice.below(50));
                format!("{id}, n FROM {from} JOIN {series} ON n = {}{filter}", key())
            }
            13 => {
                let oids = dice.several(4, || dice.pick(&["16", "20", "23", "25", "1082", "0"])).join(", ");
                format!(
                    "{id}, typlen FROM {from} {join} pg_type ON typlen = {} AND oid IN ({oids}) WHERE {id} < 50",
                    key()
                )
            }
            14 => {
                let source = format!("SELECT {} FROM {}", dice.pick(&other.columns[1..3]).sql, other.sql);
                format!("{id}, {} FROM {from} WHERE {} IN ({source}) {and}", key(), key())
            }
            15 => format!("{id}, sum({})::bigint FROM {from} GROUP BY 1", key()),
            16 | 17 => {
                let moment = scope.column(|kind| matches!(kind, Date | Timestamp)).unwrap_or_else(|| scope.leaf(Date));
                let unit = dice.pick(&["dow", "week", "month", "doy"]);
                format!("{id}, extract({unit} FROM {})::int FROM {from}{filter}", moment.sql)
            }
            18 => {
                format!("{} % 7, length(sum({})::text) FROM {from}{filter} GROUP BY 1", key(), scope.amount_or_zero())
            }
            19 => {
                let bound = format!("{other_id} {} {}", dice.pick(&["<", "<=", ">", ">="]), key());
                let first = format!(
                    "SELECT {other_id} FROM {} WHERE {bound} ORDER BY 1{} LIMIT 1",
                    other.sql,
                    self.direction()
                );
                format!("{id}, ({first}) FROM {from} WHERE {id} < 40 {and}")
            }
            20 => {
                // Without that rule every pair of rows is tried.
                let inner = if self.disabled.contains(Rule::SubqueryAfterLimit) { &few } else { &other };
                let count = format!("SELECT count(*) FROM {} WHERE {} > {id}", inner.sql, inner.columns[0].sql);
                format!("{id}, ({count}) FROM {from}{filter} ORDER BY 1{} LIMIT {}", self.direction(), dice.below(9))
            }
            21 => format!(
                "* FROM (WITH shared AS (SELECT * FROM {totals}) SELECT k, n::int FROM (TABLE shared UNION ALL TABLE shared) \
                 twice JOIN {} ON k = {few_id} AND {few_id} % 7 = {}) found",
                few.sql,
                dice.below(14)
            ),
            // It fails on an id that a write has repeated, unless a query around it does not need its rows.
            22 => {
                let lookup = format!("SELECT {} FROM {} WHERE {other_id} = {}", other.columns[1].sql, other.sql, key());
                format!("{LOOKUP_STARTS} {id}, ({lookup}) FROM {from} WHERE {id} < 40 {LOOKUP_ENDS}")
            }
            23 => {
                let value = key();
                let sums =
                    (0..3).map(|_| format!("sum({value}::bigint {} {})", dice.pick(&["+", "-"]), dice.below(99)));
                format!("{}, ({})::bigint FROM {from}{filter} GROUP BY 1", key(), sums.collect::<Vec<_>>().join(" + "))
            }
            24 => {
                let operation = dice.pick(&["INTERSECT", "EXCEPT"]);
                let other_key = || dice.pick(&other.columns[..3]).sql;
                let right = format!("SELECT {}, {} FROM {}", other_key(), other_key(), other.sql);
                format!("{}, {} FROM {from}{filter} {operation} {right}", key(), key())
            }
            25 | 26 => {
                let count = format!("count(DISTINCT {})", dice.pick(&outer.columns[..3]).sql);
                let only_some = dice.clause(30, || format!("FILTER (WHERE {})", scope.condition()));
                let sum = format!("sum(DISTINCT {}) {only_some}", key());
                format!("{}, ({count} + count(*) + coalesce({sum}, 0))::bigint FROM {from}{filter} GROUP BY 1", key())
            }
            27 => {
                let pairs = format!("SELECT {} AS a, {} AS b, count(*) AS n FROM {from} GROUP BY 1, 2", key(), key());
                format!("a, max(n + b % 3) FROM ({pairs}) pairs GROUP BY 1")
            }
            28 => {
                let source = dice.clause(30, || format!("{join} {} ON {other_id} = {}", other.sql, key()));
                let order = format!("{}{}, 1, 2", key(), self.direction());
                format!("{id}, {} FROM {from} {source}{filter} ORDER BY {order} LIMIT {}", key(), 1 + dice.below(4))
            }
            29 => {
                let range = dice.clause(50, || format!("WHERE {} > {}", key(), number()));
                let counted = dice.pick(&["*".to_owned(), key()]);
                format!("count({counted}), {}({}) FROM {from} {range}", dice.pick(&["min", "max"]), key())
            }
            30 => {
                let text = scope.column(|kind| kind == Text).unwrap_or_else(|| scope.leaf(Text)).sql;
                let order = format!("1{}, ({text})::text", self.direction());
                format!("{id}, length({text}) FROM {from}{filter} ORDER BY {order} LIMIT {}", 1 + dice.below(9))
            }
            31 => {
                let arm = || {
                    let more = dice.clause(25, || format!("AND {}", scope.condition()));
                    format!("{} = {} {more}", key(), dice.pick(&few.columns[..3]).sql)
                };
                let either = format!("({} OR {} {})", arm(), arm(), dice.clause(30, || format!("OR {}", arm())));
                match dice.pick(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "EXISTS", "NOT EXISTS"]) {
                    join if join.ends_with("JOIN") => {
                        format!("{id}, {few_id} FROM {from} {join} {} ON {either}{filter}", few.sql)
                    }
                    test => format!(
                        "{id}, {} FROM {from} WHERE {test} (SELECT FROM {} WHERE {either}) {and}",
                        key(),
                        few.sql
                    ),
                }
            }
            32 => {
                let only = plain.over(&other).filter(None);
                let keys =
                    format!("(SELECT {} AS k FROM {}{only}) known", dice.pick(&other.columns[..3]).sql, other.sql);
                format!("{id}, {} FROM {from} WHERE NOT EXISTS (SELECT FROM {keys} WHERE k = {}) {and}", key(), key())
            }
            33 => {
                let text = scope.column(|kind| kind == Text).unwrap_or_else(|| scope.leaf(Text)).sql;
                let regex = dice.pick(&["(.*) (.*)", "([a-p]+?)([0-9]*)", "([0-9]|a)+.", "^(.)[^1]*1", "[^a ]+"]);
                let part = format!("length(substring(lower({text}) FROM '{regex}'))");
                format!("{part}, CASE WHEN {} THEN {part} ELSE -{part} END FROM {from}{filter}", scope.condition())
            }
            34 => {
                let rounded =
                    format!("round(({} / {}::float8)::numeric, {})", key(), 1 + dice.below(40), dice.below(4));
                format!("{id}, (({rounded} % 1000) * 1000)::int FROM {from}{filter}")
            }
            35 => {
                let key = key();
                format!("{key}, {key} % 5 * count(*) FROM {from}{filter} GROUP BY {key}, {key} % 5, {key}::text")
            }
            36 => {
                let text = &outer.columns[3].sql;
                let texts = format!("SELECT {text}, count(*) AS n FROM {from}{filter} GROUP BY 1");
                dice.pick(&[
                    format!("{} % 3, count(DISTINCT {text}) FROM {from}{filter} GROUP BY 1", key()),
                    format!("n, count(*) FROM ({texts}) texts GROUP BY 1"),
                    format!("{} % 3, length(string_agg(DISTINCT {text}, ',')) FROM {from}{filter} GROUP BY 1", key()),
                ])
            }
            37 => {
                let order = dice.pick(&[String::new(), "count(*) DESC,".to_owned(), format!("max({id}),")]);
                let limit = format!("LIMIT {} OFFSET {}", 1 + dice.below(5), dice.below(3));
                format!(
                    "{}, {} FROM {from}{filter} GROUP BY 1 ORDER BY {order} 1 {limit}",
                    key(),
                    scope.aggregate(Integer)
                )
            }
            38 => {
                let text = &other.columns[3].sql;
                let short =
                    dice.pick(&["length(@)", "(@ LIKE '%1%')::int", "coalesce(length(@), 7)", "ascii(right(@, 1))"]);
                format!(
                    "{id}, {} FROM {from} {join} {} ON {other_id} = {}{filter}",
                    short.replace('@', text),
                    other.sql,
                    key()
                )
            }
            58 | 59 => format!("{id}, octet_length({}) FROM {from}{filter}", outer.columns[3].sql),
            57 => {
                let text = &outer.columns[3].sql;
                let test = dice.pick(&["<> ''", "= ''", "IS NOT NULL", "LIKE '%1%'", "LIKE '%p%3'", "LIKE '%é%'"]);
                let total = dice.pick(&["sum(octet_length(@))", "count(@)", "max(octet_length(@) + ascii(@))"]);
                format!("{}, {}::int FROM {from} WHERE {text} {test} {and} GROUP BY 1", key(), total.replace('@', text))
            }
            39..=41 => self.nearest_row(&outer, &few),
            42..=44 => self.join_in_disguise(&outer, &few),
            45 | 46 => scope.tool_written(&outer),
            47..=49 => self.described_groups(&outer, &other),
            // The values of `ctid` are not PostgreSQL's, but their number is.
            50 => {
                let ctid = other_id.replace(".id", ".ctid");
                format!(
                    "{}, count(DISTINCT {ctid}) FROM {from} {join} {} ON {} = {other_id}{filter} GROUP BY 1",
                    key(),
                    other.sql,
                    key()
                )
            }
            51..=55 => scope.modelled(&outer, &other, &few),
            _ if dice.chance(15) => format!(
                "* FROM (WITH RECURSIVE r (x, y, n) AS (SELECT {id}::int8, {}::int8, 0 FROM {from} WHERE {id} < 20 UNION ALL \
                 SELECT {}, next FROM r JOIN (VALUES (0, 1), (0, 2), (1, 2)) step (n, next) USING (n)) \
                 SELECT DISTINCT a.x, b.y FROM r a JOIN r b ON a.x = b.x AND a.n > b.n) rounds",
                key(),
                dice.pick(&["x, y", "x, x", "y, x"]),
            ),
            _ if self.repeats == 1.0 && dice.chance(50) => self.many_partitions(&outer),
            _ if dice.chance(50) => {
                let copy = format!("{} ON {other_id} = {id} AND {} % 3 > 0", other.sql, other.columns[1].sql);
                format!("{id}, {few_id} FROM {from} LEFT JOIN {copy} {join} {} ON {few_id} = {other_id}", few.sql)
            }
            _ => {
                let lookup = format!("{} = {other_id}", dice.pick(&outer.columns[1..3]).sql);
                format!("{id}, {} FROM {from} {join} {} ON {lookup}{filter}", other.columns[1].sql, other.sql)
            }
        };
        let columns = ["c1", "c2"].map(|name| Column::computed(name.to_owned(), Integer)).to_vec();
        let sql = format!("SELECT * FROM (SELECT {body}) pattern (c1, c2)");
        Relation { sql, columns, rows: (3.0 * outer.rows).max(other.rows) }
    }

    /// The shapes that reporting tools write, over `facts`, which are in scope. It gives two integers, without its SELECT.
    fn tool_written(&self, facts: &Relation) -> String {
        let dice = self.dice;
        let from = &facts.sql;
        let id = &facts.columns[0].sql;
        let key = || dice.pick(&facts.columns[..3]).sql;
        let function = || dice.pick(&["sum", "sum", "min", "max"]);
        let filter = self.filter(None);
        match dice.below(4) {
            0 => {
                let amounts = format!(
                    "SELECT {} AS k, {} AS amount FROM {from}{filter} UNION ALL SELECT {id}, {} FROM {from}",
                    key(),
                    self.amount_or_zero(),
                    self.amount_or_zero()
                );
                format!("k % 7, length(sum(amount + coalesce(k * 0.5, 0))::text) FROM ({amounts}) amounts GROUP BY 1")
            }
            1 => {
                let otherwise = dice.pick(&["0", "0", "NULL", "3"]);
                let measure = format!("CASE WHEN {} THEN {} ELSE {otherwise} END", self.condition(), key());
                format!("{}, {}({measure})::bigint FROM {from}{filter} GROUP BY 1", key(), function())
            }
            2 => {
                let partition = format!("PARTITION BY {}", key());
                let running = format!("count(*) OVER ({partition} ORDER BY {})", key());
                format!(
                    "{id}, ({running} + {}({}) OVER ({partition}))::bigint FROM {from}{filter} {FENCE}",
                    function(),
                    key()
                )
            }
            _ => {
                let percentile = || format!("percentile_disc(0.{}) WITHIN GROUP (ORDER BY {})", dice.below(10), key());
                let third = dice.pick(&["count(*)".to_owned(), format!("count(DISTINCT {})", key())]);
                format!(
                    "{}, {}::bigint + {} + {third} FROM {from}{filter} GROUP BY 1",
                    key(),
                    percentile(),
                    percentile()
                )
            }
        }
    }

    /// The same for the shapes that come of stacking models: chains of left joins, unions of sources, and keys that are hashes.
    fn modelled(&self, facts: &Relation, other: &Relation, few: &Relation) -> String {
        let dice = self.dice;
        let [from, second, small] = [facts, other, few].map(|table| &table.sql);
        let [id, other_id, few_id] = [facts, other, few].map(|table| &table.columns[0].sql);
        let key = |table: &Relation| dice.pick(&table.columns[..3]).sql;
        let filter = self.filter(None);
        let first_rows = || format!("LIMIT {} OFFSET {}", 1 + dice.below(20), dice.below(3));
        match dice.below(13) {
            0 => {
                let joined = format!("{from} LEFT JOIN {second} ON {} = {id}{filter}", key(other));
                format!("{}, {id} FROM {joined} ORDER BY 1{}, 2 {}", key(facts), self.direction(), first_rows())
            }
            1 => format!(
                "* FROM (SELECT {}, {id} FROM {from}{filter} UNION ALL SELECT {}, 0 FROM {second}) sources ORDER BY 1{}, 2 {}",
                key(facts),
                key(other),
                self.direction(),
                first_rows()
            ),
            2 => {
                let value = key(facts);
                let call = dice.pick(&["count", "sum"]);
                let first = format!("{call}(DISTINCT CASE WHEN {} THEN {value} END)", self.condition());
                let only = dice.clause(60, || format!("FILTER (WHERE {})", self.condition()));
                format!(
                    "({first} % 1000)::int, count(DISTINCT {value}) {only} FROM {from}{filter} GROUP BY {}",
                    key(facts)
                )
            }
            3 => {
                let link = dice.pick(&[key(few), key(few), format!("coalesce({}, 1)", key(few))]);
                let chain =
                    format!("LEFT JOIN {small} ON {few_id} = {} LEFT JOIN {second} ON {other_id} = {link}", key(facts));
                format!("{id}, {} FROM {from} {chain}", dice.pick(&[key(other), key(few)]))
            }
            4 | 5 => {
                let joined = format!("{from} LEFT JOIN {second} ON {other_id} = {}{filter}", key(facts));
                let model =
                    format!("(SELECT {} AS k, count({other_id}) AS n FROM {joined} GROUP BY 1) model", key(facts));
                let join = dice.pick(&["JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"]);
                let chosen = format!(
                    "SELECT {few_id} AS wanted FROM {small} ORDER BY {}, 1 LIMIT {}",
                    key(few),
                    1 + dice.below(2)
                );
                format!("wanted, n FROM ({chosen}) chosen {join} {model} ON k = wanted")
            }
            6 | 7 => format!("{id}, {} FROM {from} LEFT JOIN {second} ON {} = {id}", key(facts), key(other)),
            8 | 9 => {
                let group = dice.clause(70, || format!("GROUP BY {}", key(facts)));
                let joined = dice.clause(50, || format!("JOIN {small} ON {few_id} = {}", key(facts)));
                let measure = || {
                    let call = format!("{}({})", dice.pick(&["count", "min", "max"]), key(facts));
                    format!("count(*), {call} FROM {from} {joined}{} {group}", self.filter(None))
                };
                dice.several(3, measure).join(" UNION ALL SELECT ")
            }
            10 => {
                let shared =
                    format!("SELECT {} AS k, {few_id} AS n FROM {from} JOIN {small} ON {few_id} = {id}", key(facts));
                let readers =
                    format!("x.k, y.n FROM shared x JOIN shared y ON x.n = y.k WHERE x.k < {}", dice.below(50));
                format!("* FROM (WITH shared AS ({shared}{filter}) SELECT {readers}) readers")
            }
            11 => {
                // The divisor is zero only where the join finds no match.
                let link = key(facts);
                let term = format!("{} / ({link} - 2)", key(facts));
                let joined = format!("{from} JOIN {small} ON {few_id} = {link} + 0 AND {few_id} <> 2{filter}");
                format!("{}, (sum({term}) % 1000)::int FROM {joined} GROUP BY 1", key(few))
            }
            _ => {
                let hash = format!("md5({}::text){}", key(facts), dice.pick(&["", "::uuid", "::uuid::text"]));
                let groups = format!("SELECT {hash} AS hash, count(*) AS n FROM {from}{filter} GROUP BY 1");
                format!("strpos(hash::text, 'a'), n FROM ({groups}) hashed")
            }
        }
    }

    /// The same for a DISTINCT count by a dimension's key, which may be repeated or NULL, and by its text.
    fn described_groups(&self, facts: &Relation, dimension: &Relation) -> String {
        let dice = self.dice;
        let [foreign_key, counted, term] = [(); 3].map(|()| dice.pick(&facts.columns[..3]).sql);
        let may_repeat = facts.rows * dimension.rows * self.repeats <= NESTED_LOOP_ROWS * 10.0;
        let key = dice.pick(&dimension.columns[..if may_repeat { 3 } else { 1 }]).sql;
        // The keys are given one type, since a join on a cast is not rewritten.
        let facts = format!("SELECT {foreign_key}::bigint AS fk, {counted} AS x, {term} AS y FROM {}", facts.sql);
        let dimension =
            format!("SELECT {key}::bigint AS k, {} AS name FROM {}", dimension.columns[3].sql, dimension.sql);
        let (join, fixed) = dice.pick(&[("JOIN", "k"), ("LEFT JOIN", "fk"), ("RIGHT JOIN", "k")]);
        format!(
            "{fixed}, (count(DISTINCT x) + {})::bigint FROM ({facts}) facts {join} ({dimension}) names ON k = fk \
             GROUP BY 1, name{}",
            dice.pick(&["count(*)", "sum(y % 9)", "max(y % 9)"]),
            dice.clause(30, || ", k, fk".to_owned())
        )
    }

    /// The select list and the rest of a query that asks for a nearest row, a running total or the last row.
    fn nearest_row(&self, outer: &Relation, inner: &Relation) -> String {
        let dice = self.dice;
        let (from, id, inner_id) = (&outer.sql, &outer.columns[0].sql, &inner.columns[0].sql);
        let [a, b, c] = [(); 3].map(|()| dice.pick(&outer.columns[..3]).sql);
        let [x, y, z] = [(); 3].map(|()| dice.pick(&inner.columns[..3]).sql);
        let (op, direction) = dice.pick(&[("<", "DESC"), ("<=", "DESC"), (">", ""), (">=", ""), ("<", "")]);
        let bound = if dice.chance(70) { format!("{x} {op} {a}") } else { format!("({x}, {y}) {op} ({a}, {b})") };
        let on = format!("{bound} {}", dice.clause(60, || format!("AND {z} = {c}")));
        let order = format!("ORDER BY {x} {direction}, {y} {direction}, {inner_id}");
        let (inner, join) = (&inner.sql, dice.pick(&["JOIN", "LEFT JOIN"]));
        let total = dice.pick(&["count(*)".to_owned(), format!("sum({y} % 9)"), format!("max({x})")]);
        let rank = format!("{}() OVER (PARTITION BY {id} {order})", dice.pick(&["rank", "dense_rank"]));
        dice.pick(&[
            format!("{id}, (SELECT {inner_id} FROM {inner} WHERE {on} {order} LIMIT 1 OFFSET {}) FROM {from}", dice.below(2)),
            format!("{id}, (SELECT {total} FROM {inner} WHERE {on})::bigint FROM {from}"),
            format!("{b}, ({total})::bigint FROM {from} {join} {inner} ON {on} GROUP BY 1"),
            format!("{id}, {b} FROM {from} WHERE {} EXISTS (SELECT FROM {inner} WHERE {on})", dice.pick(&["", "NOT"])),
            format!("{id}, {x} FROM {from} LEFT JOIN {inner} ON {on} WHERE {y} IS NULL"),
            format!("i, j FROM (SELECT {id} AS i, {inner_id} AS j, {rank} AS n FROM {from} {join} {inner} ON {on}) ranked WHERE n <= 2"),
        ])
    }

    /// The same for a condition that can be looked up, though it is neither an equality nor a plain range.
    fn join_in_disguise(&self, outer: &Relation, inner: &Relation) -> String {
        let dice = self.dice;
        let (from, id, inner_id) = (&outer.sql, &outer.columns[0].sql, &inner.columns[0].sql);
        let [a, b] = [(); 2].map(|()| dice.pick(&outer.columns[..3]).sql);
        let [x, y] = [(); 2].map(|()| dice.pick(&inner.columns[..3]).sql);
        let rows: Vec<_> = (0..20).map(|_| format!("({}, {})", dice.below(9), dice.below(9))).collect();
        let inner = &inner.sql;
        let on = match dice.below(12) {
            0 | 1 => return format!("{id}, (({a}, {b}) IN ({}))::int FROM {from}", rows.join(", ")),
            2 | 3 => return format!("{id}, (({a}, {b}) IN (SELECT {x}, {y} FROM {inner}))::int FROM {from}"),
            4 | 5 => format!("{a} = {x} OR {a} IS NULL AND {x} IS NULL"),
            6 | 7 => {
                dice.pick(&[format!("{a} = ANY (ARRAY[{x}, {y}] || 1)"), format!("{x} = ANY (ARRAY[{a}, {b}] || 1)")])
            }
            _ => dice.pick(&[
                format!("{a} >= {x} AND ({a} < {y} OR {y} IS NULL)"),
                format!("abs({a} % 99 - {x} % 99) <= {}", dice.below(3)),
                format!("{a}::text LIKE {x}::text || '%'"),
                format!("({x} IS NULL OR {x} = {a}) AND coalesce({y}, {b}) = {b}"),
                format!("CASE WHEN {a} > 3 THEN {a} = {x} ELSE {b} = {y} END"),
                format!("{a} % 2 = {x} % 2 AND ({b} = {y} OR {id} = {inner_id})"),
            ]),
        };
        format!("{b}, count({inner_id}) FROM {from} {} {inner} ON {on} GROUP BY 1", dice.pick(&["JOIN", "LEFT JOIN"]))
    }

    /// A window over enough rows to fill its buckets, one of them with a hot key, and a join on the same key.
    fn many_partitions(&self, stored: &Relation) -> String {
        let dice = self.dice;
        let ids =
            format!("SELECT DISTINCT {0} AS i FROM {1} WHERE {0} BETWEEN 1 AND 4", stored.columns[0].sql, stored.sql);
        let numbers = |step: usize| {
            format!("(SELECT i + 4 * j AS n FROM ({ids}) ids, generate_series(1, 30000, {step}) s (j)) numbers")
        };
        let key = format!("greatest(n / {}, {})", 2 + dice.below(4), dice.below(4000));
        let keyed = format!("SELECT n, {key} AS k FROM {}", numbers(1));
        let place = format!("row_number() OVER (PARTITION BY k ORDER BY n % 7{}, n)", self.direction());
        format!(
            "k % 2, (sum(place * (n % 5) + coalesce(m, 0) % 3) % 1000003)::int FROM (SELECT n, k, {place} AS place FROM ({keyed}) keyed) \
             ranked {} (SELECT n - 1 AS m FROM {}) others ON m = k GROUP BY 1",
            dice.pick(&["JOIN", "LEFT JOIN"]),
            numbers(3)
        )
    }

    fn small_table(&self, max_rows: f64) -> Relation {
        Scope { max_rows: max_rows.min(self.max_rows), ..self.clone() }.stored_table()
    }

    /// A comparison of the day, month or year of a date or timestamp with a constant.
    pub fn period_condition(&self) -> String {
        let dice = self.dice;
        let moment = self.leaf(dice.pick(&[Timestamp, Timestamp, Date])).sql;
        let operator = dice.pick(&["=", "<", "<=", ">", ">=", "<>"]);
        match dice.below(3) {
            0 => format!("{moment}::date {operator} {}", Date.literal(dice)),
            1 => {
                let unit = dice.pick(&["year", "year", "month"]);
                format!("extract({unit} FROM {moment}) {operator} {}", dice.pick(&["2024", "2025", "2024.5", "3"]))
            }
            _ => {
                let unit = dice.pick(&["day", "week", "month", "year", "hour"]);
                let constant = dice.pick(&["'2024-03-01'".to_owned(), Timestamp.literal(dice)]);
                format!("date_trunc('{unit}', {moment}) {operator} {constant}")
            }
        }
    }

    /// A term of a sum that is an amount in some rows and a whole number, mostly zero, in the others.
    pub fn amount_or_zero(&self) -> String {
        let (amount, zero) = (self.leaf(Money).sql, self.dice.pick(&[0, 0, 0, 1]));
        let branch = || format!("WHEN {} THEN {amount}", self.condition());
        match self.dice.chance(60) {
            true => format!("CASE {} ELSE {zero} END", self.dice.several(2, branch).join(" ")),
            false => format!("coalesce({amount}, {zero})"),
        }
    }

    /// An IN list that is long enough to be hashed.
    pub fn long_list(&self, kind: Kind) -> String {
        let items: Vec<_> = (0..14).map(|_| kind.literal(self.dice)).collect();
        format!("{} {}IN ({})", self.value(kind), self.dice.pick(&["", "NOT "]), items.join(", "))
    }
}
