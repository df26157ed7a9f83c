//! Saving what a failed `prove` can't fetch again.

use std::path::Path;

use blindnotary_client::Kept;
use blindnotary_net::disk::{self, Existing};
use blindnotary_proof::shell_word;

use crate::{failure::Failure, files, memory};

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

/// Writes a capture to a new file among the user's state, or else beside the path of its `proof`. The `failure` then
/// names that file.
pub fn capture(proof: &Path, capture: &Kept, mut failure: Failure) -> Failure {
    let (bytes, first) = match capture {
        Kept::Page(capture) => (capture.to_bytes(), &**capture),
        Kept::Template(all) => (all.to_bytes(), &all.captures[0]),
    };
    let name = format!("{}.capture", first.attestation.session);
    let beside = (!files::is_stream(proof)).then(|| proof.with_file_name(&name));
    let in_state = memory::user_state().map(|folder| folder.join(&name));
    let written = in_state.into_iter().chain(beside).find(|path| {
        disk::create_folder(disk::parent(path)).is_ok()
            && disk::write(path, &bytes, 0o600, Existing::Keep).is_ok()
    });
    let Some(path) = written else {
        failure.message += "; its capture couldn't be written";
        return failure;
    };
    let path = path.to_string_lossy();
    failure.message += &format!(
        "; what was fetched is kept, so `blindnotary disclose {}` can try again without sending anything. It needs -o \
         and your flags for what the lender sees. That file holds your login, so delete it afterwards",
        shell_word(&path)
    );
    if let Kept::Template(_) = capture {
        failure.message += ". If its template can't be met, add --session 1, or a later number, to prove one page without it";
    }
    failure.with("capture", path)
}
