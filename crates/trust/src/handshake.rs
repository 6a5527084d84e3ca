//! The first bytes between two of a cluster's processes, by which each proves that it has the cluster's key.
//!
//! ```text
//! listener ── versions, nonce ─────────► dialler
//! listener ◄── versions, nonce, proof ── dialler
//! listener ── proof ───────────────────► dialler
//! ```
//!
//! Each side names the range of format versions that it offers, and refuses the other if the ranges do not meet. Every
//! build must be able to read that much, so these three messages keep their shape in every version.
//!
//! A proof is an HMAC-SHA-256 of all that the two must agree on, and each part of that rules out an attack:
//!
//! - Both nonces, so a recording is of no use.
//! - Both ranges, so that nobody in between can pass an old build off as a new one.
//! - Which side speaks, so an echo is of no use.
//! - The address that was dialled. A stranger who takes the port of a stopped process is dialled by members, and
//!   could otherwise have them answer the challenge of any other port.
//! - Whether TLS follows, so that nobody in between can talk the two out of it.
//!
//! It does nothing for the bytes that follow. Against someone who can read or alter packets, that is TLS's job.
//!
//! Invariant: a stranger is told only the versions and a random number, and costs one HMAC of 64 bytes that it sent.

use std::io;

use model::ClusterId;
use model::version::{self, FormatVersion, VersionRange};
use ring::hmac;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{MemberTls, random_bytes};

/// The listener's greeting: its oldest and newest versions in two bytes each, and a nonce.
type Challenge = [u8; 36];
/// The dialler's greeting, which is the same but for a shorter nonce.
type Response = [u8; 32];
type Proof = [u8; 32];

/// What makes a process a member of its cluster.
#[derive(Clone)]
pub struct Credentials {
    cluster: ClusterId,
    key: hmac::Key,
    tls: Option<MemberTls>,
    /// Asked at each handshake, since the range narrows when the cluster version is raised.
    offered_versions: fn() -> VersionRange,
}

#[derive(Clone, Copy)]
enum Side {
    Dialler,
    Listener,
}

impl Credentials {
    pub fn new(cluster: ClusterId, key: &[u8], tls: Option<MemberTls>) -> Credentials {
        Credentials { cluster, key: hmac::Key::new(hmac::HMAC_SHA256, key), tls, offered_versions: version::offered }
    }

    /// `None` if members trust the network between them.
    pub fn tls(&self) -> Option<&MemberTls> {
        self.tls.as_ref()
    }

    /// The listener's side. `address` is its own, spelt as diallers spell it. The caller limits the time.
    pub async fn challenge(&self, peer: &mut (impl AsyncRead + AsyncWrite + Unpin), address: &str) -> io::Result<()> {
        let ours: Challenge = greeting(self.versions());
        peer.write_all(&ours).await?;
        let mut answer = [Response::default(), Proof::default()];
        peer.read_exact(answer.as_flattened_mut()).await?;
        let [theirs, proof] = answer;
        self.check(&self.statement(Side::Dialler, &ours, &theirs, address), &proof)?;
        negotiate(&ours, &theirs)?;
        peer.write_all(hmac::sign(&self.key, &self.statement(Side::Listener, &ours, &theirs, address)).as_ref()).await
    }

    /// The dialler's side. It fails with `PermissionDenied` if the two are not of one cluster, or share no version.
    pub async fn answer(&self, peer: &mut (impl AsyncRead + AsyncWrite + Unpin), address: &str) -> io::Result<()> {
        let ours: Response = greeting(self.versions());
        let mut theirs: Challenge = [0; _];
        peer.read_exact(&mut theirs).await?;
        negotiate(&ours, &theirs)?;
        let our_proof = hmac::sign(&self.key, &self.statement(Side::Dialler, &theirs, &ours, address));
        peer.write_all(&[&ours, our_proof.as_ref()].concat()).await?;
        let mut proof = Proof::default();
        peer.read_exact(&mut proof).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => refusal(
                "it hung up; if that lasts, it has other secrets, or another cluster_id, address or internal_tls",
            ),
            _ => error,
        })?;
        self.check(&self.statement(Side::Listener, &theirs, &ours, address), &proof)
    }

    fn versions(&self) -> VersionRange {
        (self.offered_versions)()
    }

    /// Only the address varies in length, and it comes last, so no two statements are spelt alike.
    fn statement(&self, speaker: Side, challenge: &Challenge, response: &Response, address: &str) -> Vec<u8> {
        let flags = [speaker as u8, self.tls.is_some().into()];
        [&self.cluster.0.to_le_bytes()[..], &flags, challenge, response, address.as_bytes()].concat()
    }

    fn check(&self, statement: &[u8], proof: &Proof) -> io::Result<()> {
        hmac::verify(&self.key, statement, proof).map_err(|_| refusal("it is not a member of this cluster"))
    }
}

