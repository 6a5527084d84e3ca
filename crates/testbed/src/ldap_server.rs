//! A real directory on loopback: OpenLDAP's `slapd`, which `scripts/install-test-tools` unpacks.
//!
//! Its people are beneath [`LdapServer::PEOPLE`], and only [`LdapServer::READER`] may search for them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;
use tokio::net::TcpStream;

use crate::eventually;
use crate::ports::Ports;

/// Kills the server when its own input closes, which it does however the test ends.
const SUPERVISOR: &str = r#""$0" -d 0 -f slapd.conf -h "$1" & read _; kill -9 $!; wait"#;

pub struct LdapServer {
    supervisor: Child,
    /// In PEM. It is its own authority, and names 127.0.0.1.
    pub certificate: String,
    ports: Ports,
    _dir: TempDir,
}

fn installed() -> PathBuf {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/slapd");
    assert!(root.exists(), "{} is missing; run scripts/install-test-tools", root.display());
    root
}

fn shell(script: &str, dir: &Path) -> Command {
    let libraries = format!("usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let mut command = Command::new("sh");
    command.args(["-c", script]).arg(installed().join("usr/sbin/slapd"));
    command.current_dir(dir).env("LD_LIBRARY_PATH", installed().join(libraries));
    command
}

impl LdapServer {
    pub const PEOPLE: &str = "dc=kestrel";
    /// A name and its password.
    pub const READER: (&str, &str) = ("cn=reader,dc=kestrel", "only-for-tests");

    /// Each person has a `uid`, a surname and a password. It takes no password without TLS. Like Active Directory, it
    /// lets a bind with an empty one succeed.
    pub async fn start(people: &[[&str; 3]]) -> LdapServer {
        let ports = eventually("ports are free", async || Ports::try_reserve(3)).await;
        let dir = tempfile::Builder::new().prefix("ledgerline-ldap-").tempdir().expect("a temporary folder");
        let write = |name: &str, text: &str| fs::write(dir.path().join(name), text).expect("the server's files");
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).expect("a certificate");
        write("server.crt", &identity.cert.pem());
        write("server.key", &identity.signing_key.serialize_pem());
        let root = installed().display().to_string();
        let (reader, password) = Self::READER;
        let suffix = Self::PEOPLE;
        let settings = [
            &format!("include {root}/etc/ldap/schema/core.schema"),
            &format!("modulepath {root}/usr/lib/ldap"),
            "moduleload back_mdb.so",
            "TLSCertificateFile server.crt",
            "TLSCertificateKeyFile server.key",
            "security simple_bind=128",
            "allow bind_anon_dn",
            "database mdb",
            "directory .",
            &format!("suffix {suffix}"),
            &format!("rootdn {reader}"),
            &format!("rootpw {password}"),
            "access to * by anonymous auth\n",
        ];
        write("slapd.conf", &settings.join("\n"));
        let mut entries = format!("dn: {suffix}\nobjectClass: dcObject\nobjectClass: organization\no: Kestrel\n");
        for [uid, surname, password] in people {
            entries += &format!("\ndn: uid={uid},{suffix}\nobjectClass: person\nobjectClass: uidObject\n");
            entries += &format!("cn: {uid}\nsn: {surname}\nuserPassword: {password}\n");
        }
        write("people.ldif", &entries);
        let added = shell(r#""$0" -T add -f slapd.conf -l people.ldif"#, dir.path()).output().expect("sh");
        assert!(added.status.success(), "{}", String::from_utf8_lossy(&added.stderr));

        let mut command = shell(SUPERVISOR, dir.path());
        command.arg(format!("ldap://127.0.0.1:{} ldaps://127.0.0.1:{}", ports.first, ports.first + 1));
        let supervisor = command.stdin(Stdio::piped()).spawn().expect("sh");
        let server = LdapServer { supervisor, certificate: identity.cert.pem(), ports, _dir: dir };
        for port in [server.ports.first, server.ports.first + 1] {
            eventually("slapd listens", async || TcpStream::connect(("127.0.0.1", port)).await.ok()).await;
        }
        server
    }

    /// It needs StartTLS.
    pub fn url(&self) -> String {
        format!("ldap://127.0.0.1:{}", self.ports.first)
    }

    pub fn tls_url(&self) -> String {
        format!("ldaps://127.0.0.1:{}", self.ports.first + 1)
    }

    /// A port of its own at which nothing listens.
    pub fn dead_url(&self) -> String {
        format!("ldap://127.0.0.1:{}", self.ports.first + 2)
    }
}

impl Drop for LdapServer {
    fn drop(&mut self) {
        // Waiting closes its input.
        let _ = self.supervisor.wait();
    }
}
