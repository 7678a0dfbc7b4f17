//! `node.json`, which says whose a data directory is and what format it has.
//!
//! Invariant: a format is never guessed. A directory that has data is used only if its label says that this
//! release can read it, and finding that out changes nothing there.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tributary_host::{Address, Version};
use tributary_migrate::{EARLIEST_FORMAT, FORMAT};
use tributary_store::durable;

pub const NAME: &str = "node.json";
/// Some editors begin a file with this.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Label {
    /// From the first write of a migration on, this is the new one, so that earlier releases keep out.
    format: u32,
    peer: Address,
    /// The format before a migration that has yet to end.
    #[serde(skip_serializing_if = "Option::is_none")]
    migrating_from: Option<u32>,
}

/// All that every format's label is sure to have.
#[derive(Deserialize)]
struct Format {
    format: u32,
}

impl Label {
    /// Of a directory that needs no conversion, and that every release which speaks `version` can use.
    pub fn new(peer: &Address, version: Version) -> Label {
        Label { format: version.0, peer: peer.clone(), migrating_from: None }
    }

    /// The version that its node goes by, once the directory is open.
    pub fn version(&self) -> Version {
        Version(self.format).max(Version::EARLIEST)
    }

    /// `None` for a new directory, which is one without a label or `data`, or with only a raised label.
    pub fn read(
        dir: &Path,
        data: &[&str],
        peer: &Address,
        latest: Version,
    ) -> Result<Option<Label>> {
        let text = match fs::read(dir.join(NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                for part in data {
                    ensure!(
                        is_vacant(&dir.join(part))?,
                        unknown(&format!("has a `{part}`, and no {NAME}"), peer)
                    );
                }
                return Ok(None);
            }
            text => text.with_context(|| format!("cannot read {NAME}"))?,
        };
        let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&text);
        let damaged =
            |error| anyhow::anyhow!(unknown(&format!("has a damaged {NAME} ({error})"), peer));
        check_format(serde_json::from_slice::<Format>(text).map_err(damaged)?.format, latest)?;
        let label: Label = serde_json::from_slice(text).map_err(damaged)?;
        check_format(label.data_format(), latest)?;
        ensure!(
            label.peer == *peer,
            "it belongs to the node at {}, not {peer}; use that address, or an empty directory",
            label.peer
        );
        // A version is that of the data. Without any, it could raise the next cluster that the node joins.
        let has_data = data.iter().any(|part| !is_vacant(&dir.join(part)).is_ok_and(|it| it));
        Ok(Some(label).filter(|it| has_data || it.version() == Version::EARLIEST))
    }

    /// The earliest that the store or the log may have.
    pub fn data_format(&self) -> u32 {
        self.migrating_from.unwrap_or(self.format)
    }

    pub fn is_migrating(&self) -> bool {
        self.migrating_from.is_some()
    }

    /// For while it is being migrated.
    pub fn migrating(&self) -> Label {
        Label { migrating_from: Some(self.data_format()), ..Label::new(&self.peer, self.version()) }
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        Ok(durable::replace(&dir.join(NAME), &serde_json::to_vec(self)?)?)
    }
}

/// An empty directory may be where a volume is mounted.
fn is_vacant(path: &Path) -> Result<bool> {
    match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
        entries => Ok(entries?.all(|it| it.is_ok_and(|it| it.file_name() == "lost+found"))),
    }
}

fn check_format(format: u32, latest: Version) -> Result<()> {
    if format > latest.0 {
        bail!(
            "it has format {format}, which is newer than this version's {latest}; run the version \
             that wrote it, or a later one"
        );
    }
    ensure!(
        format >= EARLIEST_FORMAT,
        "it has format {format}, and this version reads {EARLIEST_FORMAT} to {FORMAT}; run the \
         version that wrote it, or move the data: `tributary backup` with that version, then \
         `tributary restore` into a new cluster of this one"
    );
    Ok(())
}

fn unknown(why: &str, peer: &Address) -> String {
    format!(
        "it {why}, so its format is unknown. Nothing has been changed. If other nodes are up, move \
         the directory away, and this one will catch up. Otherwise put {NAME} back from a copy, or \
         write it as {{\"format\":N,\"peer\":\"{peer}\"}}, where N is the format of the version \
         that last ran there (this one's is {FORMAT}; see \"Upgrades\" in docs/operations.md)"
    )
}
