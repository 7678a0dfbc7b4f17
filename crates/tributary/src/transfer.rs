//! The commands that move data in and out: `backup`, `check-backup`, `restore` and `import`.
//!
//! Invariant: a file has a backup's name only once it is whole and on disk.

use std::cell::Cell;
use std::fs::File;
use std::io::{BufReader, BufWriter, IsTerminal, Seek};
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tributary_backup::{Manifest, Totals};
use tributary_import::{CutShort, Lane, Progress, Report};
use tributary_security::Destination;

use crate::admin::Peer;
use crate::archive::{self, Stop};
use crate::size::Size;

#[derive(clap::Args)]
pub struct Backup {
    #[command(flatten)]
    at: Peer,
    /// The file to write, which must not exist
    file: PathBuf,
    /// Read no more than this each second, to spare a busy cluster
    #[arg(long, value_name = "SIZE")]
    max_rate: Option<Size>,
}

impl Backup {
    pub async fn run(self) -> Result<()> {
        let (host, name) = (self.at.host().await?, self.file.display());
        ensure!(!self.file.exists(), "{name} already exists");
        let dir = self.file.parent().filter(|dir| !dir.as_os_str().is_empty());
        let dir = dir.unwrap_or(Path::new("."));
        let partial = tempfile::Builder::new().prefix(".partial-backup-").tempfile_in(dir);
        let partial = partial.with_context(|| format!("cannot write {name}"))?;

        let rate = self.max_rate.and_then(|rate| NonZeroU64::new(rate.0 as u64));
        let (ticker, mut file) = (Ticker::new(), partial.as_file());
        let out = move || file.set_len(0).and(file.rewind()).map(|()| BufWriter::new(file));
        let progress = |done: Totals| ticker.show(|| format!("{} rows", done.rows));
        let interrupted = interruptions(1)?;
        let (manifest, totals) = tokio::select! {
            taken = tributary_backup::take(&host, &self.at.peer, out, rate, progress) => taken?,
            () = interrupted => bail!("interrupted"),
        };
        partial.as_file().sync_all()?;
        partial.persist_noclobber(&self.file)?;
        File::open(dir)?.sync_all()?;
        drop(ticker);
        println!("wrote {name}: {}", describe(&manifest, totals));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Check {
    file: PathBuf,
}

impl Check {
    pub fn run(self) -> Result<()> {
        if self.file.is_dir() {
            return archive::check(&self.file);
        }
        let (manifest, totals) = tributary_backup::check(BufReader::new(open(&self.file)?))?;
        manifest.omissions().iter().for_each(|omission| eprintln!("{omission}"));
        println!("{} is whole: {}", self.file.display(), describe(&manifest, totals));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Restore {
    #[command(flatten)]
    at: Peer,
    /// What `tributary backup` or `tributary archive` wrote. An archive or a pipe is first copied to a file in TMPDIR
    file: PathBuf,
    #[command(flatten)]
    stop: Stop,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let (host, ticker) = (self.at.host().await?, Ticker::new());
        let mut has_loaded = false;
        let progress = |done: Totals, all: Totals| {
            has_loaded = true;
            match done == all {
                true => ticker.say("the rows are loaded; building indexes and caches"),
                false => ticker.show(|| format!("{} of {} rows", done.rows, all.rows)),
            }
        };
        let file = match self.file.is_dir() {
            true => self.stop.backup_of(&self.file)?,
            false if self.stop.is_given() => {
                bail!("--until and --before need an archive's directory")
            }
            false => open_for_rereading(&self.file)?,
        };
        let from_start = || (&file).rewind().map(|()| BufReader::new(&file));
        let restored = tributary_backup::restore(&host, &self.at.peer, from_start, progress);
        let (manifest, totals) = restored.await?;
        drop(ticker);
        if !has_loaded && totals.rows > 0 {
            eprintln!("an earlier run loaded the rows; what has been written since is not undone");
        }
        manifest.omissions().iter().for_each(|omission| eprintln!("{omission}"));
        println!("restored {}", describe(&manifest, totals));
        Ok(())
    }
}

fn open(path: &Path) -> Result<File> {
    File::open(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A pipe can be read only once, so it is copied to a file that has no name.
fn open_for_rereading(path: &Path) -> Result<File> {
    let mut file = open(path)?;
    if file.rewind().is_ok() {
        return Ok(file);
    }
    let copy = |mut copy| std::io::copy(&mut file, &mut copy).map(|_| copy);
    tempfile::tempfile().and_then(copy).with_context(|| {
        format!("cannot copy {} to TMPDIR, {}", path.display(), std::env::temp_dir().display())
    })
}

fn describe(manifest: &Manifest, Totals { rows, .. }: Totals) -> String {
    let Manifest { cluster, epoch, .. } = manifest;
    let (tables, caches) = (manifest.tables(), manifest.caches());
    format!(
        "{rows} row(s), {tables} table(s), {caches} cache(s); cluster {cluster:016x} at epoch {epoch}"
    )
}

#[derive(clap::Args)]
pub struct Import {
    /// The database to copy, as postgres://USER@HOST:PORT/NAME. Its password comes from PGPASSWORD
    #[arg(value_name = "URL", env = "TRIBUTARY_IMPORT_FROM", hide_env_values = true)]
    from: String,
    /// A node's SQL port; repeat it to spread the work. Its password comes from TRIBUTARY_PASSWORD
    #[arg(
        long,
        value_name = "URL",
        default_value = "postgres://tributary@127.0.0.1:7400/tributary"
    )]
    into: Vec<String>,
    /// Which of the source's schemas to copy
    #[arg(long, value_name = "NAME", default_value = "public")]
    schema: String,
    /// How many pieces to copy at once
    #[arg(long, value_name = "N", default_value = "4")]
    jobs: NonZeroUsize,
}

impl Import {
    pub async fn run(self) -> Result<()> {
        let from = Destination::read(&self.from).context("cannot connect to the source")?;
        let source = async || from.connect().await.context("cannot connect to the source");
        let mut lanes = Vec::new();
        for into in self.into.iter().cycle().take(self.jobs.get()) {
            lanes.push(Lane {
                source: source().await?,
                target: async { target(into)?.connect().await }
                    .await
                    .context("cannot connect to --into")?,
            });
        }
        let (ticker, is_committing) = (Ticker::new(), Cell::new(false));
        let progress = |progress| {
            match progress {
            Progress::Committing => is_committing.set(true),
            Progress::InParts => ticker.say(
                "the schema is too large to appear at once; if this is interrupted, drop what has appeared",
            ),
            Progress::Waiting => ticker.say("waiting for another import to end"),
            Progress::Copying { rows, estimated_rows } if estimated_rows >= rows => {
                ticker.show(|| format!("{rows} of about {estimated_rows} rows"))
            }
            Progress::Copying { rows, .. } => ticker.show(|| format!("{rows} rows")),
        }
        };
        let (once, twice) = (interruptions(1)?, interruptions(2)?);
        let once = async {
            once.await;
            if is_committing.get() {
                ticker.say("the tables are appearing, so this goes on; interrupt again to leave without the list of what was left out");
                return std::future::pending().await;
            }
            ticker.say("dropping what was made; interrupt again to leave that to the next import");
        };
        let outcome = tokio::select! {
            outcome = tributary_import::import(&lanes, source, &self.schema, progress, once) => outcome,
            () = twice => bail!("interrupted"),
        };
        drop(ticker);
        if let Some(CutShort(report)) = outcome.as_ref().err().and_then(|it| it.downcast_ref()) {
            print_report(report);
        }
        let report = outcome?;
        print_report(&report);
        ensure!(report.lost_tables == 0, "{} table(s) could not be imported", report.lost_tables);
        Ok(())
    }
}

fn print_report(report: &Report) {
    for (table, rows) in &report.copied {
        println!("{rows:>12} row(s) in {table}");
    }
    if !report.omissions.is_empty() {
        println!("\nNot as in the source:");
        report.omissions.iter().for_each(|omission| println!("  {omission}"));
    }
}

/// Ends once the process has been told to stop so many times.
pub fn interruptions(count: usize) -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        for _ in 0..count {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        }
    })
}

fn target(url: &str) -> Result<Destination> {
    let mut target = Destination::read(url)?;
    if let Ok(password) = std::env::var("TRIBUTARY_PASSWORD") {
        target.config.password(password);
    }
    Ok(target)
}

/// Progress on standard error: one line that is redrawn on a terminal, and now and then in a log.
struct Ticker {
    is_terminal: bool,
    shown: Cell<Instant>,
}

impl Ticker {
    const CLEAR_LINE: &str = "\r\x1b[K";

    fn new() -> Self {
        Self { is_terminal: std::io::stderr().is_terminal(), shown: Instant::now().into() }
    }

    fn show(&self, line: impl FnOnce() -> String) {
        let period = Duration::from_millis(if self.is_terminal { 200 } else { 5000 });
        if self.shown.get().elapsed() >= period {
            self.say(&line());
        }
    }

    fn say(&self, line: &str) {
        self.shown.set(Instant::now());
        if self.is_terminal { eprint!("{}{line}", Self::CLEAR_LINE) } else { eprintln!("{line}") }
    }
}

impl Drop for Ticker {
    fn drop(&mut self) {
        if self.is_terminal {
            self.say("");
        }
    }
}