fn greeting<const BYTES: usize>(versions: VersionRange) -> [u8; BYTES] {
    let mut greeting = random_bytes();
    greeting[..2].copy_from_slice(&versions.oldest.0.to_le_bytes());
    greeting[2..4].copy_from_slice(&versions.newest.0.to_le_bytes());
    greeting
}

/// Fails unless two greetings share a version. What is sent afterwards follows the cluster version, which both support.
fn negotiate(ours: &[u8], theirs: &[u8]) -> io::Result<FormatVersion> {
    let [ours, theirs] = [ours, theirs].map(|greeting| VersionRange {
        oldest: FormatVersion(u16::from_le_bytes([greeting[0], greeting[1]])),
        newest: FormatVersion(u16::from_le_bytes([greeting[2], greeting[3]])),
    });
    ours.negotiate(theirs).ok_or_else(|| {
        let older = if ours.newest < theirs.oldest { "this process" } else { "it" };
        refusal(&format!("it speaks {theirs} and this process speaks {ours}, so {older} needs a newer build"))
    })
}

fn refusal(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason)
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;
    use crate::tls::Identity;

    const HERE: &str = "10.0.0.1:5441";

    fn member() -> Credentials {
        Credentials::new(ClusterId(1), b"ours", None)
    }

    /// Whether the listener, and whether the dialler, is convinced.
    async fn meet(dialler: Credentials, dialled: &str) -> (bool, bool) {
        let (mut near, mut far) = duplex(256);
        let listen = async move { member().challenge(&mut far, HERE).await.is_ok() };
        tokio::join!(listen, async move { dialler.answer(&mut near, dialled).await.is_ok() })
    }

    #[tokio::test]
    async fn only_those_who_agree_on_everything_are_convinced() {
        assert_eq!(meet(member(), HERE).await, (true, true));
        assert_eq!(meet(Credentials::new(ClusterId(1), b"theirs", None), HERE).await, (false, false));
        assert_eq!(meet(Credentials::new(ClusterId(2), b"ours", None), HERE).await, (false, false));
        let tls = MemberTls::new(&Identity::for_members().unwrap()).unwrap();
        assert_eq!(meet(Credentials::new(ClusterId(1), b"ours", Some(tls)), HERE).await, (false, false));
    }

    #[tokio::test]
    async fn members_meet_only_if_their_ranges_of_versions_do() {
        fn range<const OLDEST: u16, const NEWEST: u16>() -> VersionRange {
            VersionRange { oldest: FormatVersion(OLDEST), newest: FormatVersion(NEWEST) }
        }
        let dial = async |offered_versions| {
            let (mut near, mut far) = duplex(256);
            let listener = Credentials { offered_versions: range::<2, 3>, ..member() };
            let listen = async move { listener.challenge(&mut far, HERE).await.is_ok() };
            let dialler = Credentials { offered_versions, ..member() };
            let (is_admitted, outcome) = tokio::join!(listen, async move { dialler.answer(&mut near, HERE).await });
            assert_eq!(is_admitted, outcome.is_ok());
            outcome.map_err(|error| error.to_string())
        };
        assert_eq!(dial(range::<1, 2>).await, Ok(()));
        assert_eq!(dial(range::<3, 4>).await, Ok(()));
        assert_eq!(
            dial(range::<1, 1>).await.unwrap_err(),
            "it speaks formats 2 to 3 and this process speaks format 1, so this process needs a newer build"
        );
        assert!(dial(range::<4, 5>).await.unwrap_err().ends_with("so it needs a newer build"));
    }

    #[tokio::test]
    async fn an_answer_that_was_meant_for_another_port_cannot_be_relayed() {
        assert_eq!(meet(member(), "10.0.0.1:5442").await, (false, false));
    }

    #[tokio::test]
    async fn a_listener_cannot_pass_by_echoing_the_diallers_proof() {
        let (mut near, mut far) = duplex(256);
        let impostor = async {
            far.write_all(&greeting::<36>(version::supported())).await.unwrap();
            let mut answer = [0; 64];
            far.read_exact(&mut answer).await.unwrap();
            far.write_all(&answer[32..]).await.unwrap();
        };
        let ((), outcome) = tokio::join!(impostor, async { member().answer(&mut near, HERE).await });
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
    }
}
