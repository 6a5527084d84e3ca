//! Asks a REST catalog for a table's metadata.
//!
//! A statement names a catalog, as in `iceberg://lake/sales/invoice`. Its address and secrets come from the process's
//! `ICEBERG_CATALOG_LAKE_` variables, so no statement can reach another server, and none holds a secret.

use std::collections::HashMap;
use std::time::Duration;

use memory::Account;
use model::{Result, SqlError, SqlState};
use reqwest::header::CONTENT_TYPE;
use reqwest::{RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use url::Url;

use super::metadata::Metadata;

const TIMEOUT: Duration = Duration::from_secs(30);
/// The pauses before a request is sent again to a server that says that it is busy.
const PAUSES_MS: [u64; 5] = [100, 200, 400, 800, 1600];
/// Stands between the levels of a namespace.
const SEPARATOR: &str = "\x1f";

#[derive(Deserialize)]
struct Token {
    access_token: String,
}

/// Servers write an empty map as null, or leave it out.
type Properties = Option<HashMap<String, Option<String>>>;

fn pairs(properties: Properties) -> impl Iterator<Item = (String, String)> {
    properties.into_iter().flatten().filter_map(|(name, value)| Some((name, value?)))
}

#[derive(Deserialize)]
struct Configuration {
    defaults: Properties,
    overrides: Properties,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct LoadedTable {
    metadata: Metadata,
    metadata_location: Option<String>,
    config: Properties,
    read_restrictions: Option<HashMap<String, IgnoredAny>>,
}

struct Catalog<'a> {
    name: &'a str,
    memory: &'a Account,
}

/// `names` are those of the catalog, of the namespace's levels, and of the table. Also returns where the metadata is kept.
pub(super) async fn load_table(names: &[&str], memory: &Account) -> Result<(Metadata, Option<String>)> {
    let [name, namespace @ .., table] = names else { return Err(SqlError::internal("a location names no table")) };
    let catalog = Catalog { name, memory };
    let base = catalog.setting("URI").ok_or_else(|| {
        SqlError::new(SqlState::UNDEFINED_OBJECT, format!("Iceberg catalog \"{name}\" is not configured"))
            .hint(format!("Set {} in the environment of each coordinator's host.", catalog.variable("URI")))
    })?;
    let client = memory::charge_to_process(buckets::web_client).map_err(|error| catalog.failure(error))?;
    let token = match catalog.setting("CREDENTIAL") {
        Some(credential) => {
            let server = catalog.setting("OAUTH2_SERVER_URI");
            let server =
                server.map_or_else(|| catalog.url(&base, &["v1", "oauth", "tokens"]), |it| catalog.url(&it, &[]))?;
            Some(catalog.log_in(client.post(server), &credential).await?)
        }
        None => catalog.setting("TOKEN"),
    };
    let get = |url| token.iter().fold(client.get(url), RequestBuilder::bearer_auth);

    let mut url = catalog.url(&base, &["v1", "config"])?;
    catalog.setting("WAREHOUSE").inspect(|warehouse| _ = url.query_pairs_mut().append_pair("warehouse", warehouse));
    let Configuration { defaults, overrides } = catalog.ask(get(url), "configuration").await?;
    let overrides: HashMap<_, _> = pairs(overrides).collect();
    let base = overrides.get("uri").cloned().unwrap_or(base);
    let mut defaults: HashMap<_, _> = pairs(defaults).chain(overrides).collect();
    // The prefix is a piece of a URL already.
    let prefixed = format!("{}/v1/{}", base.trim_end_matches('/'), defaults.get("prefix").map_or("", String::as_str));
    let mut url = catalog.url(&prefixed, &["namespaces", &namespace.join(SEPARATOR), "tables", table])?;
    url.set_query(Some("snapshots=refs"));
    let loaded: LoadedTable = catalog.ask(get(url), &format!("table \"{}\"", names[1..].join("."))).await?;
    defaults.extend(pairs(loaded.config));
    let is_planned_by_server = defaults.get("scan-planning-mode").is_some_and(|mode| mode == "server");
    if is_planned_by_server || loaded.read_restrictions.is_some_and(|restrictions| !restrictions.is_empty()) {
        return Err(SqlError::unsupported("an Iceberg table whose catalog restricts or plans its scans"));
    }
    Ok((loaded.metadata, loaded.metadata_location))
}

impl Catalog<'_> {
    fn variable(&self, setting: &str) -> String {
        format!("ICEBERG_CATALOG_{}_{setting}", self.name.to_ascii_uppercase())
    }

    fn setting(&self, setting: &str) -> Option<String> {
        std::env::var(self.variable(setting)).ok()
    }

    fn failure(&self, cause: impl std::fmt::Display) -> SqlError {
        SqlError::new(SqlState::IO_ERROR, format!("could not ask Iceberg catalog \"{}\"", self.name))
            .detail(cause.to_string())
    }

    fn url(&self, base: &str, steps: &[&str]) -> Result<Url> {
        let mut url = Url::parse(base).map_err(|error| self.failure(error))?;
        if !steps.is_empty() {
            // Servers decode a name as a form's field, so a plus must be escaped too.
            let escaped = |step: &&str| {
                url::form_urlencoded::byte_serialize(step.as_bytes()).collect::<String>().replace('+', "%20")
            };
            let path =
                format!("{}/{}", url.path().trim_end_matches('/'), itertools::join(steps.iter().map(escaped), "/"));
            url.set_path(&path);
        }
        Ok(url)
    }

    async fn log_in(&self, request: RequestBuilder, credential: &str) -> Result<String> {
        let (id, secret) = credential.split_once(':').unwrap_or(("", credential));
        let scope = self.setting("SCOPE").unwrap_or_else(|| "catalog".to_owned());
        let fields =
            [("grant_type", "client_credentials"), ("client_id", id), ("client_secret", secret), ("scope", &scope)];
        let form = url::form_urlencoded::Serializer::new(String::new()).extend_pairs(fields).finish();
        let request = request.header(CONTENT_TYPE, "application/x-www-form-urlencoded").body(form);
        Ok(self.ask::<Token>(request, "token").await?.access_token)
    }

    /// No error quotes the address or the reply, which may hold secrets.
    async fn ask<T: DeserializeOwned>(&self, request: RequestBuilder, what: &str) -> Result<T> {
        let failed = |error: reqwest::Error| {
            let error = error.without_url();
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
            self.failure(itertools::join(causes, ": "))
        };
        let request = request.timeout(TIMEOUT);
        let mut pauses = PAUSES_MS.into_iter();
        let mut reply = loop {
            let attempt = request.try_clone().ok_or_else(|| self.failure("Its request is not valid."))?;
            let reply = attempt.send().await.map_err(failed)?;
            match pauses.next().filter(|_| matches!(reply.status().as_u16(), 429 | 502..=504)) {
                Some(pause) => tokio::time::sleep(Duration::from_millis(pause)).await,
                None => break reply,
            }
        };
        let name = self.name;
        match reply.status() {
            StatusCode::OK => {}
            StatusCode::NOT_FOUND => {
                return Err(SqlError::new(
                    SqlState::UNDEFINED_FILE,
                    format!("Iceberg catalog \"{name}\" has no {what}"),
                ));
            }
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => {
                return Err(SqlError::denied(format!("Iceberg catalog \"{name}\" denied access to its {what}")));
            }
            status => return Err(self.failure(format!("It answered {status} for its {what}."))),
        }
        let mut body = Vec::new();
        let mut held = self.memory.reservation();
        while let Some(piece) = reply.chunk().await.map_err(failed)? {
            held.require(2 * (body.len() + piece.len()))?;
            body.extend_from_slice(&piece);
        }
        let invalid =
            |error: serde_json::Error| self.failure(format!("Its {what} is not valid at line {}.", error.line()));
        self.memory.guarded(|| serde_json::from_slice(&body).map_err(invalid))
    }
}
