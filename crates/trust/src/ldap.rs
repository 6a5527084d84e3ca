//! Asks a directory whether a password is a user's, by binding to it as that user.
//!
//! The user's distinguished name is either spelled from a template (*simple bind*) or looked up first (*search+bind*).
//!
//! Invariant: only a bind that succeeds with a password that is not empty says yes. A server takes an empty one for an
//! anonymous bind, and lets that succeed.

use std::sync::Arc;
use std::time::Duration;

use ldap3::{LdapConnAsync, LdapConnSettings, Scope, SearchEntry, SearchOptions, SearchResult};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::tls::{Fallible, provider};

/// After this long, the next server is asked.
const SERVER_TIMEOUT: Duration = Duration::from_secs(4);
/// What stands for the role's name in a template. It is PostgreSQL's spelling.
const USER: &str = "$username";
/// The results of a bind that refuse this user (RFC 4511), and are no fault of the server's: a constraint such as a
/// lockout, no such object, a bad name, inappropriate authentication, invalid credentials, no access, and unwillingness.
const REFUSALS: [u32; 7] = [19, 32, 34, 48, 49, 50, 53];
/// The name and the password of a bind that is made only to take as long, and to fail as often, as a real one.
const DECOY: &str = "ledgerline-no-such-user";
const SIZE_LIMIT_EXCEEDED: u32 = 4;
/// Asks a search for no attributes.
const NO_ATTRIBUTES: [&str; 1] = ["1.1"];

/// The table `[ldap]` of a cluster's secrets.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LdapSettings {
    role: String,
    urls: Vec<String>,
    /// For `ldap://`. It is on unless it is turned off.
    starttls: Option<bool>,
    /// In PEM. Without it, the system's authorities are trusted.
    ca_certificate: Option<String>,
    user_dn: Option<String>,
    search: Option<Search>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Search {
    base_dn: String,
    filter: String,
    /// Without these, the search is anonymous.
    bind_dn: Option<String>,
    bind_password: Option<String>,
}

pub struct Ldap {
    settings: LdapSettings,
    urls: Vec<Url>,
    tls: Arc<ClientConfig>,
}

/// No server gave an answer. It has a line for each, which is for the log and holds no secret.
pub struct LdapUnavailable(pub Vec<String>);

