//! A folder of a template's amendments, to which an officer adds one change at a time.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use blindnotary_proof::{
    Amendment, Change, Standing, Template, amend, describe_amended,
    template::{amendment::id_of, shape::NewName},
};
use blindnotary_trust::SecretKey;

use crate::{failure::Failure, files, output::escape};

pub struct Folder<'a> {
    pub path: PathBuf,
    pub template: &'a Template,
}

impl<'a> Folder<'a> {
    /// `NAME/`, for the template in the `file` `NAME.json`.
    pub fn beside(file: &Path, template: &'a Template) -> Self {
        Self { path: file.with_extension(""), template }
    }

    /// Signs that the pages may have this change.
    pub fn accept(&self, name: &NewName, key: &SecretKey) -> Result<(), Failure> {
        self.add(name, &amend(self.template, std::slice::from_ref(name), key).map_err(Failure::usage)?)
    }

    /// Stores the `amendment` of this one change. Each has a file of its own, so two officers can't undo each other.
    pub fn add(&self, name: &NewName, amendment: &Amendment) -> Result<(), Failure> {
        fs::create_dir_all(&self.path).map_err(|error| files::failure("create", &self.path, error))?;
        let _lock = lock(&self.path, File::lock);
        files::write(&self.path.join(format!("{}.json", id_of(name))), amendment.to_json().as_bytes())
    }

    fn amendments(&self) -> Result<Vec<(PathBuf, Amendment)>, Failure> {
        let paths = if self.path.exists() { json_files(&self.path)? } else { Vec::new() };
        paths
            .into_iter()
            .map(|path| Ok((path.clone(), files::parse(&path, "amendment", Amendment::parse)?)))
            .collect()
    }

    /// Those that the template's own key has signed for it. Only they can add a server's key.
    pub fn by_author(&self) -> Result<Vec<Amendment>, Failure> {
        let _lock = lock(&self.path, File::lock_shared);
        let amendments = self.amendments()?.into_iter().map(|it| it.1);
        Ok(amendments.filter(|it| it.check(self.template, &[]).is_ok()).collect())
    }

    /// Every change that its files list, but for those whose signatures don't hold for this template.
    pub fn accepted(&self) -> Result<Vec<Change>, Failure> {
        let _lock = lock(&self.path, File::lock_shared);
        let amendments = self.amendments()?;
        let amendments = amendments.iter().map(|it| &it.1);
        describe_all(self.template, amendments.filter(|it| it.check(self.template, &[it.key()]).is_ok()))
    }

    /// Withdraws the change with this `id`, and signs nothing. A file with other changes notes that, and any other that
    /// had it gets the ending `.withdrawn`.
    pub fn withdraw(&self, id: &str) -> Result<(), Failure> {
        let _lock = lock(&self.path, File::lock);
        let mut listing = self.amendments()?;
        listing.retain_mut(|(_, it)| it.withdraw(id));
        if listing.is_empty() {
            return Err(Failure::local("not_found", format!("no amendment has the change {id:?}")));
        }
        for (path, amendment) in listing {
            if !amendment.names().is_empty() {
                files::write(&path, amendment.to_json().as_bytes())?;
                continue;
            }
            let renamed = fs::rename(&path, path.with_extension("withdrawn"));
            renamed
                .and_then(|()| sync(&self.path))
                .map_err(|error| files::failure("rename", &path, error))?;
        }
        Ok(())
    }
}

/// Holds a `folder` in this way until the result is dropped. A missing folder needs no lock, and Windows has none for it.
fn lock(folder: &Path, take: fn(&File) -> io::Result<()>) -> Option<File> {
    File::open(folder).ok().filter(|it| take(it).is_ok())
}

/// Keeps each folder among `paths` from changing until the result is dropped, so that its files can be listed and read.
pub fn hold_still(paths: &[PathBuf]) -> Vec<File> {
    paths.iter().filter(|path| path.is_dir()).filter_map(|path| lock(path, File::lock_shared)).collect()
}

/// Windows can't sync a folder.
fn sync(folder: &Path) -> io::Result<()> {
    if cfg!(unix) { fs::File::open(folder)?.sync_all() } else { Ok(()) }
}

/// The changes that these amendments accept, each once.
pub fn describe_all<'a>(
    template: &Template,
    amendments: impl Iterator<Item = &'a Amendment>,
) -> Result<Vec<Change>, Failure> {
    let names = std::collections::BTreeSet::from_iter(amendments.flat_map(Amendment::names));
    let describe = |name| describe_amended(template, name).map_err(|error| Failure::local("template", error));
    names.into_iter().map(describe).collect()
}

/// A change in its place, for a terminal.
pub fn draw(change: &Change) -> String {
    let Change { id, sentence, before, old, new, after, markup, cautions, standing, .. } = change;
    let is_accepted = *standing == Standing::Accepted;
    let cautions = if is_accepted { &[] } else { &cautions[..] };
    let lines = [("    ", before), ("  - ", old), ("  + ", new), ("    ", after), ("  Markup: ", markup)];
    let lines =
        lines.into_iter().filter(|(_, text)| !text.is_empty()).chain(cautions.iter().map(|it| ("  ", it)));
    let lines = String::from_iter(lines.map(|(mark, text)| format!("\n{mark}{}", escape(text))));
    let state = if is_accepted { "Accepted" } else { "Change" };
    format!("{state} {id}\n  {sentence}{lines}\n")
}

/// `paths`, with each folder's amendments in its place.
pub fn files_in(paths: &[PathBuf]) -> Result<Vec<PathBuf>, Failure> {
    let inside = |path: &PathBuf| if path.is_dir() { json_files(path) } else { Ok(vec![path.clone()]) };
    Ok(paths.iter().map(inside).collect::<Result<Vec<_>, _>>()?.concat())
}

/// Each `NAME.json` in the folder that isn't hidden.
pub fn json_files(folder: &Path) -> Result<Vec<PathBuf>, Failure> {
    let entries = fs::read_dir(folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let is_wanted = |name: &str| name.ends_with(".json") && !name.starts_with('.');
    let entries = entries.map_err(|error| files::failure("read", folder, error))?.into_iter();
    Ok(entries.filter(|it| it.file_name().to_str().is_some_and(is_wanted)).map(|it| it.path()).collect())
}

/// Asks a `question` on standard error, and gives the line that answers it.
pub fn ask(question: &str, output: &crate::output::Output) -> Result<String, Failure> {
    output.note(question);
    let line = io::stdin().lines().next().and_then(Result::ok);
    line.map(|line| line.trim().to_lowercase()).ok_or_else(|| Failure::usage("a question got no answer"))
}
