//! Values and conditions, with subqueries in any position.
//!
//! Invariant: only an overflow can make one fail. Divisors are guarded,
//! here and in [`crate::fallible`].

use crate::kind::Kind::{self, *};
use crate::scope::{NESTED_LOOP_ROWS, Scope, list};
use crate::tables::Column;

const COMPARISONS: [&str; 9] = ["=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"];

impl Scope<'_> {
    pub fn value(&self, kind: Kind) -> String {
        self.operand(kind).sql
    }

    pub fn operand(&self, kind: Kind) -> Column {
        let mistake = self.dice.take_mistake();
        self.dice.part(|| match self.dice.below(100) {
            _ if let Some(mistake) = mistake => Column::computed(self.mistake(mistake, kind), kind),
            70..75 => Column::computed(kind.literal(self.dice), kind),
            75..94 => Column::computed(self.operation(kind), kind),
            98.. if self.depth > 0 => Column::computed(self.fallible_subquery(kind), kind),
            94.. if self.depth > 0 => Column::computed(self.scalar_subquery(kind), kind),
            _ => self.leaf(kind),
        })
    }

    /// A column if there is one of this kind.
    pub fn leaf(&self, kind: Kind) -> Column {
        let column = self.column(|other| other == kind || kind == Numeric && matches!(other, Integer | Money));
        column.map(|column| Column { kind, ..column }).unwrap_or_else(|| {
            let number = self.column(|kind| kind == Integer).filter(|number| number.sql.len() < 40);
            Column::computed(number.map_or_else(|| kind.literal(self.dice), |n| kind.of_number(&n.sql)), kind)
        })
    }

    pub fn operation(&self, kind: Kind) -> String {
        let dice = self.dice;
        let (same, small) = (|| self.value(kind), || 1 + dice.below(5));
        let leaf = |kind| self.leaf(kind).sql;
        match (kind, dice.below(14)) {
            // PostgreSQL knows no collation for a field of an anonymous row, and refuses to compare its text.
            _ if !matches!(kind, Text | Char) && dice.chance(2) => {
                format!("(ROW({}, {})).f2", leaf(self.kind()), same())
            }
            (Integer | Text | Bool, _) if dice.chance(6) => self.part_of_jsonb(kind),
            (Jsonb, 6..9) => format!("({} || ({} - 'k'))", same(), same()),
            (Jsonb, 9..12) => format!("jsonb_set({}, '{{a,-1}}', to_jsonb({}))", same(), self.value(Integer)),
            (Jsonb, 12..) => format!("({} #- '{{a,0}}')", same()),
            (_, 0) => format!("coalesce({}, {})", leaf(kind), kind.literal(dice)),
            (_, 1) => format!("coalesce({}, {})", same(), same()),
            (_, 2) => format!("CASE WHEN {} THEN {} ELSE {} END", self.condition(), same(), same()),
            (_, 3) => format!("CASE WHEN {} THEN {} END", self.condition(), same()),
            (_, 4) => format!("nullif({}, {})", same(), same()),
            (_, 5) => format!("{}({}, {})", dice.pick(&["least", "greatest"]), same(), same()),
            (Integer | Money | Numeric | Float | Interval, 6 | 7) => {
                format!("({} {} {})", same(), dice.pick(&["+", "-"]), same())
            }
            (Integer, 8 | 9) => format!("({} {} {})", same(), dice.pick(&["%", "/", "+", "-"]), small()),
            (Integer, 10) => {
                let divisor = leaf(Integer);
                format!("CASE WHEN {divisor} <> 0 THEN {} / {divisor} ELSE 0 END", same())
            }
            (Integer, 11) => format!("(-{}::bigint)", same()),
            (Integer, 12) => format!("length({})", self.value(Text)),
            (Integer, _) => format!("extract({} FROM {})::int", dice.pick(&["day", "month", "dow"]), self.value(Date)),
            (Money, 8..11) => format!("({} * {})", same(), small()),
            (Money, _) => format!("round({}, 2)", self.value(Numeric)),
            (Numeric, 8..11) => format!("round({} * 1.0 / nullif({}, 0), 4)", same(), same()),
            (Numeric, _) => format!("({} * {})", same(), self.value(Money)),
            (Float, _) => format!("abs({})", same()),
            (Text, 12) if dice.chance(50) => {
                format!("CASE WHEN {} THEN 'a1' WHEN {} THEN 'b' END", self.condition(), self.condition())
            }
            (Text, 6 | 7) => format!("({} || {})", same(), same()),
            (Text, 8 | 9) => format!("{}({}, {})", dice.pick(&["left", "right"]), same(), small()),
            (Text, 10) if dice.chance(50) => format!("({})::varchar(2)", same()),
            (Text, 10) => format!("upper({})", same()),
            (Text, 11) => format!("concat({}, {})", same(), self.value(Integer)),
            (Text, _) => format!("{}::text", self.value(dice.pick(&[Integer, Char, Date, Money]))),
            (Date, 6..9) => format!("({} + {})", same(), small()),
            (Date, _) => format!("{}::date", self.value(Timestamp)),
            (Timestamp, 6..9) => format!("({} + {})", self.value(dice.pick(&[Timestamp, Date])), self.value(Interval)),
            (Timestamp, _) => format!("date_trunc('{}', {})", dice.pick(&["day", "week", "month"]), same()),
            (Bool, _) => format!("({})", self.condition()),
            (Char, 6..10) => format!("({})::char(7)", self.value(Text)),
            (Char | Interval | Uuid, _) => format!("CASE {} WHEN 1 THEN {} END", self.value(Integer), same()),
        }
    }

    fn part_of_jsonb(&self, kind: Kind) -> String {
        let jsonb = self.value(Jsonb);
        match (kind, self.dice.below(3)) {
            (Integer, 0) => format!("({jsonb} -> 'k')::bigint"),
            (Integer, 1) => format!("({jsonb}::json #>> '{{a,1}}')::bigint"),
            (Integer, _) => format!("jsonb_array_length({jsonb} -> 'a')"),
            (Text, 0) => format!("ROW({jsonb} ->> 's', {})::text", self.value(Date)),
            (Text, _) => format!("({jsonb} ->> 's')"),
            (_, 0) => format!("({jsonb} @> '{{\"a\": [{}]}}')", self.dice.below(5)),
            (_, 1) => format!("({jsonb} <@ {})", self.value(Jsonb)),
            // These are compared as records, in which NULL equals NULL.
            _ => {
                let record = |jsonb| format!("coalesce(ROW({jsonb}, {}::bigint))", self.value(Integer));
                format!("({} {} {})", record(jsonb), self.dice.pick(&COMPARISONS), record(self.value(Jsonb)))
            }
        }
    }

    /// Safe to put beside AND and OR.
    pub fn condition(&self) -> String {
        let dice = self.dice;
        dice.part(|| {
            let (kind, not) = (self.kind(), dice.pick(&["", "NOT "]));
            let literal = || if dice.chance(20) { self.kin(kind) } else { kind }.literal(dice);
            match dice.below(if self.depth > 0 { 26 } else { 20 }) {
                0 if dice.chance(50) => self.period_condition(),
                1 if dice.chance(15) => self.long_list(kind),
                0..2 => format!("{} IS NOT NULL", self.value(kind)),
                2 => format!("{} IS NULL", self.value(kind)),
                3..7 => format!("{} {} {}", self.value(kind), dice.pick(&COMPARISONS), literal()),
                7..10 => format!("{} {} {}", self.value(kind), dice.pick(&COMPARISONS), self.value(self.kin(kind))),
                10 => format!("{} {not}BETWEEN {} AND {}", self.value(kind), literal(), self.value(kind)),
                11 => format!("{} {not}IN ({})", self.value(kind), dice.several(6, literal).join(", ")),
                12 => format!("{} {not}LIKE '{}'", self.value(Text), dice.pick(&["a%", "%1", "%1%", "_2%", "a p%3"])),
                13..16 => format!("({} OR {})", self.condition(), self.condition()),
                16 => format!("({} AND {})", self.condition(), self.condition()),
                17 => format!("NOT ({})", self.condition()),
                18 => format!("({}) IS {not}{}", self.condition(), dice.pick(&["TRUE", "FALSE", "UNKNOWN"])),
                19 => {
                    let shared = self.without_subqueries().condition();
                    format!("({shared} AND {} OR {} AND {shared})", self.condition(), self.condition())
                }
                _ => self.subquery_condition(),
            }
        })
    }

    /// A kind that compares with this one.
    fn kin(&self, kind: Kind) -> Kind {
        self.column(|other| other.compares_with(kind)).map_or(kind, |column| column.kind)
    }

    /// Compares one of these columns with one of those: mostly an equality, of the kind that a hash join can use.
    pub fn link(&self, these: &[Column], those: &[Column]) -> Option<Link> {
        let dice = self.dice;
        let pairs = these.iter().flat_map(|a| those.iter().map(move |b| (a, b)));
        let (a, b) = dice.try_pick(pairs.filter(|(a, b)| a.kind.compares_with(b.kind)))?;
        let side = |column: &Column| match dice.chance(10) {
            true => self.without_subqueries().without_outer().with_columns(vec![column.clone()]).operand(column.kind),
            false => column.clone(),
        };
        let (a, b, operator) = (side(a), side(b), if dice.chance(25) { dice.pick(&COMPARISONS) } else { "=" });
        let is_equality = operator == "=";
        let share = if is_equality { a.commonest.min(b.commonest) } else { 1.0 };
        Some(Link { sql: format!("{} {operator} {}", a.sql, b.sql), is_equality, share })
    }

    fn subquery_scope(&self) -> Self {
        if self.dice.chance(70) { self.correlated() } else { self.correlated().without_outer() }
    }

    pub fn scalar_subquery(&self, kind: Kind) -> String {
        let inner = self.subquery_scope();
        match self.dice.below(12) {
            0..8 => format!("({})", inner.total(kind)),
            8..11 => {
                format!("(SELECT * FROM ({}) one ORDER BY 1{} LIMIT 1)", inner.query(&[kind]).sql, self.direction())
            }
            _ => {
                let (table, id) = (inner.stored_table(), self.without_subqueries().value(Integer));
                let value = inner.over(&table).value(kind);
                // Writes can repeat an id. Whether a second row is an error depends on how early a reader stops.
                let (from, key) = (&table.sql, &table.columns[0].sql);
                let unique = format!("SELECT {key} FROM {from} GROUP BY 1 HAVING count(*) = 1");
                format!("(SELECT {value} FROM {from} WHERE {key} = {id} AND {key} IN ({unique}))")
            }
        }
    }

    pub fn subquery_condition(&self) -> String {
        let (dice, kind) = (self.dice, self.kind());
        let not = dice.pick(&["", "NOT "]);
        let query = |kinds: &[Kind]| self.subquery_scope().query(kinds).sql;
        match dice.below(12) {
            0..4 => format!("{not}EXISTS ({})", query(&[Integer])),
            4..6 => format!("{} {not}IN ({})", self.value(kind), query(&[self.kin(kind)])),
            // PostgreSQL hashes this one, so it may be large.
            6 if self.repeats == 1.0 => {
                format!("{} {not}IN ({})", self.value(kind), self.nested().without_outer().query(&[kind]).sql)
            }
            6 | 7 => {
                let row = [self.operand(kind), self.operand(self.kind())];
                format!("({}) {not}IN ({})", list(&row), query(&[row[0].kind, row[1].kind]))
            }
            8 | 9 => {
                let (operator, quantifier) = (dice.pick(&COMPARISONS[..7]), dice.pick(&["ANY", "ALL"]));
                format!("{} {operator} {quantifier} ({})", self.value(kind), query(&[self.kin(kind)]))
            }
            _ => format!("{} {} {}", self.value(kind), dice.pick(&COMPARISONS), self.scalar_subquery(kind)),
        }
    }

    /// For the top of a WHERE clause, where PostgreSQL makes it a hash join too, so that both sides may be large.
    pub fn semi_join(&self) -> Option<String> {
        let table = self.stored_table();
        let is_quick = |link: &Link| link.is_equality && self.rows * table.rows * link.share < 50.0 * NESTED_LOOP_ROWS;
        let link = self.link(&self.columns, &table.columns).filter(is_quick)?;
        let inner = self.correlated().without_subqueries().over(&table);
        let (not, filter) =
            (self.dice.pick(&["", "NOT "]), self.dice.clause(60, || format!("AND {}", inner.condition())));
        Some(format!("{not}EXISTS (SELECT 1 FROM {} WHERE {}{filter})", table.sql, link.sql))
    }

    pub fn direction(&self) -> &'static str {
        self.dice.pick(&["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }
}

pub struct Link {
    pub sql: String,
    pub is_equality: bool,
    /// At most about this share of all pairs of rows pass.
    pub share: f64,
}
