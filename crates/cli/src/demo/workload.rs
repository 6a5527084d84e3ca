//! The Kestrel workload of `bench/`, built into the program so that the demo needs nothing else.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rng};

macro_rules! kestrel {
    ($($part:literal),+) => { include_str!(concat!("../../../../bench/workloads/kestrel/", $($part),+, ".sql")) };
}

macro_rules! queries {
    ($($name:literal)+) => { [$(($name, kestrel!("queries/", $name))),+] };
}

const QUERIES: [(&str, &str); 16] = queries!(
    "carrier_scorecard" "contract_accrual" "customer_reach" "dozen_joins" "dwell_time" "history_by_industry"
    "on_time_by_route" "rebate_threshold" "receivables_aging" "revenue_rollup" "shipper_fortnight"
    "shipper_statement" "slow_facilities" "top_shipper_trend" "track_shipment" "unbilled_deliveries"
);

pub struct Question {
    pub name: &'static str,
    pub class: &'static str,
    pub sql: String,
}

/// The statements that make and fill the tables.
pub fn load_script(rows: u64) -> Vec<String> {
    let script = without_comments(&[kestrel!("schema"), kestrel!("data")].concat());
    let script = script.replace("${rows}", &rows.to_string()).replace("${seed}", "1");
    script.split(';').map(|statement| statement.trim().to_owned()).filter(|statement| !statement.is_empty()).collect()
}

/// Each query as often as its weight says, with fresh parameters, shuffled.
pub fn deck(rows: u64) -> Vec<Question> {
    let mut deck = Vec::new();
    for (name, text) in QUERIES {
        let header = |wanted| headers(text).find(|(key, _)| *key == wanted).map_or("", |(_, value)| value);
        for _ in 0..header("weight").parse().unwrap_or(1) {
            let parameters = headers(text).filter_map(|(key, choices)| Some((key.strip_prefix('$')?, pick(choices))));
            let body = without_comments(text).replace("${rows}", &rows.to_string());
            let sql = parameters.fold(body, |sql, (key, value)| sql.replace(&format!("${{{key}}}"), &value));
            deck.push(Question { name, class: header("class"), sql });
        }
    }
    deck.shuffle(&mut rng());
    deck
}

fn headers(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.lines().filter_map(|line| line.strip_prefix("-- ")?.split_once(": "))
}

/// `choices` is a range such as `1..60`, or a list such as `'air' | 'sea'`.
fn pick(choices: &str) -> String {
    match choices.split_once("..").and_then(|(low, high)| Some(low.parse::<i64>().ok()?..=high.parse().ok()?)) {
        Some(range) => rng().random_range(range).to_string(),
        None => choices.split(" | ").collect::<Vec<_>>().choose(&mut rng()).unwrap_or(&choices).to_string(),
    }
}

fn without_comments(sql: &str) -> String {
    sql.lines().filter(|line| !line.trim_start().starts_with("--")).collect::<Vec<_>>().join("\n")
}
