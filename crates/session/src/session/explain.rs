//! EXPLAIN, with or without running the statement.

use std::time::{Duration, Instant};

use dispatch::{Delivery, Field, Fields, ReadView, Rows};
use model::{Result, Rule, RuleSet, SqlError, Type};
use plan::logical::{Logical, Query};
use planner::{ExplainOptions, NodeActuals, Planned};
use serde_json::json;
use sql::{ExplainStyle, Statement, Write};

use super::Session;
use crate::outcome::{Outcome, Tag};

type Actuals = std::collections::HashMap<plan::physical::NodeId, NodeActuals>;

pub(super) fn fields(style: ExplainStyle) -> Fields {
    let ty = if style.is_json { Type::Json } else { Type::Text };
    [Field {
        name: "QUERY PLAN".to_owned(),
        ty,
        origin: None,
        row_type: None,
        modifier: None,
        collation: sql::Collation::Default,
    }]
    .into()
}

impl Session {
    pub(super) async fn explain(
        &mut self,
        statement: Statement,
        analyze: bool,
        style: ExplainStyle,
        view: ReadView,
    ) -> Result<Outcome> {
        // These rules make a filter of a column's commonest values, which a view may hide, or which may have been deleted.
        let mut disabled = self.settings.disabled_rules();
        if let Some(query) = statement.query()
            && !self.may_see_common_keys(query, &view).await
        {
            disabled.insert(Rule::CommonKeyWindowSplit);
            disabled.insert(Rule::CommonKeyGroupSplit);
        }
        let setting = ("ledgerline.disabled_rules".to_owned(), disabled.to_string());
        let overridden = self.settings_to_change().override_with(&[setting], None);
        let outcome = self.plan_or_run(statement, analyze, style, view).await;
        self.settings.restore(overridden);
        outcome
    }

    async fn may_see_common_keys(&self, query: &Query, view: &ReadView) -> bool {
        let mut tables = Vec::new();
        let mut may_split = false;
        query.root.visit(&mut |node| match node {
            Logical::Scan(scan) => tables.push(scan.table.clone()),
            Logical::Window { .. } => may_split = true,
            Logical::Aggregate { aggregates, .. } => {
                use expr::AggregateFunction::{Mode, PercentileCont, PercentileDisc};
                may_split |=
                    aggregates.iter().any(|(_, it)| matches!(it.function, Mode | PercentileCont | PercentileDisc));
            }
            _ => {}
        });
        let role = self.current_role();
        if view.catalog.roles().is_superuser(role) {
            return true;
        }
        if !may_split {
            return false;
        }
        let statistics = &self.warehouse.dispatcher.statistics;
        for table in tables {
            if !view.may_read(role, table.id) || !statistics.are_of_live_rows(&table, view).await {
                return false;
            }
        }
        true
    }

    async fn plan_or_run(
        &mut self,
        statement: Statement,
        analyze: bool,
        style: ExplainStyle,
        view: ReadView,
    ) -> Result<Outcome> {
        let started = Instant::now();
        let mut reusable = None;
        let finished = match statement {
            Statement::Query(query) | Statement::Write(Write { query, .. }) if !analyze => {
                let dispatch = self.dispatch(query, view);
                let (planned, _memory) = dispatch.plan(dispatch.options).await?;
                return Ok(explanation(&planned, planned.fired, None, None, style));
            }
            Statement::Query(query) => {
                let dispatch = self.dispatch(query, view);
                reusable = dispatch.reusable();
                self.run_query(dispatch, &Delivery::Discard).await?
            }
            Statement::Write(write) => self.write(write, view).await?.1,
            _ => return Err(SqlError::unsupported("EXPLAIN of this kind of statement")),
        };
        let elapsed = started.elapsed();
        // Which rules the operators used depends on the rows that they saw.
        let reports = finished.reports.iter().filter(|_| !finished.planned.columns.has_hidden_rows);
        let fired = reports.fold(finished.planned.fired, |all, (_, report)| all.union(report.fired));
        Ok(explanation(&finished.planned, fired, Some((&finished.actuals(), elapsed)), reusable, style))
    }
}

fn explanation(
    planned: &Planned,
    fired: RuleSet,
    run: Option<(&Actuals, Duration)>,
    reusable: Option<String>,
    style: ExplainStyle,
) -> Outcome {
    let (actuals, milliseconds) = run.map(|(actuals, elapsed)| (actuals, elapsed.as_micros() as f64 / 1e3)).unzip();
    let shown = ExplainOptions { costs: style.costs, expressions: style.expressions };
    let lines = if style.is_json {
        let mut query = json!({ "Plan": planner::explain_as_json(planned, shown, actuals) });
        if style.rules {
            query["Rules"] = json!(fired.to_string());
        }
        if let Some(reusable) = reusable {
            query["Reusable"] = json!(reusable);
        }
        if let Some(milliseconds) = milliseconds {
            query["Execution Time"] = json!(milliseconds);
        }
        vec![format!("{:#}", json!([query]))]
    } else {
        let mut lines = planner::explain(planned, shown, actuals);
        lines.extend(style.rules.then(|| format!("Rules: {fired}")));
        lines.extend(reusable.map(|reusable| format!("Reusable: {reusable}")));
        lines.extend(milliseconds.map(|milliseconds| format!("Execution Time: {milliseconds:.3} ms")));
        lines
    };
    let rows = lines.into_iter().map(|line| vec![line]).collect();
    Outcome::Rows(Rows::of_text(fields(style), rows), Tag::Plain("EXPLAIN"))
}
