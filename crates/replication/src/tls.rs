//! Encrypts a connection to the source, and checks its certificate as far as `sslmode` asks.

use std::sync::Arc;

use model::catalog::Conninfo;
use model::{Result, SqlError, SqlState};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_rustls::TlsConnector;

use crate::certificates::{has_common_name, is_vouched_for, key_of_version_1};

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it is what the rest of the process uses")]
pub(crate) fn connector(conninfo: &Conninfo) -> Result<TlsConnector> {
    let mode = conninfo.get("sslmode").unwrap_or_default();
    let root_file = conninfo.get("sslrootcert");
    // As in libpq, whoever names an authority has the certificate checked against it.
    let roots = (mode.starts_with("verify") || root_file.is_some()).then(|| roots(root_file)).transpose()?;
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let checks_name = mode == "verify-full" || root_file.is_none_or(|file| file == "system");
    let verifier = Verifier { roots, checks_name, algorithms: provider.signature_verification_algorithms };
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.map_err(|error| SqlError::internal(error.to_string()))?;
    Ok(Arc::new(builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth()).into())
}

fn roots(file: Option<&str>) -> Result<Roots> {
    let mut store = RootCertStore::empty();
    let Some(file) = file.filter(|file| *file != "system") else {
        store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        return Ok(Roots { store, private: Vec::new() });
    };
    let private: Vec<_> = CertificateDer::pem_file_iter(file).and_then(Iterator::collect).map_err(|error| {
        SqlError::new(SqlState::UNDEFINED_FILE, format!("could not read sslrootcert: {error}"))
            .hint("The file must be on every coordinator's host.")
    })?;
    store.add_parsable_certificates(private.clone());
    Ok(Roots { store, private })
}

#[derive(Debug)]
struct Roots {
    store: RootCertStore,
    /// The same, if they come from a file that the user has named.
    private: Vec<CertificateDer<'static>>,
}

#[derive(Debug)]
struct Verifier {
    /// Without any, the connection is encrypted but the source is not known to be the right one.
    roots: Option<Roots>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(Roots { store, private }) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let parsed = || ParsedCertificate::try_from(certificate);
        if !is_vouched_for(certificate, private, &self.algorithms, now) {
            verify_server_cert_signed_by_trust_anchor(&parsed()?, store, intermediates, now, self.algorithms.all)?;
        }
        let is_named =
            || !private.is_empty() && has_common_name(certificate, name, private.iter().chain(intermediates));
        if self.checks_name && !is_named() {
            verify_server_name(&parsed()?, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.if_checked(|| verify_tls12_signature(message, certificate, signature, &self.algorithms))
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.if_checked(|| match key_of_version_1(certificate) {
            Some(key) => verify_tls13_signature_with_raw_key(message, &key.into(), signature, &self.algorithms),
            None => verify_tls13_signature(message, certificate, signature, &self.algorithms),
        })
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl Verifier {
    /// A signature proves nothing if its certificate is not checked, and rustls cannot read those of X.509 version 1.
    fn if_checked(
        &self,
        verify: impl FnOnce() -> Result<HandshakeSignatureValid, rustls::Error>,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        if self.roots.is_some() { verify() } else { Ok(HandshakeSignatureValid::assertion()) }
    }
}
