//! Creates and supervises the node's PostgreSQL server.
//!
//! The data directory holds only a cache of the catalog and temporary data. It is created afresh at every start, and
//! the extension fills the catalog from storage, so a restart, an old disk and an empty disk are one case.

mod account;
mod connection_settings;
mod installation;
mod private_view;
mod settings;
mod settings_check;
mod template;

use std::cell::Cell;
use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use waterline_protocol::NodeContext;
use waterline_protocol::config::Secret;
use waterline_protocol::reloader::RELOAD_INTERVAL;
use waterline_types::{Lsn, fail_points};

use crate::frontend::probe_postmaster;
use account::Account;
use connection_settings::ConnectionSettings;
pub use installation::Installation;
pub use settings::quote_literal;
pub use settings_check::check_postgres_settings;
use template::Template;

/// Puts a backend's heap in transparent huge pages. A backend wakes with a cold TLB and cold page tables, so this saves
/// a tenth of its CPU time for about 2 MiB of memory (`journal/decisions/backend-cpu.md`).
const MALLOC_TUNABLES: &str = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=4194304:glibc.malloc.mxfast=0";
/// The extension creates this file in the data directory once its catalog has caught up.
const READY_FILE: &str = "waterline.ready";
/// The extension writes the reason why its catalog cannot catch up to this file.
const PROBLEM_FILE: &str = "waterline.problem";
/// The extension reads the password for its connections to other compute nodes from this file.
const PEER_PASSWORD_FILE: &str = "waterline.peer_password";
/// In the node's directory, which is the parent of PostgreSQL's working directory.
const GATEWAY_SOCKET_FILE: &str = "gateway.sock";
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a start waits for the PostgreSQL processes that have outlived a killed node.
const ORPHAN_EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const EXTENSION_CONTROL: &str = "default_version = '1'\nschema = pg_catalog\ncomment = 'Waterline storage'\n";

pub struct Instance {
    pub connection_settings: ConnectionSettings,
    /// The past position whose catalog the server keeps, instead of following the cluster.
    pub catalog_lsn: Option<Lsn>,
    context: NodeContext,
    installation: Installation,
    account: Account,
    data_directory: PathBuf,
    node_directory: File,
}

pub struct Server<'a> {
    instance: &'a Instance,
    postmaster: Child,
}

impl Instance {
    pub fn new(context: &NodeContext) -> anyhow::Result<Self> {
        let installation = Installation::find()?;
        let node_directory = &context.node.data_directory;
        std::fs::create_dir_all(node_directory).with_context(|| format!("cannot create {node_directory:?}"))?;
        let node_directory = node_directory.canonicalize()?;
        let data_directory = node_directory.join("postgres");
        // Every start replaces the directory. The socket file precedes its first creation, but a copy may lack it.
        anyhow::ensure!(
            data_directory.read_dir().map_or(true, |mut entries| entries.next().is_none())
                || node_directory.join(GATEWAY_SOCKET_FILE).exists()
                || data_directory.join(PEER_PASSWORD_FILE).exists(),
            "{} was not created by a compute node, which would delete it; set another data_directory",
            data_directory.display()
        );
        let account = Account::select(&node_directory, &installation)?;
        Ok(Self {
            connection_settings: ConnectionSettings::new(context)?,
            catalog_lsn: None,
            context: context.clone(),
            installation,
            account,
            data_directory,
            node_directory: File::open(node_directory)?,
        })
    }

