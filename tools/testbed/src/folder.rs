//! Copies of a node's disk.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

/// Replaces the folder `to` with a copy of `from`.
pub fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// Makes `to` a copy of a folder of the command's stored samples, with what Git doesn't keep: the mode of each key, and
/// the empty folders of each ledger.
pub fn copy_sample(name: &str, to: &Path) -> io::Result<()> {
    copy_folder(&Path::new("../cli/tests/fixtures").join(name), to)?;
    for path in list_folder(to)?.iter().map(|part| to.join(part)) {
        if path.ends_with("catalog") {
            ["keys", "segments"].iter().try_for_each(|name| fs::create_dir_all(path.with_file_name(name)))?;
        }
        #[cfg(unix)]
        if path.extension().is_some_and(|it| it == "key") {
            fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
        }
    }
    Ok(())
}

/// Puts `backup` in the place of a replica's data folder, as rolling back its whole disk would: the two files by which
/// it knows its own folder keep their identity.
pub fn roll_back_disk(backup: &Path, folder: &Path) -> io::Result<()> {
    let kept = folder.with_extension("kept");
    fs::rename(folder, &kept)?;
    copy_folder(backup, folder)?;
    if ["stamp", "confirmed"].iter().all(|name| kept.join(name).exists() && folder.join(name).exists()) {
        fs::write(kept.join("confirmed"), fs::read(folder.join("confirmed"))?)?;
        ["stamp", "confirmed"].iter().try_for_each(|name| fs::rename(kept.join(name), folder.join(name)))?;
    }
    fs::remove_dir_all(kept)
}

/// Every file and folder inside `folder`, relative to it and in order.
pub fn list_folder(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut parts = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = PathBuf::from(entry?.file_name());
        if folder.join(&name).is_dir() {
            parts.extend(list_folder(&folder.join(&name))?.iter().map(|inner| name.join(inner)));
        }
        parts.push(name);
    }
    parts.sort();
    Ok(parts)
}
