//! What a program remembers on disk between runs.

use std::{fs, path::PathBuf, time::Duration};

use blindnotary_decisions::login::budgets::CountStore;

/// How long a count is kept after it was last written.
const LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// `blindnotary` in `$XDG_STATE_HOME`, or else in `~/.local/state`.
pub fn user_state() -> Option<PathBuf> {
    let given = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(given.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("blindnotary"))
}

/// Counts of lost sessions, with a file for each. The npm package reads and writes the same files.
pub struct CountFiles(PathBuf);

impl CountFiles {
    /// Those in the [user's state folder](user_state), if there is one. It deletes any that have expired.
    pub fn in_user_state() -> Option<Self> {
        let files = Self(user_state()?.join("package-sessions"));
        for entry in fs::read_dir(&files.0).into_iter().flatten().flatten() {
            files.read(&entry.file_name().to_string_lossy());
        }
        Some(files)
    }
}

impl CountStore for CountFiles {
    fn read(&self, name: &str) -> u32 {
        let path = self.0.join(name);
        let Ok(written) = path.metadata().and_then(|metadata| metadata.modified()) else { return 0 };
        if written.elapsed().unwrap_or_else(|ahead| ahead.duration()) > LIFETIME {
            _ = fs::remove_file(&path);
        }
        fs::read_to_string(path).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    fn write(&self, name: &str, lost: u32) {
        let path = self.0.join(name);
        _ = match lost {
            0 => fs::remove_file(path),
            _ => fs::create_dir_all(&self.0).and_then(|()| fs::write(path, lost.to_string())),
        };
    }
}
