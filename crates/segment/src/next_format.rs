//! The message that the made-up next version adds, so that upgrades can be tested between programs that really differ.
//!
//! An older build does not answer it, so to send it before the cluster version allows that would fail every commit.

use std::sync::Once;

use interconnect::{CallError, Network};
use model::Result;
use model::call::{Call, TrafficClass};
use model::version::{self, FormatVersion};
use protocol::Member;

use crate::server::Server;

struct AnnouncePrepare;

model::declare_format!(call AnnouncePrepare {});

impl Call for AnnouncePrepare {
    type Reply = ();
    const NAME: &'static str = "announce_prepare";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
}

pub fn serve(network: &Network) {
    static FIRST: Once = Once::new();
    if !version::supported().contains(FormatVersion::NEXT) {
        return;
    }
    network.handle(|AnnouncePrepare| {
        FIRST.call_once(|| tracing::info!("received a message of the next format"));
        std::future::ready(Ok(()))
    });
}

pub async fn announce_prepare(server: &Server, mirror: Member) -> Result<()> {
    if version::active() >= FormatVersion::NEXT
        && let Err(CallError::Refused(error)) = server.peers.call(mirror.place, &AnnouncePrepare).await
    {
        return Err(error);
    }
    Ok(())
}
