//! Running the client's call: its progress, its count of lost sessions, and the ways in which it can be stopped.

use std::{
    future::{pending, ready},
    path::PathBuf,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use blindnotary_client::{AttemptId, Budget, Budgets, Client, Effects, Error, Kind, Marks, Progress, Tokio};
use futures::future::OptionFuture;
use indicatif::ProgressBar;

use super::{Args, Outlets};
use crate::{
    budget_file::BudgetFiles,
    curl::Sources,
    failure::{Failure, Party},
    files, interrupt,
    output::{Output, escape},
};

impl Args {
    /// Runs `work` under the spinner and `--max-time`, and keeps the capture of a proof that fails.
    pub(super) fn drive<T>(
        &self,
        sources: &Sources,
        (output, aside): Outlets<'_>,
        marks: &Marks,
        repeatable: bool,
        work: impl AsyncFnOnce(&Client<Tokio>, Option<Budget>) -> Result<T, Error>,
    ) -> Result<T, Failure> {
        // A request that can't be repeated must not be spent before a bad path is noticed.
        let named = self
            .config
            .iter()
            .chain(&self.template)
            .chain(&self.server.cacert)
            .chain(&self.server.intermediate)
            .map(PathBuf::as_path);
        files::check_outputs(
            sources.paths().chain(named),
            [&self.proof].into_iter().chain(&self.keep).chain(&self.budget),
        )?;
        let spinner = if self.silent { ProgressBar::hidden() } else { ProgressBar::new_spinner() };
        let reached = Arc::new(Reached::default());
        let limit = self.max_time.filter(|limit| !limit.is_zero()).unwrap_or(Duration::MAX);
        let keeper = aside.clone();
        let attempt = AttemptId::random();
        let client = (self.client()?.in_attempt(attempt).cancelled_after(limit))
            .on_progress(observer(spinner.clone(), self.silent, reached.clone()))
            .on_unfinished(move |sessions| keeper.update(sessions));
        // For a process that must end at once.
        let last_words = {
            let (reached, aside, is_json) = (reached.clone(), aside.clone(), output.is_json());
            move |failure: Failure| {
                let failure = aside.rescue(failure.after(&reached.effects(repeatable)));
                Output::new(is_json).fail(&failure);
                failure.exit_code()
            }
        };
        let signal =
            (!repeatable).then(|| interrupt::catch(move || last_words(interrupted().into()))).transpose();
        let mut signal = signal.map_err(|error| Failure::local("runtime", error))?;
        let uncounted = Arc::new(OnceLock::<Error>::new());
        let stored = uncounted.clone();
        let client = client.awaiting_stores(move || ready(stored.get().cloned().map_or(Ok(()), Err)));

        let run = async {
            let mut stop = pin!(async {
                let signalled = async {
                    let Some(Ok(())) = OptionFuture::from(signal.as_mut()).await else {
                        return pending().await;
                    };
                };
                tokio::select! {
                    () = signalled => interrupted(),
                    () = tokio::time::sleep(limit) => timed_out(&spinner.message()),
                }
            });
            let advise = |error: Error| {
                let mut effects = reached.effects(repeatable);
                // The file has counted the session, and the next run goes by that.
                effects.needs_new_login &= self.budget.is_none();
                effects.advise(error)
            };
            spinner.set_message("waiting for another run with this login, if there is one");
            let files = async {
                match &self.budget {
                    Some(path) => BudgetFiles::named(path).await,
                    None => BudgetFiles::in_state(marks, self.new_login).await,
                }
            };
            let files = tokio::select! {
                files = files => files?,
                error = &mut stop => return Ok(Err(advise(error))),
            };
            let budget = files.into_budget(move |failure| {
                _ = uncounted.set(Error::new("file", Party::Local, failure.message));
            });
            let (client, budget) = match budget {
                Some(budget) if self.budget.is_none() => (client.budgets(Budgets::only(budget)), None),
                own => (client, own),
            };
            let winding_up = async {
                let error = stop.await;
                if !repeatable && reached.request.load(Ordering::Relaxed) {
                    let again = if error.cause() == Kind::Timeout { "twice" } else { "once more" };
                    let note = format!(
                        "Saving the answer to a request that can't be sent again. Interrupt {again} to lose it."
                    );
                    spinner.suspend(|| output.note(note));
                }
                client.wind_up().await;
                error
            };
            Ok(tokio::select! {
                biased;
                outcome = work(&client, budget) => outcome,
                error = winding_up => Err(advise(error)),
            })
        };

        spinner.enable_steady_tick(Duration::from_millis(100));
        // Sessions run on this thread, and the others only move bytes. One for each core is slow to start and to end.
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let outcome = crate::block_on_with(runtime.worker_threads(2), run);
        drop(signal);
        spinner.finish_and_clear();
        let (mut failure, error) = match outcome {
            Ok(Ok(proved)) => return Ok(proved),
            Ok(Err(error)) => (Failure::from(error.clone()), Some(error)),
            Err(failure) => (failure, None),
        };
        failure = failure.with("attempt", attempt.to_string());
        let is_spent = error.as_ref().is_some_and(|error| error.cause() == Kind::LoginSpent);
        if is_spent && self.budget.is_none() && !self.new_login {
            failure.message += ". If you have logged in afresh, add --new-login";
        }
        let capture = aside.fullest(error.as_ref().and_then(Error::kept));
        match capture.map(|capture| self.keep(&capture, output)) {
            Some(Ok(())) if self.keep.is_some() => return Err(failure),
            Some(Err(unkept)) => failure.message += &format!("; {}", unkept.message),
            _ => {}
        }
        Err(aside.rescue(failure))
    }
}

fn observer(spinner: ProgressBar, silent: bool, reached: Arc<Reached>) -> impl Fn(&Progress<'_>) + use<> {
    move |progress| {
        reached.server.fetch_or(matches!(progress, Progress::Handshake), Ordering::Relaxed);
        reached.request.fetch_or(matches!(progress, Progress::Waiting), Ordering::Relaxed);
        let text = escape(&progress.to_string());
        match progress {
            // These stay on the screen, and reach a log file too.
            Progress::Retrying { .. } | Progress::Redirected { .. } | Progress::LeavingOut { .. }
                if !silent =>
            {
                spinner.suspend(|| Output::new(false).note(text));
            }
            _ => spinner.set_message(text),
        }
    }
}

/// How far any of a proof's sessions has got.
#[derive(Default)]
struct Reached {
    server: AtomicBool,
    request: AtomicBool,
}

impl Reached {
    /// What stopping now leaves. `repeatable` says whether all of the proof's requests are. A notary can hide a failed
    /// guess by stalling until the caller gives up, so a session that has met the server counts as lost.
    fn effects(&self, repeatable: bool) -> Effects {
        let has_left = self.request.load(Ordering::Relaxed) && !repeatable;
        Effects {
            delivered: has_left.then(|| "request".to_owned()),
            needs_new_login: self.server.load(Ordering::Relaxed),
            ..Effects::default()
        }
    }
}

fn timed_out(step: &str) -> Error {
    Error::new(Kind::Timeout, Party::Local, format!("--max-time passed at the step \"{step}\"")).transient()
}

fn interrupted() -> Error {
    Error::new("interrupted", Party::Local, "it was interrupted").transient()
}
