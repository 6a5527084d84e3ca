//! The two certificates that a cluster shows.
//!
//! Members all show each other one self-signed certificate, and accept no other. Clients are shown another, which
//! names every coordinator, so it is right whichever of them a client dialled and whichever answers. The two have
//! nothing to do with each other, so the second can come from a company's own authority without that authority being
//! able to make members.
//!
//! Invariant: what is issued here does not expire, and is valid however wrong a clock is.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use model::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, Connection, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

const MEMBER_NAME: &str = "member.ledgerline.invalid";

pub(crate) type Fallible<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Both in PEM. `certificate` may be a chain.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Identity {
    pub certificate: String,
    pub key: String,
}

impl Identity {
    pub fn for_members() -> Fallible<Identity> {
        let key = new_key()?;
        let certificate = CertificateParams::new([MEMBER_NAME.to_owned()])?.self_signed(&key)?;
        Ok(Identity { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// The authority that clients are to trust.
    pub fn for_authority(cluster: ClusterId) -> Fallible<Identity> {
        let key = new_key()?;
        Ok(Identity { certificate: authority(cluster).self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    /// `names` are DNS names and IP addresses.
    pub fn for_coordinators(cluster: ClusterId, authority_key: &str, names: Vec<String>) -> Fallible<Identity> {
        let mut request = CertificateParams::new(names)?;
        request.distinguished_name.push(DnType::CommonName, "Ledgerline coordinators");
        request.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        request.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let issuer = Issuer::new(authority(cluster), KeyPair::from_pem(authority_key)?);
        Ok(Identity { certificate: request.signed_by(&key, &issuer)?.pem(), key: key.serialize_pem() })
    }

    /// For clients, who prove themselves afterwards, by password.
    pub fn acceptor(&self) -> Fallible<TlsAcceptor> {
        let builder = ServerConfig::builder_with_provider(provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        let mut config = builder.with_single_cert(self.chain()?, self.private_key()?)?;
        // The SQL port and the console share this.
        config.alpn_protocols = vec![b"postgresql".to_vec(), b"http/1.1".to_vec()];
        Ok(without_resumption(config))
    }

    pub fn chain(&self) -> Fallible<Vec<CertificateDer<'static>>> {
        let chain: Result<_, _> = CertificateDer::pem_slice_iter(self.certificate.as_bytes()).collect();
        chain.map_err(|_| "a certificate is not in PEM".into())
    }

    fn private_key(&self) -> Fallible<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(self.key.as_bytes()).map_err(|_| "a key is not in PEM".into())
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is small and builds with only a C compiler")]
pub(crate) fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// P-256, for which ring has fast code. With P-384, a handshake takes milliseconds.
fn new_key() -> Fallible<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn authority(cluster: ClusterId) -> CertificateParams {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, format!("Ledgerline cluster {cluster}"));
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    authority
}

/// Connections last, so resuming one would save nothing that is worth remembering sessions for.
fn without_resumption(mut config: ServerConfig) -> TlsAcceptor {
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
}

/// Members check their certificate as of a day in 2020, since a host's clock may say that it is not valid yet.
#[derive(Debug)]
struct StoppedClock;

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_600_000_000)))
    }
}

/// TLS 1.3 in which both ends show the members' certificate.
#[derive(Clone)]
pub struct MemberTls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl MemberTls {
    pub(crate) fn new(identity: &Identity) -> Fallible<MemberTls> {
        let mut provider = provider();
        provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        provider.kx_groups = vec![kx_group::X25519];
        let provider = Arc::new(provider);
        let versions = [&rustls::version::TLS13];
        let mut itself = RootCertStore::empty();
        itself.add_parsable_certificates(identity.chain()?);
        let itself = Arc::new(itself);

        let verifier = WebPkiClientVerifier::builder_with_provider(itself.clone(), provider.clone()).build()?;
        let server = ServerConfig::builder_with_details(provider.clone(), Arc::new(StoppedClock));
        let server = server.with_protocol_versions(&versions)?;
        let server = server.with_client_cert_verifier(verifier);
        let server = server.with_single_cert(identity.chain()?, identity.private_key()?)?;

        let client =
            ClientConfig::builder_with_details(provider, Arc::new(StoppedClock)).with_protocol_versions(&versions)?;
        let client = client.with_root_certificates(itself);
        let mut client = client.with_client_auth_cert(identity.chain()?, identity.private_key()?)?;
        client.resumption = Resumption::disabled();
        Ok(MemberTls { connector: Arc::new(client).into(), acceptor: without_resumption(server) })
    }

    /// Returns the socket and its cipher apart, for a caller that writes from threads of its own.
    pub async fn connect(&self, socket: TcpStream) -> io::Result<(TcpStream, Connection)> {
        let name = ServerName::try_from(MEMBER_NAME).expect("it is a DNS name");
        let (socket, session) = self.connector.connect(name, socket).await?.into_inner();
        Ok((socket, session.into()))
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(TcpStream, Connection)> {
        let (socket, session) = self.acceptor.accept(socket).await?.into_inner();
        Ok((socket, session.into()))
    }
}
