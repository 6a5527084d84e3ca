//! Checks when each rule must and must not fire, by the cases in `rules.sql`.
//!
//! A case is a query after `-- fires: NAME` or `-- does not fire: NAME`. It must give PostgreSQL's answer, both with
//! the rule and without. Any other statement sets things up, and SET does so for the next case only.

use model::{Rule, RuleSet};
use testbed::{Cluster, Postgres, Reply, Wire, difference};

use crate::LEDGERLINE;
use crate::scripts::without_distribution;

struct Step {
    sql: String,
    /// The rule that a case is about, and whether it must fire.
    claim: Option<(Rule, bool)>,
}

fn steps() -> Vec<Step> {
    let claim = |line: &str| {
        let (label, name) = line.strip_prefix("-- ")?.split_once(": ")?;
        let fires = ["does not fire", "fires"].iter().position(|known| *known == label)? == 1;
        Some((name.parse().unwrap_or_else(|_| panic!("there is no rule named {name}")), fires))
    };
    let step = |text: &str| {
        let code: Vec<_> = text.lines().filter(|line| !line.starts_with("--")).collect();
        Step { sql: code.join("\n").trim().to_owned(), claim: text.lines().find_map(claim) }
    };
    include_str!("rules.sql").split_terminator(";\n").map(step).collect()
}

#[test]
fn every_rule_has_a_case_in_which_it_fires_and_one_in_which_it_does_not() {
    let claims: Vec<_> = steps().into_iter().filter_map(|step| step.claim).collect();
    let is_covered = |rule: &Rule| claims.contains(&(*rule, true)) && claims.contains(&(*rule, false));
    let uncovered: RuleSet = Rule::ALL.iter().copied().filter(|rule| !is_covered(rule)).collect();
    assert_eq!(uncovered, RuleSet::default(), "add cases to rules.sql");
}

#[test]
fn the_documentation_lists_every_rule() {
    let rows = include_str!("../../../../docs/rules.md").lines().filter(|line| line.starts_with("| `"));
    let expected: Vec<_> = Rule::ALL.iter().map(|rule| format!("| `{rule}` | {} |", rule.description())).collect();
    let rows: Vec<_> = rows.collect();
    for (position, row) in expected.iter().enumerate() {
        assert_eq!(rows.get(position), Some(&row.as_str()), "docs/rules.md needs this row");
    }
    assert_eq!(rows.len(), expected.len(), "docs/rules.md lists a rule that is gone");
}

#[tokio::test]
async fn each_rule_fires_when_it_should_and_changes_no_answer() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 4, 1), Postgres::start());
    let mut ours = Wire::connect(cluster.port(), "-c statement_timeout=120s").await;
    let mut reference = Wire::connect(postgres.port(), "").await;
    let mut settings = String::new();
    let mut failures = Vec::new();
    for Step { sql, claim } in steps() {
        if sql.starts_with("SET ") {
            settings += &format!("{sql};");
            continue;
        }
        let expected = reference.query(&without_distribution(&sql)).await;
        assert!(!expected.iter().any(|reply| matches!(reply, Reply::Error { .. })), "{sql}: {expected:?}");
        let Some((rule, fires)) = claim else {
            assert_eq!(difference(&sql, &expected, &ours.query(&sql).await), None, "{sql}");
            continue;
        };
        for (disabled, must_fire) in [(String::new(), fires), (rule.to_string(), false)] {
            ours.query(&format!("{settings} SET ledgerline.disabled_rules = '{disabled}'")).await;
            let mut problem = difference(&sql, &expected, &ours.query(&sql).await);
            // A statement that is slow enough is planned again. That must not change its answer, but the second plan
            // need not use the rule. So the claim is about the first, whose answer is checked too.
            if problem.is_none() && rule != Rule::Replanning {
                ours.query(&format!("SET ledgerline.disabled_rules = '{}, {disabled}'", Rule::Replanning)).await;
                problem = difference(&sql, &expected, &ours.query(&sql).await);
            }
            if problem.is_none() {
                let fired = ours.rules_fired_by(&sql).await.expect("the query has just run");
                problem = (fired.contains(rule) != must_fire).then(|| format!("These fired: {fired}"));
            }
            let claim = format!("{rule} must{} fire, with '{disabled}' disabled", if must_fire { "" } else { " not" });
            failures.extend(problem.map(|problem| format!("{claim}: {sql}\n{problem}")));
            ours.query("RESET ALL").await;
        }
        settings.clear();
    }
    assert!(failures.is_empty(), "{} cases failed:\n\n{}", failures.len(), failures.join("\n\n"));

    let refusal = ours.query("SET ledgerline.disabled_rules = 'band_join, no_such_rule'").await;
    assert!(matches!(&refusal[0], Reply::Error { code, .. } if code == "22023"), "{refusal:?}");
    cluster.assert_nothing_panicked();
}
