//! The first bytes between two of a cluster's processes, by which each proves that it has the cluster's key.
//!
//! ```text
//! listener ── version, nonce ──► dialler
//! listener ◄── nonce, proof ──── dialler
//! listener ── proof ───────────► dialler
//! ```
//!
//! A proof is an HMAC-SHA-256 of all that the two must agree on, and each part of that rules out an attack:
//!
//! - Both nonces, so a recording is of no use.
//! - Which side speaks, so an echo is of no use.
//! - The address that was dialled. A stranger who takes the port of a stopped process is dialled by members, and
//!   could otherwise have them answer the challenge of any other port.
//! - Whether TLS follows, so that nobody in between can talk the two out of it.
//!
//! It does nothing for the bytes that follow. Against someone who can read or alter packets, that is TLS's job.
//!
//! Invariant: a stranger is told only the version and a random number, and costs one HMAC of 64 bytes that it sent.

use std::io;

use model::ClusterId;
use ring::hmac;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{MemberTls, random_bytes};

/// Changes whenever the encoding of this handshake, or of any frame or call after it, does.
pub const WIRE_VERSION: u32 = 13;

type Nonce = [u8; 32];
type Proof = [u8; 32];

/// What makes a process a member of its cluster.
#[derive(Clone)]
pub struct Credentials {
    cluster: ClusterId,
    key: hmac::Key,
    tls: Option<MemberTls>,
}

#[derive(Clone, Copy)]
enum Side {
    Dialler,
    Listener,
}

impl Credentials {
    pub fn new(cluster: ClusterId, key: &[u8], tls: Option<MemberTls>) -> Credentials {
        Credentials { cluster, key: hmac::Key::new(hmac::HMAC_SHA256, key), tls }
    }

    /// `None` if members trust the network between them.
    pub fn tls(&self) -> Option<&MemberTls> {
        self.tls.as_ref()
    }

    /// The listener's side. `address` is its own, spelt as diallers spell it. The caller limits the time.
    pub async fn challenge(&self, peer: &mut (impl AsyncRead + AsyncWrite + Unpin), address: &str) -> io::Result<()> {
        let ours: Nonce = random_bytes();
        peer.write_all(&[&WIRE_VERSION.to_le_bytes()[..], &ours].concat()).await?;
        let mut answer = [Nonce::default(), Proof::default()];
        peer.read_exact(answer.as_flattened_mut()).await?;
        let [theirs, proof] = answer;
        self.check(&self.statement(Side::Dialler, [ours, theirs], address), &proof)?;
        peer.write_all(hmac::sign(&self.key, &self.statement(Side::Listener, [ours, theirs], address)).as_ref()).await
    }

    /// The dialler's side. It fails with `PermissionDenied` if the two are not of one cluster.
    pub async fn answer(&self, peer: &mut (impl AsyncRead + AsyncWrite + Unpin), address: &str) -> io::Result<()> {
        if peer.read_u32_le().await? != WIRE_VERSION {
            return Err(refusal("it speaks another version of the protocol"));
        }
        let (mut theirs, ours, mut proof) = (Nonce::default(), random_bytes(), Proof::default());
        peer.read_exact(&mut theirs).await?;
        let our_proof = hmac::sign(&self.key, &self.statement(Side::Dialler, [theirs, ours], address));
        peer.write_all(&[&ours, our_proof.as_ref()].concat()).await?;
        peer.read_exact(&mut proof).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => refusal(
                "it hung up; if that lasts, it has other secrets, or another cluster_id, address or internal_tls",
            ),
            _ => error,
        })?;
        self.check(&self.statement(Side::Listener, [theirs, ours], address), &proof)
    }

    /// Only the address varies in length, and it comes last, so no two statements are spelt alike.
    fn statement(&self, speaker: Side, nonces: [Nonce; 2], address: &str) -> Vec<u8> {
        let (version, cluster) = (WIRE_VERSION.to_le_bytes(), self.cluster.0.to_le_bytes());
        let flags = [speaker as u8, self.tls.is_some().into()];
        [&version[..], &cluster, &flags, nonces.as_flattened(), address.as_bytes()].concat()
    }

    fn check(&self, statement: &[u8], proof: &Proof) -> io::Result<()> {
        hmac::verify(&self.key, statement, proof).map_err(|_| refusal("it is not a member of this cluster"))
    }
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
    async fn an_answer_that_was_meant_for_another_port_cannot_be_relayed() {
        assert_eq!(meet(member(), "10.0.0.1:5442").await, (false, false));
    }

    #[tokio::test]
    async fn a_listener_cannot_pass_by_echoing_the_diallers_proof() {
        let (mut near, mut far) = duplex(256);
        let impostor = async {
            far.write_all(&[&WIRE_VERSION.to_le_bytes()[..], &[7; 32]].concat()).await.unwrap();
            let mut answer = [0; 64];
            far.read_exact(&mut answer).await.unwrap();
            far.write_all(&answer[32..]).await.unwrap();
        };
        let ((), outcome) = tokio::join!(impostor, async { member().answer(&mut near, HERE).await });
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
    }
}
