//! Only members get into internal ports, a stranger costs little, and secrets stay where they were put.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use coordinator::CheckWatermark;
use interconnect::{CallError, Credentials, Network};
use model::call::{Address, Call, TrafficClass};
use model::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Message, Sampler, Write};
use model::config::{ClusterConfig, Generations};
use model::version::FormatVersion;
use model::{CommitNumber, CoordinatorId, Epoch, HostId, QueryId, SegmentId, Slot, SqlState, Term, TxnId};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use protocol::{Declined, Heartbeat, LayoutChange, Membership, OpenTransactions, TermRecord, Watermark};
use testbed::{Cluster, Role, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use trust::{Secrets, SecretsFolder};

use crate::LEDGERLINE;
use crate::commands::{assert_refused, write_config};

/// The version and a nonce.
const CHALLENGE_BYTES: usize = 36;

/// No process answers this, but any will tell a member so.
struct Knock;

model::declare_format!(call Knock {});

impl Call for Knock {
    type Reply = ();
    const NAME: &'static str = "knock";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

async fn start(flags: &[&str]) -> (Cluster, ClusterConfig, Credentials) {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    cluster.try_up(flags).await.unwrap();
    cluster.await_health().await;
    let file = cluster.dir().join("cluster.toml");
    let config = ClusterConfig::from_toml(&fs::read_to_string(&file).unwrap()).unwrap();
    let credentials = credentials_in(&SecretsFolder::beside(&file), &config);
    (cluster, config, credentials)
}

fn credentials_in(folder: &SecretsFolder, config: &ClusterConfig) -> Credentials {
    Secrets::read(&folder.member_file()).unwrap().credentials(config).unwrap()
}

fn copies(config: &ClusterConfig) -> impl Iterator<Item = Address> {
    config.host_ids().flat_map(|host| [0, 1].map(|slot| config.slot_address(host, Slot(slot))))
}

fn internal_ports(config: &ClusterConfig) -> impl Iterator<Item = Address> {
    let coordinators =
        config.coordinator_ids().flat_map(|id| [config.coordinator_address(id), config.motion_address(id)]);
    coordinators.chain(config.host_ids().map(|host| config.host_process_address(host))).chain(copies(config))
}

/// An order to the primary of segment 0 to be nobody, from a leader or an epoch that is yet to come.
fn order_from_the_future(term: u64, epoch: u64) -> Heartbeat {
    Heartbeat {
        segment: SegmentId(0),
        membership: Membership { epoch: Epoch(epoch), ..Membership::default() },
        after: CommitNumber(0),
        commits: Vec::new(),
        digests: Vec::new(),
        terms: Vec::new(),
        open: OpenTransactions { term: Term(term), ..OpenTransactions::default() },
        horizon: CommitNumber(0),
        history: None,
        live_storages: None,
        version: FormatVersion::FIRST,
        defers_backfill: false,
        wanted_free_bytes: 0,
        source_archives: Vec::new(),
        probes: None,
        unlinked: Vec::new(),
        archive: None,
    }
}

/// All that the other end says before it hangs up, or resets the connection.
async fn last_words(mut socket: TcpStream) -> Vec<u8> {
    let mut said = Vec::new();
    let _ = socket.read_to_end(&mut said).await;
    said
}

#[tokio::test]
async fn every_internal_port_turns_away_a_stranger_who_knows_all_but_the_secret() {
    for flags in [&[][..], &["--tls"]] {
        let (cluster, config, credentials) = start(flags).await;
        let others = SecretsFolder::beside(&cluster.scratch("other.toml"));
        others.make(&config, &[]).unwrap();
        let (member, stranger) = (Network::new(credentials), Network::new(credentials_in(&others, &config)));
        for address in internal_ports(&config) {
            assert!(matches!(member.call(&address, &Knock).await, Err(CallError::Refused(_))), "{address}");
            let forged = stranger.call(&address, &order_from_the_future(1 << 40, 1 << 40)).await;
            assert!(matches!(forged, Err(CallError::NotSent(_))), "{address}");

            let mut socket = TcpStream::connect(&address).await.unwrap();
            socket.write_all(&[0; 64]).await.unwrap();
            assert_eq!(last_words(socket).await.len(), CHALLENGE_BYTES, "{address}");
        }
        assert!(cluster.status().await.healthy);
    }
}

#[tokio::test]
async fn a_handshake_that_worked_once_does_not_work_again() {
    let (_cluster, config, credentials) = start(&[]).await;
    for address in internal_ports(&config) {
        let mut first = TcpStream::connect(&address).await.unwrap();
        let (mut member, mut tap) = tokio::io::duplex(256);
        let mut overheard = [0; 64];
        let relay = async {
            tokio::io::copy(&mut (&mut first).take(CHALLENGE_BYTES as u64), &mut tap).await?;
            tap.read_exact(&mut overheard).await?;
            first.write_all(&overheard).await?;
            tokio::io::copy(&mut (&mut first).take(32), &mut tap).await
        };
        tokio::try_join!(credentials.answer(&mut member, &address), relay).unwrap();

        let mut second = TcpStream::connect(&address).await.unwrap();
        second.write_all(&overheard).await.unwrap();
        second.shutdown().await.unwrap();
        assert_eq!(last_words(second).await.len(), CHALLENGE_BYTES, "{address}");
    }
}

#[tokio::test]
async fn whoever_takes_over_a_members_connection_after_its_proof_does_not_get_through_tls() {
    let (cluster, config, credentials) = start(&["--tls"]).await;
    let others = SecretsFolder::beside(&cluster.scratch("other.toml"));
    others.make(&config, &[]).unwrap();
    let address = config.slot_address(HostId(0), Slot(0));
    for (speaker, is_let_in) in [(credentials.clone(), true), (credentials_in(&others, &config), false)] {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        credentials.answer(&mut socket, &address).await.unwrap();
        assert_eq!(speaker.tls().unwrap().connect(socket).await.is_ok(), is_let_in);
    }
}

#[tokio::test]
async fn a_client_cannot_pose_as_a_standby() {
    let (_cluster, config, _) = start(&[]).await;
    let packet = |body: &[u8]| [&(4 + body.len() as u32).to_be_bytes(), body].concat();
    let claim = packet(&[&(1234u32 << 16 | 9000).to_be_bytes()[..], b"\x01127.0.0.1:1"].concat());
    for id in config.coordinator_ids() {
        let mut socket = TcpStream::connect(config.sql_address(id)).await.unwrap();
        socket.write_all(&[&claim[..], &[0; 64], &packet(b"\0\x03\0\0user\0ledgerline\0\0")].concat()).await.unwrap();
        socket.shutdown().await.unwrap();
        assert!(last_words(socket).await.len() <= CHALLENGE_BYTES);
    }
}

#[tokio::test]
async fn strangers_who_sit_on_sockets_hold_few_and_shut_nobody_out() {
    const SQUATTERS: usize = 1500;
    let (_, max_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, max_files, max_files).unwrap();
    let (cluster, config, _) = start(&[]).await;
    let status = cluster.status().await;
    let standby = CoordinatorId(status.one(Role::Standby).host[1..].parse().unwrap());
    let mut squatters = Vec::new();
    for _ in 0..SQUATTERS {
        squatters.push(TcpStream::connect(config.sql_address(standby)).await.unwrap());
    }
    let is_open =
        |socket: &&TcpStream| socket.try_read(&mut [0]).is_err_and(|e| e.kind() == std::io::ErrorKind::WouldBlock);
    let still_open = || squatters.iter().filter(is_open).count();
    eventually("some have been put out", async || (still_open() <= 1024).then_some(())).await;
    assert_eq!(cluster.connect().await.value("SELECT 1").await, "1");
    assert!(still_open() > 0, "they were put out by the clock, and not by their number");
    status.assert_within_memory_caps();
}

#[tokio::test]
async fn a_members_unfinished_frames_do_not_take_a_process_over_its_cap() {
    let (cluster, config, credentials) = start(&[]).await;
    let (status, body) = (cluster.status().await, vec![0; 60 << 20]);
    let flood = async |address: Address| {
        let mut sockets = Vec::new();
        for _ in 0..5 {
            let mut socket = TcpStream::connect(&address).await.unwrap();
            credentials.answer(&mut socket, &address).await.unwrap();
            socket.write_u64_le(body.len() as u64 + 1).await.unwrap();
            socket.write_all(&body).await.unwrap();
            sockets.push(socket);
        }
    };
    tokio::join!(flood(config.host_process_address(HostId(0))), flood(config.slot_address(HostId(0), Slot(0))));
    status.assert_within_memory_caps();
}

#[tokio::test]
async fn a_copy_that_is_ahead_of_the_leader_is_not_called_healthy_and_comes_back() {
    for (term, epoch) in [(0, 1 << 40), (1 << 40, 0)] {
        let (cluster, config, credentials) = start(&[]).await;
        let session = cluster.connect().await;
        session.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)").await;
        let (before, member) = (cluster.status().await, Network::new(credentials));
        for address in copies(&config) {
            // A copy follows an order only if it covers the copy's watermark.
            let mut order = order_from_the_future(term, epoch);
            if let Ok(Err(Declined(watermark))) = member.call(&address, &order).await {
                let Watermark { applied, txn } = watermark;
                order.terms.push(TermRecord { term: txn.term, nonce: txn.nonce(), last_commit: applied });
                assert!(!matches!(member.call(&address, &order).await, Ok(Err(Declined(_)))));
            }
        }
        // On a slow machine, the repair may be over before anyone has looked.
        let status = cluster.status().await;
        assert!(!status.healthy || status.epoch > before.epoch);
        cluster.await_health().await;
        assert_eq!(session.value("SELECT count(*) FROM t").await, "1000");
        session.run("INSERT INTO t SELECT * FROM t").await;
    }
}

/// Some bytes, under the name of [`CheckWatermark`].
struct Garbled(Vec<u8>);

model::declare_format!(call Garbled(0 => bytes: Vec<u8>));

impl Call for Garbled {
    type Reply = bool;
    const NAME: &'static str = CheckWatermark::NAME;
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// Claims that a host holds a commit of a term which is yet to come.
fn unknown_watermark(config: &ClusterConfig, host: HostId) -> CheckWatermark {
    let watermark = Watermark { applied: CommitNumber(1), txn: TxnId::new(Term(1 << 20), 0, 0) };
    CheckWatermark { config_digest: config.digest(), segment: SegmentId(0), host, watermark }
}

async fn leaders_address(cluster: &Cluster, config: &ClusterConfig) -> Address {
    config.coordinator_address(CoordinatorId(cluster.status().await.one(Role::Coordinator).host[1..].parse().unwrap()))
}

#[tokio::test]
async fn a_garbled_watermark_does_not_stop_the_cluster() {
    let (cluster, config, credentials) = start(&[]).await;
    let (leader, member) = (leaders_address(&cluster, &config).await, Network::new(credentials));
    assert!(member.call(&leader, &Garbled(vec![0u8; 5])).await.is_err());
    let other_shape = model::codec::from_bytes(&[0]).unwrap();
    let of_other_shape = CheckWatermark { config_digest: other_shape, ..unknown_watermark(&config, HostId(0)) };
    assert!(member.call(&leader, &of_other_shape).await.is_err());
    assert!(member.call(&leader, &unknown_watermark(&config, HostId(3))).await.is_err());
    cluster.connect().await.run("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_transaction_that_is_open_when_lost_commits_come_to_light_does_not_commit() {
    let (cluster, config, credentials) = start(&[]).await;
    let (leader, member) = (leaders_address(&cluster, &config).await, Network::new(credentials));
    let session = cluster.connect().await;
    session.run("BEGIN; CREATE TABLE t AS SELECT 1 AS n").await;
    assert!(!member.call(&leader, &unknown_watermark(&config, HostId(0))).await.unwrap());
    let refusal = session.error("COMMIT").await;
    assert!(refusal.contains("57P03"), "{refusal}");
}

#[tokio::test]
async fn a_dropped_copy_may_not_be_deleted_on_what_its_members_said_before() {
    let (cluster, config, credentials) = start(&[]).await;
    let leader = leaders_address(&cluster, &config).await;
    let member = Network::new(credentials);
    cluster.connect().await.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 100) n").await;
    let copies = cluster.status().await.copies_of(0);
    let identity = segment::Identity { cluster: config.cluster_id, segment: SegmentId(0) };
    let watermark = segment::watermark_in(&copies.0[0].dir, identity).unwrap().unwrap();
    let question = CheckWatermark { watermark, ..unknown_watermark(&config, HostId(0)) };
    eventually("the leader allows it", async || member.call(&leader, &question).await.unwrap().then_some(())).await;
    copies.pause();
    assert!(!member.call(&leader, &question).await.unwrap());
    copies.resume();
}

/// One of Raft's heartbeats, as it is on the wire.
struct EmptyAppend {
    /// The term, the leader, and whether it has been elected.
    vote: (u64, CoordinatorId, bool),
    entries: Vec<()>,
}

model::declare_format!(call EmptyAppend { 0 => vote: (u64, CoordinatorId, bool), 1 => entries: Vec<()> });

impl Call for EmptyAppend {
    type Reply = Result<Option<()>, ()>;
    const NAME: &'static str = "raft.append";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

#[tokio::test]
async fn a_raft_message_that_no_coordinator_could_have_sent_is_refused() {
    let (cluster, config, credentials) = start(&[]).await;
    let (status, member) = (cluster.status().await, Network::new(credentials));
    let id_of = |role| CoordinatorId(status.one(role).host[1..].parse().unwrap());
    let (leader, standby, term) = (id_of(Role::Coordinator), id_of(Role::Standby), status.term.unwrap() + 10);
    for (sender, is_elected, is_possible) in
        [(standby, true, false), (CoordinatorId(3), true, false), (leader, false, false), (leader, true, true)]
    {
        let heartbeat = EmptyAppend { vote: (term, sender, is_elected), entries: Vec::new() };
        assert_eq!(member.call(&config.coordinator_address(standby), &heartbeat).await.is_ok(), is_possible);
    }
    cluster.await_status("that term has a leader", |status| status.healthy && status.term >= Some(term)).await;
    cluster.assert_nothing_panicked();
}

/// The requests with which a standby opens a link and changes the layout, as they are on the wire.
struct OpenLink {
    attestation: Attestation,
    sessions: Vec<()>,
}

struct Attestation {
    term: Term,
    fence: Fence,
}

struct Fence {
    from: CoordinatorId,
    generations: Generations,
}

struct Opened {
    link: u64,
}

struct ChangeLayout {
    link: u64,
    change: LayoutChange,
}

model::declare_format!(call OpenLink { 0 => attestation: Attestation, 1 => sessions: Vec<()> });
model::declare_format!(struct Attestation { 0 => term: Term, 1 => fence: Fence });
model::declare_format!(struct Fence { 0 => from: CoordinatorId, 1 => generations: Generations });
model::declare_format!(struct Opened { 0 => link: u64 });
model::declare_format!(call ChangeLayout { 0 => link: u64, 1 => change: LayoutChange });

impl Call for OpenLink {
    type Reply = Opened;
    const NAME: &'static str = "leader.open_link";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

impl Call for ChangeLayout {
    type Reply = model::Result<()>;
    const NAME: &'static str = "leader.change_layout";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

#[tokio::test]
async fn a_request_to_move_a_coordinator_that_does_not_exist_is_refused() {
    let (cluster, config, credentials) = start(&[]).await;
    let member = Network::new(credentials);
    // The standby whose name this borrows may take its link back at any time.
    let outcome = eventually("the leader has considered it", async || {
        let status = cluster.await_health().await;
        let id_of = |role| CoordinatorId(status.one(role).host[1..].parse().unwrap());
        let leader = config.motion_address(id_of(Role::Coordinator));
        let fence = Fence { from: id_of(Role::Standby), generations: config.generations() };
        let attestation = Attestation { term: Term(status.term?), fence };
        let Opened { link } = member.call(&leader, &OpenLink { attestation, sessions: Vec::new() }).await.ok()?;
        let change = LayoutChange::MoveCoordinator { coordinator: CoordinatorId(3), from: HostId(0), to: HostId(1) };
        member.call(&leader, &ChangeLayout { link, change }).await.ok()
    })
    .await;
    assert_eq!(outcome.unwrap_err().message, "there is no such coordinator");
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn beyond_loopback_a_host_refuses_to_start_without_authentication() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let mut config = cluster.config().clone();
    // An address for documentation. The host is refused before it would dial anyone.
    config.hosts[2].address = "192.0.2.1".to_owned();
    let host = async |config| cluster.ledgerline(&["host", &write_config(&cluster, config), "--name=h0"]).await;
    assert_refused(host(&config).await, "Run `ledgerline secrets --config");
    let open_to_all = ClusterConfig { authentication: Some(false), ..config.clone() };
    assert_refused(host(&open_to_all).await, "`ledgerline secrets`");
    assert!(!cluster.dir().exists() && !cluster.scratch("secrets").exists());
}

#[tokio::test]
async fn secrets_that_anyone_can_read_or_that_are_damaged_are_refused_and_not_quoted() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let (config, file) = (write_config(&cluster, cluster.config()), cluster.scratch("secrets/member.toml"));
    assert!(std::process::Command::new(LEDGERLINE).args(["secrets", &config]).output().unwrap().status.success());
    let host = async || cluster.ledgerline(&["host", &config, "--name=h0"]).await;

    fs::set_permissions(&file, Permissions::from_mode(0o604)).unwrap();
    assert_refused(host().await, "chmod 600");
    fs::set_permissions(&file, Permissions::from_mode(0o600)).unwrap();
    fs::write(&file, "membership_key = \"hunter2").unwrap();
    let complaint = host().await.unwrap_err();
    assert!(complaint.contains("is damaged") && !complaint.contains("hunter2"), "{complaint}");
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| files_under(&path).into_iter().chain([path])).collect()
}

#[tokio::test]
async fn no_secret_is_in_a_log_a_command_line_a_report_or_a_file_that_others_can_read() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let mut up = cluster.command(&cluster.dir(), &["up", "--detach", "--hosts=3", "--segments-per-host=1"]);
    up.args(["--tls", "--authentication", "--port", &cluster.port().to_string()]).env("RUST_LOG", "trace,openraft=off");
    let up = up.output().await.unwrap();
    assert!(up.status.success(), "{up:?}");
    let read = |name: &str| fs::read_to_string(cluster.dir().join("secrets").join(name)).unwrap();
    let password = read("password").trim().to_owned();
    for (guess, is_right) in [(format!("{password}?"), false), (password.clone(), true)] {
        let mut psql = tokio::process::Command::new("psql");
        let psql = psql.args(["-Xw", &cluster.dsn(), "-c", "CREATE TABLE t AS SELECT 1 AS n"]).env("PGPASSWORD", guess);
        assert_eq!(psql.output().await.unwrap().status.success(), is_right);
    }

    let keys = read("member.toml") + &read("ca.key");
    let settings = keys.lines().filter(|line| line.starts_with("membership_key") || line.starts_with("superuser_"));
    let mut secrets: Vec<_> = settings.map(|line| line.split('"').nth(1).unwrap()).collect();
    // The first line of a private key is much like any other's.
    secrets.extend(keys.split("BEGIN PRIVATE KEY").skip(1).map(|key| key.lines().nth(2).unwrap()));
    secrets.push(&password);
    assert_eq!(secrets.len(), 6);
    let assert_clean = |place: &str, bytes: &[u8]| {
        let text = String::from_utf8_lossy(bytes);
        assert!(!secrets.iter().any(|secret| text.contains(secret)), "a secret is in {place}");
    };

    assert_clean("what `up` printed", &[up.stdout, up.stderr].concat());
    for report in [&["status"][..], &["status", "--json"]] {
        assert_clean("the status", cluster.ledgerline(report).await.unwrap().as_bytes());
    }
    for pid in cluster.status().await.processes.iter().filter_map(|process| process.pid) {
        for what in ["cmdline", "environ"] {
            assert_clean(what, &fs::read(format!("/proc/{pid}/{what}")).unwrap());
        }
    }
    cluster.down().await;
    for path in files_under(&cluster.dir()) {
        let is_private = fs::metadata(&path).unwrap().permissions().mode() & 0o077 == 0;
        assert!(is_private || path == cluster.dir().join("cluster.toml"), "others can read {}", path.display());
        if path.is_file() && !path.parent().unwrap().ends_with("secrets") {
            assert_clean(&path.display().to_string(), &fs::read(&path).unwrap());
        }
    }
}

/// The call that runs a job, cut short after its plan's first operator: a VALUES of so many rows without columns.
struct HugeJob {
    rows: usize,
}

impl Format for HugeJob {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        encoder.array(3)?.array(8)?;
        QueryId::sample(&mut Sampler::default()).encode(encoder)?;
        // The plan, its root, the root's id, and the operator with its number and its columns.
        encoder.array(3)?.array(5)?.u8(1)?.array(3)?.u8(2)?.array(0)?;
        // Each empty row is one byte, and decodes to 24.
        encoder.array(self.rows as u64)?.writer_mut().write_all(&vec![0x80; self.rows]).map_err(EncodeError::<W>::write)
    }

    fn decode(_: &mut Decoder<'_>, _: &mut Budget) -> Result<Self, DecodeError> {
        unreachable!("it is only sent")
    }

    fn sample(_: &mut Sampler) -> Self {
        HugeJob { rows: 0 }
    }
}

impl Message for HugeJob {
    const SINCE: FormatVersion = FormatVersion::FIRST;
}

impl Call for HugeJob {
    type Reply = ();
    const NAME: &'static str = "run_job";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

#[tokio::test]
async fn calls_that_would_decode_to_more_than_the_memory_cap_are_refused() {
    let (cluster, config, credentials) = start(&[]).await;
    let before = cluster.status().await;
    let segment = &config.slot_address(HostId(0), Slot(0));
    let refusal_of = async |rows| match Network::new(credentials.clone()).call(segment, &HugeJob { rows }).await {
        Err(CallError::Refused(error)) => error.state,
        other => panic!("{other:?}"),
    };
    let alone = refusal_of(60 << 20).await;
    // Each of these would fit by itself.
    let together = futures::future::join_all([5 << 20; 8].map(refusal_of)).await;
    before.assert_within_memory_caps();
    assert_eq!(alone, SqlState::OUT_OF_MEMORY);
    assert!(together.iter().all(|state| [SqlState::OUT_OF_MEMORY, SqlState::DATA_CORRUPTED].contains(state)));
    for process in &before.processes {
        println!("{:?} on {} peaked at {} MiB", process.role, process.host, process.peak_memory_bytes().unwrap() >> 20);
    }

    // An honest plan of several megabytes still runs.
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT n, md5(n::text) AS memo FROM generate_series(1, 100) n").await;
    let list: Vec<_> = (0..40_000).map(|n| format!("'{n:064}'")).collect();
    assert_eq!(session.value(&format!("SELECT count(*) FROM t WHERE memo NOT IN ({})", list.join(","))).await, "100");
    before.assert_within_memory_caps();
    cluster.assert_nothing_panicked();
}
