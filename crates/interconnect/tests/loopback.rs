//! Calls and motions over real sockets.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_interconnect::{CallError, Channel, Credentials, Leg, Network, Streams, allowance};
use memory::Account;
use model::call::{Call, TrafficClass};
use model::config::ClusterConfig;
use model::*;
use tokio::sync::mpsc;
use trust::{Secrets, SecretsFolder};

const MOTION: Channel = (MotionId(1), Leg::First);

async fn peer(cluster: u64) -> (Arc<Network>, String) {
    let network = Network::new(Credentials::new(ClusterId(cluster), b"key", None));
    let address = network.listen("127.0.0.1:0").await.unwrap().to_string();
    (network, address)
}

async fn query(segments: u16, budget: usize) -> (Vec<Site>, Vec<Streams>) {
    let sites: Vec<_> = (0..segments).map(|segment| Site::Segment(SegmentId(segment))).collect();
    let peers = join_all(sites.iter().map(|_| peer(1))).await;
    let routes: Vec<_> = sites.iter().zip(&peers).map(|(&site, (_, address))| (site, address.clone())).collect();
    let id = QueryId { term: Term(1), sequence: 1, attempt: 0 };
    let open = |(&site, (network, _)): (&Site, &(Arc<Network>, _))| {
        network.streams(id, site, routes.clone(), budget, allowance(budget, sites.len()), Account::standalone(1 << 30))
    };
    let streams = sites.iter().zip(&peers).map(open).collect();
    (sites, streams)
}

