//! Tells the store that a node last ran on from a copy of it, by what is not in any file's contents.
//!
//! Each start makes a new *stamp*: a file that holds its own time of birth, and the ids of the machine's boot and of
//! the volume's mount. Copying files gives it another birth. An image keeps that, but has to be booted or mounted.
//!
//! Invariant: the stamp is renewed only once the cluster has admitted the node, so restarting a copy leaves it one.

use std::fs;
use std::io::Result;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use tributary_fleet::Provenance;
use tributary_store::durable;

const NAME: &str = "stamp";

/// A part is `None` where the system does not say.
#[derive(Serialize, Deserialize)]
struct Stamp {
    born: Option<u128>,
    mount: Option<(String, u64)>,
}

impl Stamp {
    fn for_file(path: &Path) -> Stamp {
        let born = fs::metadata(path).and_then(|file| file.created()).ok();
        let born = born.and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_nanos()));
        Stamp { born, mount: mount_of(path) }
    }
}

#[cfg(target_os = "linux")]
fn mount_of(path: &Path) -> Option<(String, u64)> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    /// Kernels before 6.8 give an id that a later mount may have too.
    const MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some((boot, statx(CWD, path, AtFlags::empty(), MNT_ID_UNIQUE).ok()?.stx_mnt_id))
}

#[cfg(not(target_os = "linux"))]
fn mount_of(_: &Path) -> Option<(String, u64)> {
    None
}

pub fn of(store: &Path) -> Provenance {
    let path = store.join(NAME);
    let noted = fs::read(&path).ok().and_then(|text| serde_json::from_slice::<Stamp>(&text).ok());
    let (Some(noted), found) = (noted, Stamp::for_file(&path)) else { return Provenance::Unknown };
    match noted.born.zip(found.born) {
        Some((noted, found)) if noted != found => Provenance::Copied,
        Some(_) if found.mount.is_some() && found.mount == noted.mount => Provenance::Unbroken,
        _ => Provenance::Unknown,
    }
}

/// A stamp that a power cut leaves empty shows nothing.
pub fn stamp(store: &Path) -> Result<()> {
    let path = store.join(NAME);
    durable::replace(&path, b"")?;
    fs::write(&path, serde_json::to_vec(&Stamp::for_file(&path))?)?;
    durable::sync(&path)
}
