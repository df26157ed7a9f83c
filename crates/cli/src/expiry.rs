//! Taking the login out of a capture that was set aside and then forgotten.
//!
//! Each such capture has a note among the user's state, `SESSION.expires`, with the capture's path. A capture that has
//! been renamed, or that has no note, is the user's own.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_net::disk::{self, Existing};
use blindnotary_proof::{Kept, MAX_FILE, Unfinished, without_secrets};
use zeroize::Zeroizing;

use crate::{
    files, memory,
    output::{Output, escape},
};

/// For how many days a capture that was set aside is left alone.
pub const DAYS: u64 = 7;
const EXTENSION: &str = "expires";

fn note_of(capture: &Path) -> Option<PathBuf> {
    Some(memory::user_state()?.join(capture.file_name()?).with_extension(EXTENSION))
}

/// Starts the days of the `capture` at this path.
pub fn begin(capture: &Path) {
    if let (Some(note), Ok(capture)) = (note_of(capture), std::path::absolute(capture)) {
        _ = disk::create_folder(disk::parent(&note));
        _ = disk::write(&note, capture.to_string_lossy().as_bytes(), 0o600, Existing::Replace);
    }
}

/// Forgets a `capture` that has been deleted.
pub fn cancel(capture: &Path) {
    note_of(capture).inspect(|note| drop(fs::remove_file(note)));
}

/// Replaces each capture whose days are over by its pages. A crash leaves both files, and the next run goes on.
pub fn sweep(output: &Output) {
    let entries = memory::user_state().and_then(|state| fs::read_dir(state).ok()).into_iter().flatten();
    let notes = entries.flatten().map(|entry| entry.path());
    for note in notes.filter(|it| it.extension() == Some(EXTENSION.as_ref()) && is_due(it)) {
        let Ok(path) = fs::read_to_string(&note) else { continue };
        let capture = Path::new(&path);
        if let Some(page) = replace(capture) {
            let [capture, page] = [capture, &page].map(|it| escape(&it.to_string_lossy()));
            output.note(format_args!(
                "{capture} was over {DAYS} days old. Its pages are in {page}, without your login."
            ));
        }
        if matches!(capture.try_exists(), Ok(false)) {
            _ = fs::remove_file(note);
        }
    }
}

fn is_due(note: &Path) -> bool {
    let age = fs::metadata(note).and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
    age.is_some_and(|age| age > Duration::from_hours(24 * DAYS))
}

/// Deletes the `capture` only once its pages are on the disk, and gives their path.
fn replace(capture: &Path) -> Option<PathBuf> {
    let bytes = Zeroizing::new(files::read(capture, MAX_FILE).ok()?);
    let pages = match Unfinished::from_bytes(&bytes).ok()? {
        Some(it) => without_secrets(&Vec::from_iter(it.sessions.iter().map(|it| &it.recording)), &it.earlier),
        None => match Kept::from_bytes(&bytes).ok()? {
            Kept::Page(it) => without_secrets(&[&it.recording], &it.earlier),
            Kept::Template(it) => without_secrets(&it.recordings(), it.earlier()),
        },
    };
    let path = capture.with_extension("page");
    disk::write(&path, &pages.ok()?, 0o600, Existing::Replace).ok()?;
    fs::remove_file(capture).ok().map(|()| path)
}
