//! The commands that keep and read an archive: `archive` and `changes`, and the part of `restore` that chooses a moment.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::{Span, SpanRelativeTo, Timestamp};
use tributary_backup::archive::{self, Feed, FeedOptions, News, Options, Point, Replay, Until};

use crate::admin::Peer;
use crate::size::Size;
use crate::transfer::interruptions;

/// Between looks at the end of an archive.
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Archive {
    #[command(flatten)]
    at: Peer,
    /// The directory to write, or to go on with
    dir: PathBuf,
    /// How far back a restore must be able to go. What is older is deleted
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = duration)]
    keep: Duration,
    /// How often to take a backup
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = duration)]
    backup_every: Duration,
    /// The most that each shard keeps while this is not running, or is behind. Past that, the archive has a gap
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    max_lag: Size,
    /// Read no more than this each second for a backup, to spare a busy cluster
    #[arg(long, value_name = "SIZE")]
    max_rate: Option<Size>,
    /// Only tell the cluster to keep nothing more for this archive
    #[arg(long)]
    stop: bool,
}

fn duration(text: &str) -> Result<Duration> {
    let span: Span = text.parse().ok().context("write it as in 90m, 12h or 7d")?;
    Ok(span.to_duration(SpanRelativeTo::days_are_24_hours())?.try_into()?)
}

fn time(text: &str) -> Result<Timestamp> {
    text.parse().ok().context("write it with its offset, as in '2025-01-31 12:00:59+00'")
}

fn describe(Point { epoch, time }: Point) -> String {
    let time = Timestamp::from_microsecond(time).unwrap_or_default();
    format!("{} (epoch {epoch})", time.strftime("%F %T%.6f+00"))
}

impl Archive {
    pub async fn run(self) -> Result<()> {
        let (host, Archive { at, dir, keep, backup_every, .. }) = (self.at.host().await?, &self);
        if self.stop {
            return archive::stop(&host, &at.peer, dir).await;
        }
        ensure!(self.max_lag.0 >= 1 << 20, "--max-lag must be at least 1MiB");
        let rate = self.max_rate.and_then(|rate| NonZeroU64::new(rate.0 as u64));
        let options = Options {
            max_lag: self.max_lag.0 as u64,
            backup_every: *backup_every,
            keep: *keep,
            rate,
        };
        let tell = |news| match news {
            News::Following(epoch) => eprintln!("archiving the changes after epoch {epoch}"),
            News::BackedUp(epoch, totals) => {
                eprintln!("backed up {} row(s) at epoch {epoch}", totals.rows)
            }
            News::Trouble(why) => eprintln!("waiting: {why}"),
            News::Gap(epoch, why) => {
                eprintln!("warning: the archive has a gap after epoch {epoch}: {why}")
            }
        };
        let interrupted = interruptions(1)?;
        tokio::select! {
            failed = archive::record(&host, &at.peer, dir, &options, tell) => match failed? {},
            () = interrupted => Ok(()),
        }
    }
}

#[derive(clap::Args)]
pub struct Changes {
    /// What `tributary archive` writes
    dir: PathBuf,
    /// Go on after the transaction with this id. Without it, every row comes first
    #[arg(long, value_name = "ID")]
    after: Option<u64>,
    /// Wait for more at the end
    #[arg(long)]
    follow: bool,
    /// Only this table; repeat it for more
    #[arg(long, value_name = "NAME")]
    table: Vec<String>,
    /// Leave out the lines for BEGIN, END and changed definitions
    #[arg(long)]
    rows_only: bool,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        let is_closed = |it: &(dyn std::error::Error + 'static)| {
            let json = it.downcast_ref::<serde_json::Error>().and_then(|it| it.io_error_kind());
            json.or(it.downcast_ref::<std::io::Error>().map(|it| it.kind()))
                == Some(ErrorKind::BrokenPipe)
        };
        self.print().or_else(|error| if error.chain().any(is_closed) { Ok(()) } else { Err(error) })
    }

    fn print(self) -> Result<()> {
        let options =
            FeedOptions { after: self.after, tables: self.table, rows_only: self.rows_only };
        let mut feed = Feed::open(&self.dir, options)?;
        let (mut out, mut has_begun) =
            (BufWriter::with_capacity(64 << 10, std::io::stdout().lock()), self.after.is_some());
        loop {
            while feed.next(&mut out)? {
                has_begun = true;
            }
            out.flush()?;
            if !self.follow {
                ensure!(has_begun, "the archive has no backup to begin with yet");
                return Ok(());
            }
            std::thread::sleep(POLL);
        }
    }
}

/// Where the restore of an archive stops.
#[derive(clap::Args)]
pub struct Stop {
    /// For an archive: leave out what was written after this time, such as '2025-01-31 12:00:59+00'
    #[arg(long, value_name = "TIME", value_parser = time)]
    until: Option<Timestamp>,
    /// For an archive: stop just before the transaction with this id, as `tributary changes` shows it
    #[arg(long, value_name = "ID", conflicts_with = "until")]
    before: Option<u64>,
}

impl Stop {
    pub fn is_given(&self) -> bool {
        self.until.is_some() || self.before.is_some()
    }

    /// A backup of that moment, in a file that has no name.
    pub fn backup_of(&self, dir: &Path) -> Result<File> {
        let until = self.until.map(|it| Until::Time(it.as_microsecond()));
        let replay =
            Replay::find(dir, until.or(self.before.map(Until::Before)).unwrap_or(Until::End))?;
        eprintln!("restoring the cluster as it was at {}", describe(replay.point()));
        if replay.is_broken_off {
            eprintln!("warning: the archive breaks off there, so it may lack later writes");
        }
        let file = tempfile::tempfile().context("cannot write in TMPDIR")?;
        replay.write(BufWriter::new(&file))?;
        Ok(file)
    }
}

/// For `check-backup`.
pub fn check(dir: &Path) -> Result<()> {
    let spans = archive::spans(dir)?;
    ensure!(!spans.is_empty(), "{} has nothing that can be restored yet", dir.display());
    for (first, last) in spans {
        println!(
            "{} can be restored from {} to {}",
            dir.display(),
            describe(first),
            describe(last)
        );
    }
    Ok(())
}
