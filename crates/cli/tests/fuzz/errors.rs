//! Statements that should fail, and how.
//!
//! - A *mistake* takes the place of one operand of a statement, which is then only prepared. Whether it is accepted
//!   depends on no plan and no data.
//! - A *trap* is an expression that fails for some values. It is put where its value is needed for every row of a
//!   query's result, so if the query has such a value, any order of evaluation must meet it.
//!
//! Invariant: each trap can raise only one SQLSTATE, so it does not matter which row meets it first.

use crate::kind::Kind::{self, *};
use crate::query::FENCE;
use crate::scope::Scope;
use crate::tables::Table;

#[derive(Clone, Copy)]
pub enum Mistake {
    /// It makes the statement wrong in one place at most.
    Local,
    /// Each use of the value may be wrong in a way of its own, and SQL does not say which to report.
    WrongType,
}

const MISTAKE_STARTS: &str = "/* mistake */";
const MISTAKE_ENDS: &str = "/* end */";

const MISTAKES: [&str; 20] = [
    "no_such_column",
    "no_such_table.id",
    "r1.no_such_column",
    "id",
    "(SELECT 1 FROM no_such_table)",
    "(SELECT 1 FROM t0 twice, t1 twice)",
    "(SELECT 1, 2)",
    "(SELECT 1 UNION SELECT 1, 2)",
    "(SELECT 1 ORDER BY 2)",
    "(SELECT a FROM t0 GROUP BY b)",
    "(SELECT DISTINCT a FROM t0 ORDER BY b)",
    "count(*)",
    "sum(count(*))",
    "row_number() OVER ()",
    "row_number()",
    "(SELECT sum(rank() OVER ()))",
    "(SELECT rank() OVER no_such_window)",
    "(SELECT count(*) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW))",
    "NULL::no_such_type",
    "(1 +)",
];

/// The statement with NULL wherever it has its local mistake.
pub fn without_mistake(sql: &str) -> String {
    let after_mistake = |piece| str::rsplit(piece, MISTAKE_ENDS).next().unwrap_or(piece);
    sql.split(MISTAKE_STARTS).map(after_mistake).collect::<Vec<_>>().join("NULL")
}

impl Scope<'_> {
    /// Stands where a value of this kind should.
    pub fn mistake(&self, mistake: Mistake, kind: Kind) -> String {
        match mistake {
            // The casts give it the expected type if it turns out to be valid, so that nothing around it is wrong.
            Mistake::Local => {
                format!("({MISTAKE_STARTS} {} {MISTAKE_ENDS})::text::{}", self.faulty_expression(), kind.types()[0])
            }
            Mistake::WrongType => self.leaf(self.dice.pick(&Kind::ALL)).sql,
        }
    }

    /// An expression that is probably ill-formed or ill-typed, or is out of place wherever it is put.
    fn faulty_expression(&self) -> String {
        let dice = self.dice;
        let any = || self.leaf(dice.pick(&Kind::ALL)).sql;
        match dice.below(12) {
            0..4 => dice.pick(&MISTAKES).to_owned(),
            4 if self.depth > 0 => {
                let function = dice.pick(&["sum", "avg", "min", "bool_or", "string_agg"]);
                format!("(SELECT {function}({}) FROM t0)", dice.pick(&["a", "c", "d", "e"]))
            }
            5 | 6 => format!(
                "({} {} {})",
                any(),
                dice.pick(&["=", "<", "+", "-", "*", "/", "%", "||", "LIKE", "AND"]),
                any()
            ),
            7 => {
                let function = dice.pick(&["no_such_function", "abs", "length", "upper", "round", "md5"]);
                format!("{function}({})", any())
            }
            8 => format!("{}::{}", any(), dice.pick(dice.pick(&Kind::ALL).types())),
            9 => format!("({} = 'junk')", any()),
            10 => format!("{}({}, {})", dice.pick(&["coalesce", "greatest", "nullif"]), any(), any()),
            _ => format!("CASE WHEN {} THEN {} ELSE {} END", self.leaf(dice.pick(&[Bool, Integer])).sql, any(), any()),
        }
    }

    /// A query with a trap, and one that computes all that the trap is applied to and fails only if that does.
    pub fn trapped_query(&self) -> (String, String) {
        let dice = self.dice;
        // The fence keeps PostgreSQL from meeting the trap while it plans, when the column is a constant.
        let source = format!("(SELECT c1::bigint AS x FROM ({}) source {FENCE}) fenced", self.query(&[Integer]).sql);
        let trap = self.trap("x");
        let guard = format!("x % 3 <> {}", dice.below(3));
        let sql = match dice.below(7) {
            0 => format!("SELECT sum({trap}) FROM {source}"),
            1 => format!("SELECT sum({trap}) FILTER (WHERE {guard}) FROM {source}"),
            2 => format!("SELECT max(CASE WHEN {guard} THEN {trap} END) FROM {source}"),
            3 => format!("SELECT count(DISTINCT {trap}) FROM {source}"),
            4 => format!("SELECT {trap} AS first FROM {source} ORDER BY 1 LIMIT 1"),
            5 => format!(
                "SELECT max(n), count(k) FROM (SELECT {trap} AS k, count(*) AS n FROM {source} GROUP BY 1) groups"
            ),
            _ => {
                format!("SELECT max(n) FROM (SELECT sum({trap}) OVER (PARTITION BY x % 2) AS n FROM {source}) windows")
            }
        };
        (sql, format!("SELECT count(x) FROM {source}"))
    }

    /// An UPDATE that may meet a trap, a NOT NULL constraint or the length of a column.
    pub fn trapped_write(&self, table: &Table) -> String {
        let dice = self.dice;
        let assignment = match dice.below(3) {
            0 => format!("a = coalesce({} % 30000, 0)", self.trap("b::bigint")),
            1 => format!("id = nullif(id, {})", dice.below(12)),
            _ => format!("c = c || repeat('x', {})", 30 + dice.below(30)),
        };
        // A row that broke the CHECK would raise a second SQLSTATE.
        let unchecked = table.checked_rows.as_ref().map(|rows| format!(" AND NOT {rows}")).unwrap_or_default();
        format!("UPDATE {} SET {assignment} WHERE id % 5 = {}{unchecked}", table.relation.sql, dice.below(5))
    }

    /// An integer function of the `bigint` `x` that fails for some small values.
    fn trap(&self, x: &str) -> String {
        let n = self.dice.below(6);
        match self.dice.below(9) {
            0 => format!("(100 / ({x} % 100 - {n}))"),
            1 => format!("(100 % ({x} % 100 - {n}))"),
            2 => format!("floor(2.5 / ({x} % 100 - {n}))::int"),
            3 => format!("({x} % 100 + 32760 + {n})::smallint"),
            4 => format!("replace({x}::text, '{n}', 'x')::bigint"),
            5 => format!("length(substr('abc', 1, ({x} % 100 - {n})::int))"),
            6 => format!("floor(sqrt({x} % 100 - {n}))::int"),
            7 => format!("(make_date(2024, ({x} % 100 + {n})::int, 1) - date '2024-01-01')"),
            _ => format!("(SELECT n FROM (VALUES (1), ({n} + 2)) candidates (n) WHERE n <= {x})"),
        }
    }
}
