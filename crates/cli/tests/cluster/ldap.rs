//! The members of one role log in with the passwords that a real directory has for them.

use std::fs;
use std::path::Path;

use model::config::ClusterConfig;
use testbed::{Cluster, LdapServer, Session};
use trust::{Ldap, Secrets};

use crate::LEDGERLINE;

fn section(urls: &[String], certificate: &str, rest: &str) -> String {
    format!("\n[ldap]\nrole = 'staff'\nurls = {urls:?}\nca_certificate = '''{certificate}'''\n{rest}\n")
}

fn search_by(filter: &str, password: &str) -> String {
    let (base, reader) = (LdapServer::PEOPLE, LdapServer::READER.0);
    format!(
        "[ldap.search]\nbase_dn = '{base}'\nfilter = '{filter}'\nbind_dn = '{reader}'\nbind_password = '{password}'"
    )
}

fn client(file: &Path, text: &str, config: &ClusterConfig) -> Ldap {
    fs::write(file, text).unwrap();
    Secrets::read(file).unwrap().ldap(config).unwrap().unwrap()
}

#[tokio::test]
async fn only_the_directorys_password_opens_the_session_of_one_of_its_users() {
    let people =
        [["ann", "Ames", "hunter2"], ["bob", "twin", "builder"], ["cy", "twin", "builder"], ["eve", "Eden", "apple"]];
    let (server, cluster) = tokio::join!(LdapServer::start(&people), Cluster::start(LEDGERLINE, 3, 1));
    let roles =
        "CREATE ROLE staff; CREATE USER ann IN ROLE staff PASSWORD 'local'; CREATE USER bob IN ROLE staff NOLOGIN;
        CREATE USER eve PASSWORD 'local'; GRANT staff TO ledgerline";
    cluster.connect().await.run(roles).await;
    cluster.down().await;

    let file = cluster.dir().join("secrets/member.toml");
    let secrets = fs::read_to_string(&file).unwrap();
    let with = |urls: &[String], certificate: &str, rest: &str| {
        client(&file, &(secrets.clone() + &section(urls, certificate, rest)), cluster.config())
    };
    let simple = format!("user_dn = 'uid=$username,{}'", LdapServer::PEOPLE);
    let search = search_by("(|(uid=$username)(sn=$username))", LdapServer::READER.1);
    for (url, method) in [(server.url(), &simple), (server.tls_url(), &simple), (server.tls_url(), &search)] {
        let ldap = with(&[url], &server.certificate, method);
        assert_eq!(ldap.accepts("ann", "hunter2").await.map_err(|it| it.0), Ok(true));
        let wrong = [
            ("ann", "hunter3"),
            ("ann", ""),
            ("nobody", "x"),
            ("an*", "hunter2"),
            ("ann)(", "hunter2"),
            ("twin", "builder"),
        ];
        for (user, password) in wrong {
            assert_eq!(ldap.accepts(user, password).await.map_err(|it| it.0), Ok(false), "{user}");
        }
    }
    let strangers = fs::read_to_string(cluster.dir().join("secrets/ca.crt")).unwrap();
    for unusable in [
        with(&[server.tls_url(), server.url()], &strangers, &simple),
        with(&[server.url()], &server.certificate, &format!("starttls = false\n{simple}")),
        with(&[server.url()], &server.certificate, &search_by("(uid=$username)", "stale")),
    ] {
        assert!(unusable.accepts("ann", "hunter2").await.is_err());
    }

    with(&[server.dead_url(), server.url()], &server.certificate, &search);
    cluster.up().await;
    let log_in = async |host: &str, login: &str| Session::open(&cluster.dsn_at(host, login)).await;
    for host in ["h0", "h1", "h2"] {
        cluster.connect_at(host).await;
        assert_eq!(log_in(host, "ann:hunter2").await.unwrap().value("SELECT current_user").await, "ann");
    }
    let refusal = async |login: &str| log_in("h1", login).await.err().unwrap_or_else(|| panic!("{login} was let in"));
    for login in ["ann:local", "ann:", "eve:apple", "cy:builder"] {
        assert!(refusal(login).await.starts_with("28P01"), "{login}");
    }
    assert!(refusal("bob:builder").await.starts_with("28000"));

    drop(server);
    assert_eq!(refusal("ann:hunter2").await, "57P03: the LDAP directory is unavailable");
    for login in ["eve:local", "ledgerline"] {
        log_in("h1", login).await.unwrap();
    }
    assert!(cluster.logs().iter().all(|(_, log)| !log.contains("hunter2") && !log.contains(LdapServer::READER.1)));
    cluster.assert_nothing_panicked();
}