fn numbers(range: std::ops::Range<i128>) -> Batch {
    Batch::from_rows(&[Layout::I64], &range.map(|n| vec![Value::Int(n)]).collect::<Vec<_>>())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_arrives_once_whatever_the_budget() {
    for (budget, is_lent) in [(1, false), (3000, false), (1 << 20, false), (1, true), (3000, true)] {
        let (sites, streams) = query(4, budget).await;
        let site = |streams: Streams| {
            let streams = if is_lent { streams.with_standing_credit() } else { streams };
            let (sender, receiver) = (streams.sender(MOTION, &sites), streams.receiver(MOTION, &sites));
            tokio::spawn(async move {
                let worker = async |worker: i128| {
                    for i in (worker..200).step_by(2) {
                        sender.broadcast(&numbers(0..i), false).await.unwrap();
                    }
                };
                let send = async {
                    tokio::join!(worker(0), worker(1));
                    sender.finish().await.unwrap();
                };
                let receive = async {
                    let mut rows = 0;
                    while let Some(batch) = receiver.next().await.unwrap() {
                        rows += batch.rows();
                    }
                    rows
                };
                tokio::join!(send, receive).1
            })
        };
        for rows in join_all(streams.into_iter().map(site)).await {
            assert_eq!(rows.unwrap(), 4 * (0..200).sum::<usize>());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_wait_in_order_for_a_receiver_that_is_behind_and_hold_up_no_other() {
    let (sites, streams) = query(3, 1000).await;
    let sender = streams[0].sender(MOTION, &sites[1..]);
    let [late, prompt] = [1, 2].map(|site| streams[site].receiver(MOTION, &sites[..1]));
    // Long messages, which must ask for room, alternate with ones that fit the allowance.
    let message = |number: i128| numbers(0..1 + number % 2 * 500 + number);
    let mut deliveries = Vec::new();
    for number in 0..20 {
        deliveries.extend(sender.queue(Some(0), message(number).into(), number == 19).await.unwrap());
        let rows = message(number);
        let (sent, received) = tokio::join!(sender.send(1, &rows, number == 19), prompt.next());
        assert_eq!((sent.unwrap(), received.unwrap().unwrap().rows()), ((), rows.rows()));
    }
    assert!(prompt.next().await.unwrap().is_none());
    for number in 0..20 {
        assert_eq!(late.next().await.unwrap().unwrap().rows(), message(number).rows());
    }
    assert!(late.next().await.unwrap().is_none());
    assert!(join_all(deliveries).await.iter().all(Result::is_ok));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_allowance_is_withheld_until_its_receiver_reads() {
    let (sites, streams) = query(2, 1000).await;
    let [sending, receiving] = [0, 1].map(|site| streams[site].clone().rising_to(1 << 20));
    let (sender, receiver) = (sending.sender(MOTION, &sites[1..]), receiving.receiver(MOTION, &sites[..1]));
    let rows = numbers(0..1000);
    let early = sender.queue(Some(0), rows.clone().into(), false).await.unwrap();
    assert_eq!(sender.traffic().asked, 1);
    receiver.next().await.unwrap().unwrap();
    assert!(join_all(early).await.iter().all(Result::is_ok));
    for _ in 0..20 {
        sender.send(0, &rows, false).await.unwrap();
    }
    assert_eq!(sender.traffic().asked, 1);
}

#[tokio::test]
async fn motions_of_few_rows_take_little_memory_however_large_their_budgets() {
    let (sites, streams) = query(2, 1 << 29).await;
    let mut open = Vec::new();
    for channel in (0..8).map(|motion| (MotionId(motion), Leg::First)) {
        streams[0].sender(channel, &sites[1..]).send(0, &numbers(0..10), false).await.unwrap();
        let receiver = streams[1].receiver(channel, &sites[..1]);
        assert_eq!(receiver.next().await.unwrap().unwrap().rows(), 10);
        open.push(receiver);
    }
}

#[tokio::test]
async fn a_receiver_that_hangs_up_releases_a_waiting_sender() {
    let (sites, streams) = query(2, 1).await;
    let sender = streams[0].sender(MOTION, &sites[1..]);
    drop(streams[1].receiver(MOTION, &sites[..1]));
    sender.send(0, &numbers(0..10), false).await.unwrap();
    assert!(!sender.is_wanted());
}

#[tokio::test]
async fn a_sender_that_goes_away_without_finishing_is_an_error_and_not_an_end() {
    let (sites, mut streams) = query(2, 1 << 20).await;
    let receiver = streams[0].receiver(MOTION, &sites[1..]);
    streams.pop().unwrap().sender(MOTION, &sites[..1]).send(0, &numbers(0..10), false).await.unwrap();
    assert_eq!(receiver.next().await.unwrap().unwrap().rows(), 10);
    assert_eq!(receiver.next().await.unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
}

#[tokio::test]
async fn a_sender_whose_plan_is_late_is_not_taken_for_one_that_has_gone() {
    let sites = [0, 1].map(|segment| Site::Segment(SegmentId(segment)));
    let peers = [peer(1).await, peer(1).await];
    let routes: Vec<_> = sites.iter().zip(&peers).map(|(&site, (_, address))| (site, address.clone())).collect();
    let id = QueryId { term: Term(1), sequence: 1, attempt: 0 };
    let open = |n: usize| {
        peers[n].0.streams(id, sites[n], routes.clone(), 1 << 20, allowance(1 << 20, 2), Account::standalone(1 << 30))
    };
    let receiver = open(0).receiver(MOTION, &sites[1..]);
    let send_late = async {
        // Longer than a sender that has gone is waited for.
        tokio::time::sleep(std::time::Duration::from_secs(14)).await;
        open(1).sender(MOTION, &sites[..1]).send(0, &numbers(0..10), true).await
    };
    let (batch, ()) = tokio::try_join!(receiver.next(), send_late).unwrap();
    assert_eq!(batch.unwrap().rows(), 10);
}

#[tokio::test]
async fn a_peer_that_is_paused_does_not_put_off_finding_that_another_has_gone() {
    let sites = [0, 1, 2].map(|segment| Site::Segment(SegmentId(segment)));
    let (network, here) = peer(1).await;
    // This port accepts connections, and then says nothing.
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = [here, paused.local_addr().unwrap().to_string(), "127.0.0.1:1".to_owned()];
    let routes: Vec<_> = sites.into_iter().zip(addresses).collect();
    let receiver_from = |sender: usize| {
        let id = QueryId { term: Term(1), sequence: sender as u64, attempt: 0 };
        let account = Account::standalone(1 << 30);
        let streams = network.streams(id, sites[0], routes.clone(), 1 << 20, allowance(1 << 20, 3), account);
        (streams.receiver(MOTION, &sites[sender..=sender]), streams)
    };
    let [(of_paused, _first), (of_gone, _second)] = [1, 2].map(receiver_from);
    tokio::select! {
        biased;
        _ = of_paused.next() => panic!("five questions to the paused peer came first"),
        outcome = of_gone.next() => assert_eq!(outcome.unwrap_err().state, SqlState::SERIALIZATION_FAILURE),
        () = tokio::time::sleep(std::time::Duration::from_secs(60)) => panic!("each round waited for the paused peer"),
    }
}

#[tokio::test]
async fn a_peer_that_turns_a_dial_away_is_not_silent() {
    let [(network, _), (_stranger, address)] = [peer(1).await, peer(2).await];
    assert!(network.answers_or_refuses(&address).await);
    let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    assert!(!network.answers_or_refuses(&frozen.local_addr().unwrap().to_string()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dialler_that_is_too_starved_to_prove_itself_in_time_dials_again() {
    let [(network, _), (server, address)] = [peer(1).await, peer(1).await];
    server.handle(|Halve(number)| std::future::ready(Ok(number / 2)));
    let starved = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let mut call = std::pin::pin!(network.call_on(TrafficClass::Rows, &address, &Halve(8)));
            assert!(futures::poll!(&mut call).is_pending());
            // This runs after the dial has begun to connect, and before it can answer.
            tokio::spawn(async { std::thread::sleep(std::time::Duration::from_secs(7)) });
            call.await.ok()
        })
    };
    assert_eq!(tokio::task::spawn_blocking(starved).await.unwrap(), Some(4));
}

struct Halve(u32);

model::declare_format!(call Halve(0 => number: u32));

impl Call for Halve {
    type Reply = u32;
    const NAME: &'static str = "halve";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

#[tokio::test]
async fn a_call_brings_back_its_reply_or_its_error_but_not_from_another_cluster() {
    let ((client, _), (stranger, _), (server, address)) = (peer(1).await, peer(2).await, peer(1).await);
    server.handle(|Halve(n)| async move { if n % 2 == 0 { Ok(n / 2) } else { Err(SqlError::internal("odd")) } });
    assert_eq!(client.call(&address, &Halve(8)).await.unwrap(), 4);
    assert!(matches!(client.call(&address, &Halve(7)).await, Err(CallError::Refused(error)) if error.message == "odd"));
    assert!(matches!(stranger.call(&address, &Halve(8)).await, Err(CallError::NotSent(_))));
}

#[tokio::test]
async fn giving_up_on_a_call_cancels_its_handler() {
    let ((client, _), (server, address)) = (peer(1).await, peer(1).await);
    let (started, mut starts) = mpsc::unbounded_channel();
    server.handle(move |Halve(_)| {
        let (alive, watch) = tokio::sync::oneshot::channel::<()>();
        started.send(watch).unwrap();
        async move { (std::future::pending().await, alive).0 }
    });
    let handler = tokio::select! {
        _ = client.call(&address, &Halve(8)) => unreachable!(),
        handler = starts.recv() => handler.unwrap(),
    };
    assert!(handler.await.is_err());
}

struct Echo(Bytes);

model::declare_format!(call Echo(0 => bytes: Bytes));

impl Call for Echo {
    type Reply = Bytes;
    const NAME: &'static str = "echo";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Files;
}

#[tokio::test]
async fn a_sender_that_is_starved_for_a_while_is_not_taken_for_one_that_has_gone() {
    let sites = [Site::Segment(SegmentId(0)), Site::Coordinator];
    let (here, address) = peer(1).await;
    // This peer has one thread, so while that sleeps only its kernel answers.
    let starved = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (there, its_address) = starved.spawn(peer(1)).await.unwrap();
    let routes = vec![(sites[0], address), (sites[1], its_address)];
    let id = QueryId { term: Term(1), sequence: 1, attempt: 0 };
    let open = |network: &Arc<Network>, site| {
        network.streams(id, site, routes.clone(), 1 << 20, 2, Account::standalone(1 << 30))
    };
    let receiver = open(&here, sites[0]).receiver(MOTION, &sites[1..]);
    let sender = open(&there, sites[1]).sender(MOTION, &sites[..1]);
    starved.spawn(async move {
        std::thread::sleep(std::time::Duration::from_secs(16));
        sender.send(0, &numbers(0..10), true).await.unwrap();
    });
    let rows = receiver.next().await;
    starved.shutdown_background();
    assert_eq!(rows.unwrap().unwrap().rows(), 10);
}

#[tokio::test]
async fn a_starved_peer_whose_kernel_still_acknowledges_has_no_stalled_link() {
    let (here, _) = peer(1).await;
    let starved = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (there, address) = starved.spawn(peer(1)).await.unwrap();
    there.handle(|Echo(bytes)| async move { Ok(bytes) });
    here.call(&address, &Echo(Bytes::new())).await.unwrap();
    // It keeps its only thread until a routine check of the connection has gone unanswered for a round.
    let (began, has_begun) = tokio::sync::oneshot::channel();
    starved.spawn(async move {
        began.send(()).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(18));
    });
    has_begun.await.unwrap();
    let answer = here.call(&address, &Echo(Bytes::new())).await;
    starved.shutdown_background();
    answer.unwrap();
    assert!(here.take_stalled_peers().is_empty());
}

#[tokio::test]
async fn a_peer_that_is_too_starved_to_greet_a_dialler_has_no_stalled_link() {
    let (here, _) = peer(1).await;
    let starved = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = starved.local_addr().unwrap().to_string();
    assert!(here.call(&address, &Halve(8)).await.is_err());
    assert_eq!(here.failed_dials(), [(address, std::time::Duration::ZERO)]);
    assert!(here.take_stalled_peers().is_empty());
}

#[tokio::test]
async fn a_peer_whose_proof_arrives_and_whose_certificate_does_not_has_a_stalled_link() {
    let dir = tempfile::tempdir().unwrap();
    let folder = SecretsFolder::beside(&dir.path().join("cluster.toml"));
    let loopback = ClusterConfig::loopback(ClusterId(1), 3, 1, 5432).unwrap();
    let config = ClusterConfig { internal_tls: Some(true), ..loopback };
    folder.make(&config, &[]).unwrap();
    let credentials = Secrets::read(&folder.member_file()).unwrap().credentials(&config).unwrap();
    let here = Network::new(credentials.clone());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let prove_and_say_no_more = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        credentials.challenge(&mut stream, &address).await.unwrap();
        stream
    };
    let (outcome, _still_open) = tokio::join!(here.call(&address, &Halve(8)), prove_and_say_no_more);
    assert!(outcome.is_err());
    assert_eq!(here.take_stalled_peers(), [address].into());
}

/// Holds this process's connections to `address` to 20 kB a second, as BBR does after a spell of loss.
fn make_connections_crawl(address: &str) {
    use nix::libc::{SO_MAX_PACING_RATE, SOL_SOCKET, setsockopt};
    let rate: u32 = 20_000;
    for entry in std::fs::read_dir("/proc/self/fd").unwrap() {
        let descriptor = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
        // SAFETY: if another test has closed this descriptor meanwhile, asking for its peer only fails.
        let socket = unsafe { std::os::fd::BorrowedFd::borrow_raw(descriptor) };
        let peer = socket2::SockRef::from(&socket).peer_addr().ok().and_then(|peer| peer.as_socket());
        if peer.is_some_and(|peer| peer.to_string() == address) {
            // SAFETY: the pointer and the length describe one live integer.
            let outcome =
                unsafe { setsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, (&raw const rate).cast(), 4) };
            assert_eq!(outcome, 0);
        }
    }
}

#[tokio::test]
async fn a_connection_that_crawls_on_a_sound_network_is_replaced() {
    let ((client, _), (server, address)) = (peer(1).await, peer(1).await);
    server.handle(|Echo(bytes)| async move { Ok(bytes) });
    let long_call = Echo(vec![0; 8 << 20].into());
    client.call(&address, &long_call).await.unwrap();
    make_connections_crawl(&address);
    // At that rate it would take seven minutes.
    let outcome = tokio::time::timeout(std::time::Duration::from_secs(90), client.call(&address, &long_call)).await;
    assert!(matches!(outcome.expect("the call still hangs"), Err(CallError::Lost(_))));
    client.call(&address, &long_call).await.unwrap();
}

/// They are far larger than a socket's buffer, and together larger than the room for frames that are arriving.
#[tokio::test(flavor = "multi_thread")]
async fn long_and_short_frames_cross_whole_in_both_directions_at_once_with_and_without_tls() {
    let dir = tempfile::tempdir().unwrap();
    let folder = SecretsFolder::beside(&dir.path().join("cluster.toml"));
    for internal_tls in [Some(false), Some(true)] {
        let config = ClusterConfig { internal_tls, ..ClusterConfig::loopback(ClusterId(1), 3, 1, 5432).unwrap() };
        folder.make(&config, &[]).unwrap();
        let network = || Network::new(Secrets::read(&folder.member_file()).unwrap().credentials(&config).unwrap());
        let (server, clients) = (network(), [(); 3].map(|()| network()));
        server.handle(|Echo(bytes)| std::future::ready(Ok(bytes)));
        let address = &server.listen("127.0.0.1:0").await.unwrap().to_string();
        let echo = async |(client, length): (&Arc<Network>, usize)| {
            let bytes: Bytes = (0..length).map(|n| (n % 251) as u8).collect();
            assert!(client.call(address, &Echo(bytes.clone())).await.unwrap() == bytes);
        };
        let lengths = [30 << 20, 0, 1, 16_384, 65_536, 1 << 20, 7];
        join_all(clients.iter().flat_map(|client| lengths.map(|length| (client, length))).map(echo)).await;
    }
}