    /// A socket's path is limited to 107 bytes, so both sides avoid the full path of the node's directory.
    fn get_short_path(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.node_directory.as_raw_fd()).into()
    }

    pub fn get_postgres_socket_path(&self) -> PathBuf {
        self.get_short_path(&format!("postgres/.s.PGSQL.{}", self.connection_settings.port))
    }

    pub fn get_base_directory(&self) -> PathBuf {
        self.data_directory.join("base")
    }

    pub fn bind_gateway_socket(&self) -> anyhow::Result<UnixListener> {
        self.bind_socket(GATEWAY_SOCKET_FILE)
    }

    /// Binds a socket in the node's directory, to which only PostgreSQL's account can connect.
    pub fn bind_socket(&self, name: &str) -> anyhow::Result<UnixListener> {
        let path = self.get_short_path(name);
        if path.exists() {
            std::fs::remove_file(&path)?;
        }
        let listener = UnixListener::bind(&path).with_context(|| format!("cannot bind the socket {name}"))?;
        self.account.take_ownership(&path)?;
        Ok(listener)
    }

    pub async fn start_server(&self) -> anyhow::Result<Server<'_>> {
        self.create_data_directory().await?;
        self.initialize_catalog().await?;
        self.set_postgres_password().await?;
        self.write_configuration(&self.context.node.postgres_settings)?;
        let mut command = self.build_command("postgres");
        // The catalog is complete, and COPY needs `PATH` to find a program.
        command.envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.envs(fail_points::get_directory().map(|path| (fail_points::DIRECTORY_VARIABLE, path)));
        command.stdin(crate::block_slots::open_table_file()?);
        let postmaster = command.env("GLIBC_TUNABLES", MALLOC_TUNABLES).spawn()?;
        Ok(Server { instance: self, postmaster })
    }

    fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(self.installation.get_program(program));
        // A `PATH` without `locale` keeps the machine's locales, which differ between nodes, out of the catalog.
        command.env_clear().env("PATH", self.installation.get_program("")).env("LC_ALL", "C").env("TZ", "UTC");
        command.env("PGDATA", &self.data_directory).current_dir("/");
        self.account.configure_command(&mut command);
        command
    }

    /// An orphaned `initdb` writes and deletes by absolute path, so it would damage a new directory. It holds a lock on
    /// its directory until it exits. Other orphans use their working directory, and can only add files to the old one.
    async fn remove_data_directory(&self) -> std::io::Result<()> {
        let deadline = Instant::now() + ORPHAN_EXIT_TIMEOUT;
        let directory = File::open(&self.data_directory)?;
        let is_locked = || matches!(directory.try_lock(), Err(TryLockError::WouldBlock));
        if is_locked() {
            tracing::info!("waiting for the initdb of an earlier start to exit");
        }
        while is_locked() && Instant::now() < deadline {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        loop {
            match std::fs::remove_dir_all(&self.data_directory) {
                Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && Instant::now() < deadline => {
                    tokio::time::sleep(STATUS_POLL_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    async fn create_data_directory(&self) -> anyhow::Result<()> {
        if self.data_directory.exists() {
            self.remove_data_directory()
                .await
                .with_context(|| format!("cannot remove {}", self.data_directory.display()))?;
        }
        std::fs::create_dir(&self.data_directory)?;
        self.account.take_ownership(&self.data_directory)
    }

    async fn initialize_catalog(&self) -> anyhow::Result<()> {
        match Template::select(&self.installation)? {
            Some(template) if template.exists() => template.copy_to(&self.data_directory, &self.account),
            template => {
                self.run_initdb().await?;
                self.bootstrap_catalog().await?;
                template.map_or(Ok(()), |template| template.store(&self.data_directory))
            }
        }
    }

    async fn run_initdb(&self) -> anyhow::Result<()> {
        let directory = File::open(&self.data_directory)?;
        // Some network file systems have no locks, which the node has already logged.
        let _ = directory.try_lock();
        let mut initdb = self.build_command("initdb");
        // It reads no input, and inherits the lock with the descriptor.
        initdb.stdin(directory);
        initdb.args(["--username=postgres", "--auth=reject", "--encoding=UTF8", "--locale=C", "--no-sync"]);
        initdb.args(["--locale-provider=builtin", "--builtin-locale=C.UTF-8", "--no-data-checksums"]);
        run_to_completion(initdb, "").await.context("initdb failed")
    }

    fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
        let path = self.data_directory.join(name);
        std::fs::write(&path, contents).with_context(|| format!("cannot write {}", path.display()))?;
        self.account.take_ownership(&path)
    }

    fn write_configuration(&self, user_lines: &[String]) -> anyhow::Result<()> {
        let settings =
            settings::render_settings(&self.context, &self.installation, &self.connection_settings, user_lines)?;
        let catalog_lsn = self.catalog_lsn.map_or_else(String::new, |lsn| lsn.0.to_string());
        self.write_file("postgresql.conf", format!("{settings}waterline.catalog_lsn = '{catalog_lsn}'\n"))?;
        self.write_file("pg_hba.conf", settings::AUTHENTICATION_RULES)?;
        self.write_file(PEER_PASSWORD_FILE, self.get_peer_password())?;
        if let Some(tls) = &self.context.config.tls {
            let certificates = crate::trusted_certificates::read_trusted_certificates(&tls.ca_certificate)?;
            self.write_file(settings::CA_CERTIFICATE_FILE, certificates)?;
        }
        Ok(())
    }

    fn get_peer_password(&self) -> String {
        self.context.config.with_current(|config| derive_peer_password(&config.credentials.cluster_secret))
    }

    /// Replaces the running server's peer password after each change of `credentials.cluster_secret`.
    pub async fn follow_cluster_secret(&self) -> std::convert::Infallible {
        let mut written_password = String::new();
        loop {
            let password = self.get_peer_password();
            if password != written_password {
                match self.replace_peer_password(&password) {
                    Ok(()) => written_password = password,
                    Err(error) => tracing::warn!("cannot replace {PEER_PASSWORD_FILE}: {error:#}"),
                }
            }
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }

    fn replace_peer_password(&self, password: &str) -> anyhow::Result<()> {
        let temporary_name = format!("{PEER_PASSWORD_FILE}.new");
        self.write_file(&temporary_name, password)?;
        Ok(std::fs::rename(self.data_directory.join(temporary_name), self.data_directory.join(PEER_PASSWORD_FILE))?)
    }

    async fn bootstrap_catalog(&self) -> anyhow::Result<()> {
        let extension_directory = self.data_directory.join("extension");
        std::fs::create_dir(&extension_directory)?;
        self.account.take_ownership(&extension_directory)?;
        self.write_file("extension/waterline.control", EXTENSION_CONTROL)?;
        self.write_file("extension/waterline--1.sql", include_str!("extension.sql"))?;
        self.run_script(include_str!("bootstrap.sql")).await.context("cannot install the extension")
    }

    async fn set_postgres_password(&self) -> anyhow::Result<()> {
        let postgres_password = quote_literal(&self.context.config.credentials.postgres_password.0);
        let script = include_str!("password.sql").replace(":postgres_password", &format!("E{postgres_password}"));
        self.run_script(&script).await.context("cannot set the password of postgres")
    }

    /// Runs `script` in single-user mode, without the operator's settings, which would change what it does.
    async fn run_script(&self, script: &str) -> anyhow::Result<()> {
        self.write_file("postgresql.conf", settings::render_script_settings(&self.context, &self.installation)?)?;
        let mut backend = self.build_command("postgres");
        backend.args(["--single", "-j", "-O", "-c", "exit_on_error=on", "-c", "log_min_error_statement=panic"]);
        // PostgreSQL's working directory is the data directory.
        backend.args(["-c", "extension_control_path=/proc/self/cwd", "template1"]).stdin(Stdio::piped());
        run_to_completion(backend, script).await
    }
}

/// The derivation is one-way, so that a PostgreSQL superuser, who can read the password, learns no other secret.
pub fn derive_peer_password(Secret(secret): &Secret) -> String {
    use sha2::Digest;
    sha2::Sha256::digest(format!("compute peer\0{secret}")).iter().map(|byte| format!("{byte:02x}")).collect()
}

async fn run_to_completion(mut command: Command, input: &str) -> anyhow::Result<()> {
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    if let Some(mut stdin) = child.stdin.take() {
        // A write fails only if the child has exited, which its status reports.
        let _ = stdin.write_all(input.as_bytes()).await;
    }
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

impl Server<'_> {
    /// Reports the server's state until it exits.
    pub async fn supervise(&mut self) -> anyhow::Result<ExitStatus> {
        let probe_start_time = Cell::new(None);
        let socket_path = self.instance.get_postgres_socket_path();
        let send_probes = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                probe_start_time.set(Some(Instant::now()));
                // A postmaster that refuses connections is starting or has exited, which is reported otherwise.
                let _ = probe_postmaster(&socket_path).await;
                probe_start_time.set(None);
            }
        };
        tokio::select! {
            biased;
            never = send_probes => never,
            exit_status = self.report_status(&probe_start_time) => exit_status,
        }
    }

    async fn report_status(&mut self, probe_start_time: &Cell<Option<Instant>>) -> anyhow::Result<ExitStatus> {
        let Instance { context, data_directory, .. } = self.instance;
        let mut last_problem = None;
        loop {
            let exit_status = tokio::time::timeout(STATUS_POLL_INTERVAL, self.postmaster.wait()).await.ok();
            let mut status = context.status.lock();
            let is_unresponsive = probe_start_time.get().is_some_and(|time| time.elapsed() > PROBE_TIMEOUT);
            status.is_ready = exit_status.is_none() && !is_unresponsive && data_directory.join(READY_FILE).exists();
            // The gateway reports its own problems in the same field.
            let problem = is_unresponsive
                .then(|| format!("PostgreSQL has not answered a connection for {PROBE_TIMEOUT:?}. Restart the node."))
                .or_else(|| std::fs::read_to_string(data_directory.join(PROBLEM_FILE)).ok())
                .filter(|_| exit_status.is_none());
            if status.problem.is_none() || status.problem == last_problem {
                status.problem.clone_from(&problem);
            }
            last_problem = problem;
            if let Some(exit_status) = exit_status {
                return Ok(exit_status?);
            }
        }
    }

    pub async fn stop(mut self) -> anyhow::Result<()> {
        self.send_signal(libc::SIGQUIT);
        self.postmaster.wait().await?;
        Ok(())
    }

    #[allow(unsafe_code)]
    fn send_signal(&self, signal: libc::c_int) {
        // The child has an id until it is reaped.
        if let Some(pid) = self.postmaster.id() {
            // SAFETY: `kill` has no memory-safety preconditions.
            unsafe { libc::kill(pid as libc::pid_t, signal) };
        }
    }
}
