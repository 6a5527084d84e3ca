//! A real S3-compatible server on loopback: MinIO, which `scripts/install-test-tools` installs.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::json;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::eventually;
use crate::ports::Ports;

const BUCKET: &str = "ledgerline";
const KEY_ID: &str = "testbed";
const SECRET_KEY: &str = "only-for-tests";
/// Kills the server when its own input closes, which it does however the test ends.
const SUPERVISOR: &str = r#""$0" server --quiet --address "$1" "$2" & read _; kill -9 $!; wait"#;

pub struct ObjectServer {
    supervisor: Option<Child>,
    dir: TempDir,
    ports: Ports,
}

impl ObjectServer {
    /// Returns once it serves one empty bucket.
    pub async fn start() -> ObjectServer {
        let ports = eventually("a port is free", async || Ports::try_reserve(1)).await;
        let dir = tempfile::Builder::new().prefix("ledgerline-objects-").tempdir().expect("a temporary folder");
        std::fs::create_dir(dir.path().join(BUCKET)).expect("the bucket's folder");
        let mut server = ObjectServer { supervisor: None, dir, ports };
        server.restart().await;
        server
    }

    pub fn url(&self, prefix: &str) -> String {
        format!("s3://{BUCKET}/{prefix}")
    }

    /// The variables that lead a client to this server. With the keys given, it looks nowhere else for credentials.
    pub fn environment(&self) -> Vec<(&'static str, String)> {
        let endpoint = format!("http://{}", self.address());
        vec![
            ("AWS_ENDPOINT", endpoint.clone()),
            ("AWS_ENDPOINT_URL", endpoint.clone()),
            ("AWS_ENDPOINT_URL_S3", endpoint),
            ("AWS_ALLOW_HTTP", "true".to_owned()),
            ("AWS_REGION", "us-east-1".to_owned()),
            ("AWS_ACCESS_KEY_ID", KEY_ID.to_owned()),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.to_owned()),
            ("NO_PROXY", "127.0.0.1".to_owned()),
        ]
    }

    /// Lets anyone read the objects beneath a prefix.
    pub fn make_public(&self, prefix: &str) {
        let resource = format!("arn:aws:s3:::{BUCKET}/{prefix}/*");
        let statement = json!({"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": resource});
        let policy = json!({"Version": "2012-10-17", "Statement": [statement]}).to_string();
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--request", "PUT"]);
        curl.args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &format!("{KEY_ID}:{SECRET_KEY}")]);
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--data", &policy]);
        assert!(curl.arg(format!("http://{}/{BUCKET}?policy=", self.address())).status().expect("curl").success());
    }

    /// `kill -9`. Returns once it has gone.
    pub fn kill(&mut self) {
        if let Some(mut supervisor) = self.supervisor.take() {
            // Waiting closes its input.
            let _ = supervisor.wait();
        }
    }

    pub async fn restart(&mut self) {
        self.kill();
        let installed = || Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/minio/bin/minio");
        let program = std::env::var_os("MINIO").map_or_else(installed, PathBuf::from);
        assert!(program.exists(), "{} is missing; run scripts/install-test-tools", program.display());
        let mut command = Command::new("sh");
        command.args(["-c", SUPERVISOR]).arg(program).arg(self.address()).arg(self.dir.path());
        command.env("MINIO_ROOT_USER", KEY_ID).env("MINIO_ROOT_PASSWORD", SECRET_KEY);
        command.env("MINIO_BROWSER", "off").env("MINIO_UPDATE", "off");
        self.supervisor = Some(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().expect("sh"));
        eventually("the object server takes writes", async || self.check_health().await).await;
    }

    fn address(&self) -> String {
        format!("127.0.0.1:{}", self.ports.first)
    }

    async fn check_health(&self) -> Option<()> {
        let mut stream = TcpStream::connect(self.address()).await.ok()?;
        stream.write_all(b"GET /minio/health/cluster HTTP/1.0\r\nHost: localhost\r\n\r\n").await.ok()?;
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.ok()?;
        reply.starts_with("HTTP/1.0 200").then_some(())
    }
}

impl Drop for ObjectServer {
    fn drop(&mut self) {
        self.kill();
    }
}
