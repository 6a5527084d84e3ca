//! Chains of joins, filters and projections, which pass views to each other, against loops over rows.

use std::collections::HashMap;

use expr::{Column, CompareOp, Expr};
use model::{Numeric, SegmentId, Type, Value};
use plan::physical::{Gang, Join, JoinKey, JoinKind, Node, Operator, Routing};
use rand::prelude::*;

use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, ROOMY, reencoded};

/// A key, a number, text with few values, text with many, and a numeric.
const TYPES: [Type; 5] = [Type::Int8, Type::Int8, Type::Text, Type::Text, Type::Numeric];
/// Every integer is below this.
const KEYS: i128 = 150;

/// A plan, and the rows that it should give.
struct Chain {
    plan: Node,
    rows: Vec<Row>,
}

impl Chain {
    fn table(keys: impl Iterator<Item = i128>, random: &mut StdRng) -> Self {
        let row = |key: i128| {
            let number = random.random_range(0..KEYS);
            let few = Value::Text(format!("kind {}", number % 3));
            let many = Value::Text(format!("name {}", random.random::<u32>()));
            let values = [int(key), int(number), few, many, Value::Numeric(Numeric::new(number, 1))];
            values.map(|value| if random.random_ratio(1, 20) { Value::Null } else { value }).to_vec()
        };
        let rows: Vec<Row> = keys.map(row).collect();
        Self { plan: values(&TYPES.map(column), &rows), rows }
    }

    fn some_integer(&self, random: &mut StdRng) -> usize {
        (0..self.plan.columns.len()).filter(|&at| self.plan.columns[at].ty == Type::Int8).choose(random).unwrap()
    }

    fn filter(mut self, random: &mut StdRng) -> Self {
        let at = self.some_integer(random);
        let limit = random.random_range(KEYS / 2..KEYS);
        let predicate = less(self.plan.columns[at], Expr::bigint(limit as i64));
        self.rows.retain(|row| is_less(&row[at], &int(limit)));
        Self { plan: over(self.plan, Operator::Filter(predicate)), rows: self.rows }
    }

    fn compute(mut self, random: &mut StdRng) -> Self {
        let at = self.some_integer(random);
        let remainder = call("%", self.plan.columns[at], 100);
        for row in &mut self.rows {
            row.push(row[at].as_int().map_or(Value::Null, |number| int(number % 100)));
        }
        Self { plan: compute(self.plan, remainder), rows: self.rows }
    }

    /// The build side lacks some keys, and may have others twice. The residual compares a number of each side.
    fn join(self, random: &mut StdRng) -> Self {
        use JoinKind::*;
        let kind = [Inner, Inner, Left, Left, Right, Full, LeftSemi, LeftAnti].choose(random).unwrap().clone();
        let repeats = if random.random_ratio(1, 4) { KEYS / 3 } else { 0 };
        let build = Self::table((0..KEYS).chain(0..repeats).filter(|key| key % 7 != 0), random);
        let key = self.some_integer(random);
        let compared = random.random_ratio(1, 4).then(|| self.some_integer(random));

        let mut by_key: HashMap<i128, Vec<usize>> = HashMap::new();
        for (number, row) in build.rows.iter().enumerate() {
            row[0].as_int().into_iter().for_each(|key| by_key.entry(key).or_default().push(number));
        }
        let mut rows = Vec::new();
        let mut is_matched = vec![false; build.rows.len()];
        for row in &self.rows {
            let mut matches = row[key].as_int().and_then(|key| by_key.get(&key)).cloned().unwrap_or_default();
            matches.retain(|&other| compared.is_none_or(|at| is_less(&row[at], &build.rows[other][1])));
            matches.iter().for_each(|&other| is_matched[other] = true);
            match (&kind, matches.is_empty()) {
                (LeftSemi, false) | (LeftAnti, true) => rows.push(row.clone()),
                (LeftSemi | LeftAnti, _) => {}
                (Left | Full, true) => rows.push([row.clone(), vec![Value::Null; TYPES.len()]].concat()),
                _ => rows.extend(matches.iter().map(|&other| [&row[..], &build.rows[other]].concat())),
            }
        }
        if matches!(kind, Right | Full) {
            let unmatched = build.rows.iter().zip(is_matched).filter(|(_, is_matched)| !is_matched);
            rows.extend(unmatched.map(|(row, _)| [vec![Value::Null; self.plan.columns.len()], row.clone()].concat()));
        }

        let mut columns = self.plan.columns.clone();
        if !matches!(kind, LeftSemi | LeftAnti) {
            columns.extend(&build.plan.columns);
        }
        let key = JoinKey { probe: columns[key].into(), build: build.plan.columns[0].into(), nulls_equal: false };
        let residual = compared.map(|at| less(columns[at], build.plan.columns[1].into()));
        let join = Operator::Join(Join::new(kind, vec![key], residual));
        Self { plan: node(join, vec![self.plan, build.plan], columns), rows }
    }
}

fn less(column: Column, limit: Expr) -> Expr {
    Expr::Compare(CompareOp::Lt, Box::new(column.into()), Box::new(limit))
}

fn is_less(a: &Value, b: &Value) -> bool {
    a.as_int().zip(b.as_int()).is_some_and(|(a, b)| a < b)
}

fn sorted(rows: &[Row]) -> Vec<String> {
    let mut rows: Vec<_> = rows.iter().map(|row| format!("{row:?}")).collect();
    rows.sort_unstable();
    rows
}

#[tokio::test(flavor = "multi_thread")]
async fn any_chain_gives_the_same_rows_in_memory_spilled_and_with_every_form_forced() {
    let cluster = Cluster::start().await;
    for seed in 1..=60 {
        let random = &mut StdRng::seed_from_u64(seed);
        // The larger is more than one batch, and leaves views that are too large to be coalesced.
        let count = if seed % 4 == 0 { 5000 } else { 400 };
        let mut chain = Chain::table((0..count).map(|number| number % KEYS), random);
        for _ in 0..5 {
            chain = [Chain::join, Chain::join, Chain::filter, Chain::compute].choose(random).unwrap()(chain, random);
        }
        let expected = sorted(&chain.rows);
        let root = motion(chain.plan, Gang::One(SegmentId(1)), Routing::Gather { merge: Vec::new() });
        for tuning in [ROOMY, CRAMPED, reencoded(seed)] {
            let rows = cluster.rows(root.clone(), tuning).await;
            assert!(sorted(&rows) == expected, "seed {seed}, {tuning:?}: {} rows for {}", rows.len(), expected.len());
        }
    }
}
