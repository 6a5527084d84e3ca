//! Reads the DNS names and IP addresses that an X.509 certificate is for (RFC 5280, section 4.2.1.6).

use std::net::IpAddr;

const EXTENSIONS_TAG: u8 = 0xa3;
const DNS_NAME_TAG: u8 = 0x82;
const IP_ADDRESS_TAG: u8 = 0x87;
const SUBJECT_ALT_NAME: &[u8] = &[0x55, 0x1d, 0x11];

/// `None` if it is malformed, or has no such names.
pub(crate) fn names_in(certificate: &[u8]) -> Option<Vec<String>> {
    let signed = first_in(first_in(certificate)?)?;
    let (_, extensions) = elements(signed).find(|(tag, _)| *tag == EXTENSIONS_TAG)?;
    let has_names = |(_, extension): &(u8, &[u8])| first_in(extension) == Some(SUBJECT_ALT_NAME);
    let (_, extension) = elements(first_in(extensions)?).find(has_names)?;
    let (_, value) = elements(extension).last()?;
    Some(elements(first_in(value)?).filter_map(as_text).collect())
}

/// Whether it is an IP address or a DNS name, which is what a certificate can name.
pub fn is_address(text: &str) -> bool {
    rustls::pki_types::ServerName::try_from(text).is_ok()
}

/// An address can be spelled in many ways, and the case of a DNS name means nothing.
pub(crate) fn is_same_name(one: &str, other: &str) -> bool {
    one.eq_ignore_ascii_case(other) || one.parse::<IpAddr>().is_ok_and(|address| other.parse() == Ok(address))
}

fn as_text((tag, name): (u8, &[u8])) -> Option<String> {
    match (tag, name.len()) {
        (DNS_NAME_TAG, _) => String::from_utf8(name.to_vec()).ok(),
        (IP_ADDRESS_TAG, 4) => Some(IpAddr::from(<[u8; 4]>::try_from(name).ok()?).to_string()),
        (IP_ADDRESS_TAG, 16) => Some(IpAddr::from(<[u8; 16]>::try_from(name).ok()?).to_string()),
        _ => None,
    }
}

fn first_in(der: &[u8]) -> Option<&[u8]> {
    elements(der).next().map(|(_, contents)| contents)
}

/// The tag and the contents of each DER element in a row, as far as they are whole.
fn elements(mut der: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&[tag, first], rest) = der.split_first_chunk()?;
        // A long length is preceded by the number of its bytes.
        let (long, rest) = rest.split_at_checked(usize::from(first.saturating_sub(0x80)))?;
        let long = long.iter().fold(0, |length, byte| length << 8 | usize::from(*byte));
        let (contents, rest) = rest.split_at_checked(if first < 0x80 { usize::from(first) } else { long })?;
        der = rest;
        Some((tag, contents))
    })
}

#[cfg(test)]
mod tests {
    use model::ClusterId;

    use super::*;
    use crate::tls::Identity;

    #[test]
    fn a_name_is_the_same_however_it_is_spelled() {
        assert!(is_same_name("fd00::4", "fd00:0:0:0:0:0:0:4") && is_same_name("a.example", "A.Example"));
        assert!(!is_same_name("fd00::4", "fd00::5") && !is_same_name("a.example", "b.example"));
    }

    #[test]
    fn every_kind_of_name_is_read_back_and_a_cut_certificate_has_none() {
        let authority = Identity::for_authority(ClusterId(1)).unwrap();
        let mut names = vec!["10.0.0.4".to_owned(), "fd00::4".to_owned()];
        names.extend((0..30).map(|n| format!("warehouse{n}.example")));
        let issued = Identity::for_coordinators(ClusterId(1), &authority.key, names.clone()).unwrap();
        let certificate = issued.chain().unwrap().remove(0);
        assert_eq!(names_in(&certificate), Some(names));
        assert!((0..certificate.len()).all(|length| names_in(&certificate[..length]).is_none()));
    }
}
