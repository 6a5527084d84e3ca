//! A member of a cluster that is still at the first version. The version is the whole process's, so this runs alone.

use std::io::ErrorKind;

use ledgerline_interconnect::{Credentials, LinkTrial, Network};
use model::ClusterId;
use model::version::{self, FormatVersion};

#[tokio::test]
async fn no_link_is_tried_until_every_peer_knows_the_echo() {
    version::join_cluster();
    let network = Network::new(Credentials::new(ClusterId(1), b"key", None));
    let peer = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    peer.set_nonblocking(true).unwrap();
    let address = peer.local_addr().unwrap().to_string();

    assert_eq!(network.try_link(&address).await, LinkTrial::Silent);
    assert_eq!(peer.accept().map(drop).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));

    version::activate(FormatVersion::V2).unwrap();
    peer.set_nonblocking(false).unwrap();
    tokio::spawn(async move { network.try_link(&address).await });
    tokio::task::spawn_blocking(move || peer.accept()).await.unwrap().unwrap();
}
