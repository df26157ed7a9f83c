//! Saving what `prove` can't fetch again, should it fail or be killed.

use std::{
    fs,
    path::{Path, PathBuf},
};

use blindnotary_client::{Kept, Unfinished};
use blindnotary_net::disk::{self, Existing};
use blindnotary_proof::{Recorded, shell_word};
use parking_lot::Mutex;
use zeroize::Zeroizing;

use crate::{expiry, failure::Failure, files, memory};

/// Writes a `proof` that lacks consent beside its `path`, where only the borrower can read it, and says how to agree.
/// Unlike a capture, it holds no secret that was sent.
pub fn proof(path: &Path, proof: &[u8]) -> Option<String> {
    let aside = path.with_added_extension("unagreed");
    if files::is_stream(path) || aside.is_symlink() {
        return None;
    }
    files::write_secret(&aside, proof).ok()?;
    let [aside, path] = [&*aside, path].map(|it| shell_word(&it.to_string_lossy()));
    Some(format!(". Or agree without another fetch, which may differ from this one: `mv {aside} {path}`"))
}

/// One run's capture, in a file of its own. That is written ahead of need, and deleted unless a failure has named it.
pub struct SetAside {
    /// Where the file may go, the best first.
    folders: Vec<PathBuf>,
    /// What takes the capture in place of any file, such as `/dev/null` or a pipe. Only if that fails is one written.
    stream: Option<PathBuf>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The sessions so far, once one has an answer that can't be fetched again.
    sessions: Option<Unfinished>,
    path: Option<PathBuf>,
    is_named: bool,
}

impl SetAside {
    /// The file goes beside the one that the user wants to `keep`, or among the user's state, or beside the `proof`.
    pub fn new(proof: &Path, keep: Option<&Path>) -> Self {
        let beside = |path: &Path| (!files::is_stream(path)).then(|| disk::parent(path).to_owned());
        let folders = [keep.and_then(beside), memory::user_state(), beside(proof)];
        let stream = keep.filter(|it| files::is_stream(it)).map(Path::to_owned);
        Self { folders: folders.into_iter().flatten().collect(), stream, state: Mutex::default() }
    }

    /// Takes in the client's latest `sessions`. If they can't be written now, a failure tries again.
    pub fn update(&self, sessions: Option<&Unfinished>) {
        let mut state = self.state.lock();
        state.sessions = sessions.cloned();
        match sessions {
            Some(sessions) if self.stream.is_none() => _ = self.write(&mut state, sessions),
            _ => state.delete(),
        }
    }

    /// The most that can be saved, as a file. A `capture` of the library's lacks any session that has no attestation.
    pub fn fullest(&self, capture: Option<&Kept>) -> Option<Zeroizing<Vec<u8>>> {
        let state = self.state.lock();
        let sessions = state.sessions.as_ref().filter(|it| capture.is_none() || !it.is_attested());
        sessions.map(Unfinished::to_bytes).or_else(|| capture.map(Kept::to_bytes))
    }

    /// If there is anything that can't be fetched again, leaves its file in place, and has the `failure` name that.
    pub fn rescue(&self, mut failure: Failure) -> Failure {
        let mut state = self.state.lock();
        let Some(sessions) = state.sessions.clone() else {
            return failure;
        };
        if self
            .stream
            .as_ref()
            .is_some_and(|stream| files::write_secret(stream, &sessions.to_bytes()).is_ok())
        {
            return failure;
        }
        let Some(path) = self.write(&mut state, &sessions).or_else(|| state.path.clone()) else {
            failure.message += "; its capture couldn't be written";
            return failure;
        };
        state.is_named = true;
        let path = path.to_string_lossy();
        failure.message += &format!(
            "; what was fetched is kept, so `blindnotary disclose {}` can try again without sending anything. It needs \
             -o and your flags for what the lender sees. That file holds your login, so delete it afterwards. Unless \
             you rename it, a run after {} days leaves only its pages, which give no proof",
            shell_word(&path),
            expiry::DAYS
        );
        if !sessions.is_attested() {
            failure.message +=
                ". It lacks an attestation, which `disclose` gets from the log if the notary left one there";
        }
        if sessions.template.is_some() {
            failure.message += ". If its template can't be met, add --session 1, or a later number, to prove one page without it";
        }
        failure.with("capture", path)
    }

    /// Deletes the file, unless a failure has named it.
    pub fn tidy(&self) {
        let mut state = self.state.lock();
        state.sessions = None;
        if !state.is_named {
            state.delete();
        }
    }

    /// A crash leaves the file as it was, or as it is now.
    fn write(&self, state: &mut State, sessions: &Unfinished) -> Option<PathBuf> {
        let Recorded { recording, .. } = sessions.sessions.first()?;
        let name = format!("{}.capture", recording.statement.session);
        let bytes = sessions.to_bytes();
        let mut paths = state.path.clone().into_iter().chain(self.folders.iter().map(|it| it.join(&name)));
        let path = paths.find(|path| {
            disk::create_folder(disk::parent(path)).is_ok()
                && disk::write(path, &bytes, 0o600, Existing::Replace).is_ok()
        })?;
        if state.path.as_ref() != Some(&path) {
            state.delete();
            expiry::begin(&path);
        }
        Some(state.path.insert(path).clone())
    }
}

impl State {
    fn delete(&mut self) {
        self.path.take().filter(|path| fs::remove_file(path).is_ok()).inspect(|path| expiry::cancel(path));
    }
}
