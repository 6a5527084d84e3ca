//! Checks the certificates of a private authority that libpq takes and webpki does not, such as PostgreSQL's manual makes.
//!
//! Invariant: a certificate passes only if it is in `sslrootcert`, or is signed by an authority there that has no constraints.

use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use x509_parser::prelude::{FromDer, GeneralName, ParsedExtension, X509Certificate, X509Version};

fn parse<'a>(certificate: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
    X509Certificate::from_der(certificate).ok().filter(|(rest, _)| rest.is_empty()).map(|(_, parsed)| parsed)
}

/// Whether it is valid now, and has no extension that restricts it in a way which is not checked here.
fn is_unrestricted(certificate: &X509Certificate<'_>, now: UnixTime) -> bool {
    let validity = certificate.validity();
    let is_valid = (validity.not_before.timestamp()..=validity.not_after.timestamp()).contains(&(now.as_secs() as i64));
    is_valid
        && certificate.extensions().iter().all(|extension| match extension.parsed_extension() {
            ParsedExtension::BasicConstraints(_)
            | ParsedExtension::KeyUsage(_)
            | ParsedExtension::SubjectAlternativeName(_) => true,
            ParsedExtension::ExtendedKeyUsage(usage) => usage.server_auth,
            ParsedExtension::NameConstraints(_) | ParsedExtension::ParseError { .. } => false,
            _ => !extension.critical,
        })
}

/// Whether it is itself one of the roots, or is of X.509 version 1 and signed by one of them.
pub(crate) fn is_vouched_for(
    der: &CertificateDer<'_>,
    roots: &[CertificateDer<'static>],
    algorithms: &WebPkiSupportedAlgorithms,
    now: UnixTime,
) -> bool {
    let Some(certificate) = parse(der).filter(|it| is_unrestricted(it, now)) else { return false };
    let has_signed = |root: X509Certificate<'_>| {
        let key = &root.public_key().subject_public_key.data;
        let (signed, signature) = (certificate.tbs_certificate.as_ref(), &certificate.signature_value.data);
        root.subject().as_raw() == certificate.issuer().as_raw()
            && root.is_ca()
            && root.key_usage().is_ok_and(|usage| usage.is_none_or(|usage| usage.value.key_cert_sign()))
            && is_unrestricted(&root, now)
            && algorithms.all.iter().any(|algorithm| algorithm.verify_signature(key, signed, signature).is_ok())
    };
    roots.iter().any(|root| root[..] == der[..])
        || certificate.version() == X509Version::V1 && roots.iter().filter_map(parse).any(has_signed)
}

/// Whether its common name is the host's, which counts only if it has no other names of hosts.
///
/// webpki does not hold a common name to the name constraints of the `authorities`, so they must have none.
pub(crate) fn has_common_name<'a>(
    der: &CertificateDer<'_>,
    host: &ServerName<'_>,
    mut authorities: impl Iterator<Item = &'a CertificateDer<'a>>,
) -> bool {
    let Some(certificate) = parse(der) else { return false };
    let Ok(others) = certificate.subject_alternative_name() else { return false };
    let is_of_host = |name: &GeneralName<'_>| {
        matches!(name, GeneralName::DNSName(_) | GeneralName::IPAddress(_) | GeneralName::Invalid(..))
    };
    let name = certificate.subject().iter_common_name().next().and_then(|name| name.as_str().ok());
    name.is_some_and(|name| name.eq_ignore_ascii_case(&host.to_str()))
        && !others.is_some_and(|others| others.value.general_names.iter().any(is_of_host))
        && authorities.all(|der| parse(der).is_some_and(|it| matches!(it.name_constraints(), Ok(None))))
}

/// The key of a certificate of X.509 version 1, which rustls cannot read.
pub(crate) fn key_of_version_1(der: &CertificateDer<'_>) -> Option<Vec<u8>> {
    let certificate = parse(der).filter(|it| it.version() == X509Version::V1)?;
    Some(certificate.public_key().raw.to_vec())
}
