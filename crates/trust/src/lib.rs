//! Who may connect, and who can listen in.
//!
//! | Module | Does |
//! |---|---|
//! | `secrets` | the one private file that every host has |
//! | `mint` | makes that file, and what the operator and the clients need beside it |
//! | `handshake` | two processes prove to each other that they are members of the cluster |
//! | `ldap` | asks a company's directory whether a password is right |
//! | `local_peer` | tells the user who runs the cluster from the machine's other users |
//! | `pre_auth` | bounds what connections can cost before they have proved anything |
//! | `tls` | certificates, between members and towards clients |
//! | `pinning` | the console knows its own cluster's SQL port by its certificate |
//!
//! Invariant: no type that holds a secret can be printed, and no error quotes one.

mod certificate_names;
mod handshake;
mod ldap;
mod local_peer;
mod mint;
mod pinning;
mod pre_auth;
mod secrets;
mod tls;

pub use certificate_names::is_address;
pub use handshake::Credentials;
pub use ldap::{Ldap, LdapUnavailable};
pub use local_peer::{LocalPeer, PASSWORD_REQUEST};
pub use mint::SecretsFolder;
pub use pinning::CoordinatorTls;
pub use pre_auth::PreAuthQueue;
pub use secrets::Secrets;
pub use tls::MemberTls;

fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    let filled = ring::rand::SecureRandom::fill(&ring::rand::SystemRandom::new(), &mut bytes);
    filled.expect("the kernel has random numbers");
    bytes
}
