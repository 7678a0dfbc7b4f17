//! Making files and directories that outlive a power cut.
//!
//! Syncing a file does not sync its name. That is part of its directory, whose own name is part of
//! the next one up.

use std::fs::{self, File, Permissions};
use std::io::{Result, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Syncs a file, or the names in a directory.
pub fn sync(path: &Path) -> Result<()> {
    File::open(path)?.sync_all()
}

/// Makes a directory if there is none, and syncs the names that lead to it. It does that every time,
/// since whoever made them may have been killed first, or not have cared.
pub fn dir(path: &Path) -> Result<()> {
    fs::create_dir_all(path)?;
    // A link's name must last as well as its target's.
    for path in [std::path::absolute(path)?, path.canonicalize()?] {
        for parent in path.ancestors().skip(1) {
            match sync(parent) {
                // We cannot have made a name in one that we may not read, or that has no disk to sync.
                Err(error) if is_foreign(&error) => {}
                synced => synced?,
            }
        }
    }
    Ok(())
}

fn is_foreign(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem | Unsupported)
}

/// Like [`dir`], for one that other users of the machine must not look into.
pub fn private_dir(path: &Path) -> Result<()> {
    dir(path)?;
    match fs::set_permissions(path, Permissions::from_mode(0o700)) {
        // A volume that another user owns, or that has no modes, is its owner's to protect.
        Err(error) if is_foreign(&error) => Ok(()),
        set => set,
    }
}

/// After a power cut, the file has its old contents or these. After the return, it has these.
pub fn replace(path: &Path, contents: &[u8]) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    std::path::absolute(path)?.parent().map_or(Ok(()), sync)
}