impl Ldap {
    pub(crate) fn new(settings: &LdapSettings) -> Fallible<Ldap> {
        let template = match (&settings.user_dn, &settings.search) {
            (Some(template), None) => template,
            (None, Some(search)) if search.bind_dn.is_some() == search.bind_password.is_some() => &search.filter,
            (None, Some(_)) => return Err("[ldap.search] needs both bind_dn and bind_password, or neither".into()),
            _ => return Err("[ldap] needs either user_dn or [ldap.search]".into()),
        };
        if !template.contains(USER) {
            return Err(format!("the user_dn or the filter in [ldap] must contain {USER}").into());
        }
        if settings.search.is_some() && ldap3::parse_filter(template).is_err() {
            return Err("the filter in [ldap.search] is malformed".into());
        }
        let is_usable = |url: &Url| ["ldap", "ldaps"].contains(&url.scheme()) && url.host_str().is_some();
        let urls: Option<Vec<_>> = settings.urls.iter().map(|url| Url::parse(url).ok().filter(is_usable)).collect();
        let urls =
            urls.filter(|urls| !urls.is_empty()).ok_or("[ldap] needs urls such as ldaps://HOST or ldap://HOST:PORT")?;
        let mut authorities = RootCertStore::empty();
        match &settings.ca_certificate {
            Some(pem) => {
                authorities.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
                if authorities.is_empty() {
                    return Err("the ca_certificate in [ldap] is not a certificate in PEM".into());
                }
            }
            None => _ = authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs),
        }
        let tls = ClientConfig::builder_with_provider(Arc::new(provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(authorities)
            .with_no_client_auth();
        Ok(Ldap { settings: settings.clone(), urls, tls: Arc::new(tls) })
    }

    /// The role whose members log in by the directory.
    pub fn role(&self) -> &str {
        &self.settings.role
    }

    /// The answer of the first server that gives one.
    pub async fn accepts(&self, user: &str, password: &str) -> Result<bool, LdapUnavailable> {
        if password.is_empty() {
            return Ok(false);
        }
        let mut failures = Vec::new();
        for url in &self.urls {
            match tokio::time::timeout(SERVER_TIMEOUT, self.ask(url, user, password)).await {
                Ok(Ok(is_accepted)) => return Ok(is_accepted),
                Ok(Err(error)) => failures.push(format!("{url}: {error}")),
                Err(_) => failures.push(format!("{url}: no answer in {SERVER_TIMEOUT:?}")),
            }
        }
        Err(LdapUnavailable(failures))
    }

    /// Goes through what [`Ldap::accepts`] would, but tells the directory neither a name nor the password.
    pub async fn ask_in_vain(&self, password: &str) -> Result<(), LdapUnavailable> {
        self.accepts(DECOY, if password.is_empty() { "" } else { DECOY }).await.map(drop)
    }

    async fn ask(&self, url: &Url, user: &str, password: &str) -> Fallible<bool> {
        let settings =
            LdapConnSettings::new().set_config(self.tls.clone()).set_starttls(self.settings.starttls.unwrap_or(true));
        let (connection, mut server) = LdapConnAsync::from_url_with_settings(settings, url).await?;
        let exchange = async move {
            let answer = self.bind_as(&mut server, user, password).await;
            let _closed_either_way = server.unbind().await;
            answer
        };
        tokio::join!(exchange, connection.drive()).0
    }

    async fn bind_as(&self, server: &mut ldap3::Ldap, user: &str, password: &str) -> Fallible<bool> {
        let name = match &self.settings.search {
            Some(search) => search.find(server, user).await?,
            None => self.settings.user_dn.as_ref().map(|template| template.replace(USER, &ldap3::dn_escape(user))),
        };
        // A search that finds nobody is followed by a bind all the same, or its refusal would come sooner.
        let base = self.settings.search.as_ref().map_or("", |search| &search.base_dn);
        let result = match &name {
            Some(name) => server.simple_bind(name, password).await?,
            None => server.simple_bind(&format!("cn={DECOY},{base}"), DECOY).await?,
        };
        match result {
            result if REFUSALS.contains(&result.rc) => Ok(false),
            result => Ok(result.success().map(|_| name.is_some())?),
        }
    }
}

impl Search {
    /// The distinguished name of the user's entry, if there is exactly one.
    async fn find(&self, server: &mut ldap3::Ldap, user: &str) -> Fallible<Option<String>> {
        if let (Some(name), Some(password)) = (&self.bind_dn, &self.bind_password) {
            server.simple_bind(name, password).await?.success()?;
        }
        let filter = self.filter.replace(USER, &ldap3::ldap_escape(user));
        let server = server.with_search_options(SearchOptions::new().sizelimit(2));
        let SearchResult(mut entries, result) =
            server.search(&self.base_dn, Scope::Subtree, &filter, NO_ATTRIBUTES).await?;
        if result.rc == SIZE_LIMIT_EXCEEDED {
            return Ok(None);
        }
        result.success()?;
        Ok(entries.pop().filter(|_| entries.is_empty()).map(|entry| SearchEntry::construct(entry).dn))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_that_would_not_tell_users_apart_or_cannot_work_are_refused() {
        let problem = |rest: &str| {
            let settings = toml::from_str(&format!("role = 'staff'\n{}", rest.replace("; ", "\n"))).unwrap();
            Ldap::new(&settings).err().map(|error| error.to_string()).unwrap_or_default()
        };
        let search = "urls = ['ldap://d']; [search]; base_dn = 'dc=k'";
        assert_eq!(problem("urls = ['ldaps://d']; user_dn = 'uid=$username,dc=k'"), "");
        assert_eq!(problem(&format!("{search}; filter = '(uid=$username)'")), "");
        assert!(problem("urls = ['ldaps://d']; user_dn = 'uid=ann,dc=k'").contains("must contain $username"));
        assert!(problem("urls = ['ldaps://d']").contains("either user_dn or"));
        assert!(problem("urls = ['d:389']; user_dn = '$username'").contains("needs urls"));
        assert!(problem("urls = []; user_dn = '$username'").contains("needs urls"));
        assert!(problem("urls = ['ldap://d']; user_dn = '$username'; ca_certificate = 'ca.crt'").contains("in PEM"));
        assert!(problem(&format!("{search}; filter = '(uid=$username'")).contains("malformed"));
        assert!(problem(&format!("{search}; filter = '(uid=$username)'; bind_dn = 'cn=x'")).contains("or neither"));
    }
}
