//! Places UNION ALL, whose inputs must all run on the same sites and there yield each row once.

use std::rc::Rc;

use expr::Column;
use itertools::Itertools;
use model::Result;
use plan::logical::Logical;
use plan::physical::Operator;

use super::Planner;
use crate::estimate::{ColumnProfile, Origin, Profile, UNIQUE_SHARE};
use crate::locus::Sites;
use crate::path::{Choices, Path};

impl Planner<'_> {
    pub(super) fn union(&mut self, columns: Vec<Column>, inputs: Vec<(Logical, Vec<Column>)>) -> Result<Choices> {
        let (inputs, input_columns): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        let planned: Vec<Choices> = inputs.into_iter().map(|input| self.plan(input)).try_collect()?;
        Ok(self.unite(columns, planned, &input_columns))
    }

    /// The union of inputs that have been planned, each of whose `input_columns` become `columns`.
    pub(super) fn unite(&self, columns: Vec<Column>, planned: Vec<Choices>, input_columns: &[Vec<Column>]) -> Choices {
        let (profiles, paths): (Vec<_>, Vec<_>) = planned.into_iter().map(Choices::into_best).unzip();
        let profile = united(&columns, &profiles, input_columns);

        let rank = |sites: &Sites| match sites {
            Sites::Spread => 0,
            Sites::One(_) | Sites::Coordinator => 1,
            Sites::Replicated => 2,
            Sites::Anywhere => 3,
        };
        let sites = paths.iter().map(|path| path.locus.sites).min_by_key(rank).unwrap_or(Sites::Anywhere);
        let mut candidates = vec![self.united_at(sites, paths.clone(), &columns, input_columns, &profile)];
        // A few rows on one site are not worth distributing, if the other inputs are as few.
        if sites == Sites::Spread && paths.iter().any(|path| path.locus.sites.is_single()) {
            candidates.push(self.united_at(self.cluster.worker, paths, &columns, input_columns, &profile));
        }
        Choices::new(profile, candidates)
    }

    fn united_at(
        &self,
        sites: Sites,
        paths: Vec<Path>,
        columns: &[Column],
        input_columns: &[Vec<Column>],
        profile: &Profile,
    ) -> Path {
        let place = |path: Path| match (sites, path.locus.sites) {
            (Sites::Spread, Sites::Spread) => path,
            (Sites::Spread, Sites::Anywhere | Sites::Replicated) => self.one_copy(path),
            (Sites::Spread, _) => self.round_robin(path, profile.width()),
            _ => self.gather(path, sites, profile.width()),
        };
        let paths = paths.into_iter().map(place).map(Rc::new).collect_vec();
        debug_assert!(paths.iter().all(|path| path.locus.sites == sites), "a union's inputs all run on the same sites");
        let loci = paths
            .iter()
            .zip(input_columns)
            .map(|(path, own)| path.locus.renamed(columns.iter().zip(own).map(|(united, own)| (united.id, own.id))));
        let locus = loci.reduce(|all, next| all.shared_with(&next)).unwrap_or(sites.into());
        let path = Path::new(Operator::UnionAll { columns: columns.to_vec() }, paths, locus, profile.rows, 0.0);
        Path { input_columns: input_columns.to_vec(), ..path }
    }
}

/// The inputs are taken to have their values from one domain, as the same column of similar tables does. But a column
/// that is unique in each of several tables is taken to be unique in their union.
fn united(columns: &[Column], inputs: &[Profile], input_columns: &[Vec<Column>]) -> Profile {
    let mut profile = Profile::unknown(&[], inputs.iter().map(|input| input.rows).sum());
    for (index, column) in columns.iter().enumerate() {
        let parts = inputs.iter().zip(input_columns).map(|(input, own)| (input.of(&own[index].into()), input.rows));
        let parts = parts.collect_vec();
        let Some((largest, _)) = parts.iter().max_by(|a, b| a.1.total_cmp(&b.1)) else { continue };
        let domains = parts.iter().map(|(part, _)| part.domain);
        let is_key = |part: &ColumnProfile| part.is_scanned && part.domain >= UNIQUE_SHARE * part.origin.stored_rows;
        let are_of_other_tables = parts.iter().map(|(part, _)| part.origin.stored_rows.to_bits()).all_unique();
        let domain = match are_of_other_tables && parts.iter().all(|(part, _)| is_key(part)) {
            true => domains.sum(),
            false => domains.fold(parts.len() as f64, f64::max),
        };
        let ranges: Option<Vec<(f64, f64)>> = parts.iter().map(|(part, _)| part.range).collect();
        let united = ColumnProfile {
            distinct: parts.iter().map(|(part, _)| part.distinct).sum::<f64>().min(domain),
            domain,
            null_fraction: parts.iter().map(|(part, rows)| part.null_fraction * rows).sum::<f64>() / profile.rows,
            range: ranges.and_then(|ranges| ranges.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))),
            frequent: if largest.distinct > 1.0 { largest.frequent.clone() } else { Rc::new([]) },
            origin: Origin::new(columns[0].id, profile.rows),
            ..largest.clone()
        };
        profile.columns.insert(column.id, united);
    }
    profile
}
