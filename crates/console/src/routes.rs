//! What each request is answered with, and which are turned away first.
//!
//! A browser will carry requests here from any site that its user visits. Three rules make those harmless:
//!
//! - The API wants a header of its own. Another site can add one only with a consent (CORS) that is never given.
//! - Where no password is needed, the request must be addressed to this machine, and not to some name that another
//!   site has pointed at it.
//! - The page may load and run only what is served here, and may not be framed. It never makes HTML of a string.

use std::net::IpAddr;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{Method, StatusCode};
use trust::LocalPeer;

use crate::database::{Login, Session};
use crate::statements::AuditPage;
use crate::{Console, api, metrics, statements};

const API_HEADER: &str = "x-ledgerline-console";
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    form-action 'none'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
const TEXT: &str = "text/plain; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The page holds no figures, so anyone may have it.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/audit.js", SCRIPT, include_str!("../page/audit.js")),
    ("/columns.js", SCRIPT, include_str!("../page/columns.js")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../page/console.css")),
    ("/console.js", SCRIPT, include_str!("../page/console.js")),
    ("/disks.js", SCRIPT, include_str!("../page/disks.js")),
    ("/elements.js", SCRIPT, include_str!("../page/elements.js")),
    ("/map.js", SCRIPT, include_str!("../page/map.js")),
    ("/queries.js", SCRIPT, include_str!("../page/queries.js")),
    ("/records.js", SCRIPT, include_str!("../page/records.js")),
    ("/upkeep.js", SCRIPT, include_str!("../page/upkeep.js")),
    ("/stages.js", SCRIPT, include_str!("../page/stages.js")),
];

type Response = hyper::Response<Full<Bytes>>;

pub(crate) struct Refusal(pub StatusCode, pub String);

impl Console {
    pub(crate) async fn answer(&self, request: &Parts, peer: Option<LocalPeer>) -> Response {
        let mut response = self.route(request, peer).await.unwrap_or_else(|Refusal(status, reason)| {
            let mut response = content(TEXT, reason + "\n");
            *response.status_mut() = status;
            response
        });
        // The page has a form of its own, and a challenge would bring up the browser's.
        let is_challenge = response.status() == StatusCode::UNAUTHORIZED && !request.headers.contains_key(API_HEADER);
        let challenge = is_challenge.then_some((header::WWW_AUTHENTICATE, "Basic realm=\"Ledgerline\""));
        let always = [
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-store"),
        ];
        for (name, value) in always.into_iter().chain(challenge) {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        }
        response
    }

    async fn route(&self, request: &Parts, peer: Option<LocalPeer>) -> Result<Response, Refusal> {
        let config = self.directory.current();
        if !config.requires_authentication() && !is_addressed_to_loopback(request) {
            return Err(Refusal(StatusCode::FORBIDDEN, "this console answers only at a loopback address".to_owned()));
        }
        let path = request.uri.path();
        if let Some((_, kind, text)) = FILES.iter().find(|file| file.0 == path && request.method == Method::GET) {
            return Ok(content(kind, *text));
        }
        if path.starts_with("/api/") && !request.headers.contains_key(API_HEADER) {
            return Err(Refusal(StatusCode::FORBIDDEN, format!("the API needs the header {API_HEADER}")));
        }
        let action =
            Action::of(request).ok_or_else(|| Refusal(StatusCode::NOT_FOUND, "there is no such page".to_owned()))?;
        let login = Login::of(&request.headers, peer)?;
        let settings = if let Action::Audit(page) = &action { page.settings() } else { String::new() };
        let log_in = self.database.open(&login, &settings);
        let session = match action {
            Action::Overview => self.health.unless_leaderless(log_in).await?,
            _ => log_in.await?,
        };
        let response = self.perform(action, &session).await;
        session.close().await;
        response
    }

    async fn perform(&self, action: Action, session: &Session) -> Result<Response, Refusal> {
        let json = match action {
            Action::Metrics => return Ok(content(metrics::CONTENT_TYPE, metrics::scrape(session).await?)),
            Action::Overview => api::overview(session, &self.directory.current(), &self.health).await?,
            Action::Query(id) => api::query(session, id).await?,
            Action::Records(sql) => api::select(session, &sql).await?,
            Action::Audit(_) => api::select(session, &statements::audit()).await?,
            Action::CancelQuery(id) => api::cancel_query(session, id).await?,
            Action::CancelStatement { pid, statement } => api::cancel_statement(session, pid, statement).await?,
        };
        Ok(content("application/json", json.to_string()))
    }
}

/// A request that needs a login.
enum Action {
    Metrics,
    Overview,
    Query(u64),
    Records(String),
    Audit(AuditPage),
    CancelQuery(u64),
    CancelStatement { pid: u32, statement: u64 },
}

impl Action {
    fn of(request: &Parts) -> Option<Action> {
        Some(match (&request.method, &request.uri.path().split('/').collect::<Vec<_>>()[..]) {
            (&Method::GET, ["", "metrics"]) => Action::Metrics,
            (&Method::GET, ["", "api", "overview"]) => Action::Overview,
            (&Method::GET, ["", "api", "queries", id]) => Action::Query(id.parse().ok()?),
            (&Method::GET, ["", "api", "records", "audit", page @ ..]) => Action::Audit(AuditPage::at(page)?),
            (&Method::GET, ["", "api", "records", page]) => Action::Records(statements::records(page)?),
            (&Method::POST, ["", "api", "queries", id, "cancel"]) => Action::CancelQuery(id.parse().ok()?),
            (&Method::POST, ["", "api", "sessions", pid, statement, "cancel"]) => {
                Action::CancelStatement { pid: pid.parse().ok()?, statement: statement.parse().ok()? }
            }
            _ => return None,
        })
    }
}

fn content(kind: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(kind));
    response
}

fn is_addressed_to_loopback(request: &Parts) -> bool {
    let authority = request.headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}
