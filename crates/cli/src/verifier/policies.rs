//! The lender's policies, as its files spell them at the moment of each request.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_proof::{Form, Policy, VerifyOptions, check_reference, parse_arrival};
use blindnotary_tls::Roots;
use blindnotary_trust::{PublicKey, Trust};
use parking_lot::Mutex;

use super::{authorities::Authorities, watched::Watched};
use crate::{
    amendments::{files_in, hold_still, json_files},
    deploy::authority::load_trust,
    expected::Expected,
    failure::Failure,
    files,
};

/// What a request says about its application.
#[derive(Default)]
pub struct Application {
    /// The reference.
    pub bind: Option<String>,
    /// A template's name in the folder.
    pub template: Option<String>,
    /// When the lender received the proof.
    pub arrived: Option<String>,
    /// The name and value of each of that template's inputs.
    pub values: Vec<(String, String)>,
}

pub struct Policies {
    trust_files: Vec<PathBuf>,
    authorities: Authorities,
    /// The flags but `--trust`, `--cacert` and `--crl`.
    expected: Expected,
    folder: Option<PathBuf>,
    trust: Watched<Vec<Trust>>,
    /// For each fleet, the merge of all its files that have ever been loaded.
    seen: Mutex<Vec<Trust>>,
    /// By the template's file, without fleets, roots or a reference. One that is broken doesn't hold up the others.
    held: Mutex<HashMap<Option<PathBuf>, Arc<Watched<Policy>>>>,
}

impl Policies {
    /// Fails as the command would, if any flag or file is wrong.
    pub fn open(mut expected: Expected, folder: Option<PathBuf>) -> Result<Self, Failure> {
        let trust_files = std::mem::take(&mut expected.trust);
        let templates = match &folder {
            Some(folder) => json_files(folder)?.into_iter().map(Some).collect(),
            None => vec![expected.template.clone()],
        };
        if templates.is_empty() {
            return Err(Failure::usage("the folder of --templates has no file named NAME.json"));
        }
        let policies = Self {
            trust_files,
            authorities: Authorities::new(expected.cacert.take(), std::mem::take(&mut expected.crl)),
            expected,
            folder,
            trust: Watched::default(),
            seen: Mutex::default(),
            held: Mutex::default(),
        };
        let trust = policies.trust()?;
        policies.authorities.roots()?;
        templates.into_iter().try_for_each(|template| policies.hold(template, &trust).map(drop))?;
        Ok(policies)
    }

    /// The fleets, with every revocation that their files have had since the service started.
    pub fn trust(&self) -> Result<Arc<Vec<Trust>>, Failure> {
        self.trust
            .get(&self.trust_files, || self.trust_files.iter().map(|path| self.load_fleet(path)).collect())
    }

    fn load_fleet(&self, path: &Path) -> Result<Trust, Failure> {
        let mut fleet = load_trust(path)?;
        let mut seen = self.seen.lock();
        let own = fleet.revocations().len();
        if let Some(earlier) = seen.iter().find(|it| it.root() == fleet.root()) {
            fleet.merge(earlier).map_err(|error| files::failure("use", path, error))?;
        }
        if fleet.revocations().len() > own {
            tracing::warn!(file = ?path, "this trust file lacks revocations that another had; they still count");
        }
        seen.retain(|it| it.root() != fleet.root());
        seen.push(fleet.clone());
        Ok(fleet)
    }

    /// Fails while a file that every verdict needs can't be used.
    pub fn check_shared_files(&self) -> Result<(), Failure> {
        self.trust()?;
        self.authorities.roots().map(drop)
    }

    /// The policy for one application. A mistake in the service's own files is of the kind `file`.
    pub fn policy(&self, application: Application) -> Result<Policy, Failure> {
        let own_fault = |failure: Failure| Failure::local("file", failure.message);
        let template = self.template_file(application.template.as_deref())?;
        let trust = self.trust().map_err(own_fault)?;
        let roots = Roots::clone(&*self.authorities.roots().map_err(own_fault)?);
        let held = self.hold(template, &trust).map_err(own_fault)?;
        application.bind.as_deref().map_or(Ok(()), check_reference).map_err(Failure::usage)?;
        let arrived_ms =
            application.arrived.as_deref().map(parse_arrival).transpose().map_err(Failure::usage)?;
        let mut policy = Policy {
            trust: trust.to_vec(),
            roots,
            bind: application.bind,
            arrived_ms,
            ..Policy::clone(&held)
        };
        match &mut policy.form {
            Form::Template(_) if policy.bind.is_none() => {
                return Err(Failure::usage(
                    "a template's proof is for one purpose, so give its reference as bind",
                ));
            }
            _ if application.values.is_empty() => {}
            Form::Template(template) => {
                **template = template.with_values(&application.values).map_err(Failure::usage)?;
            }
            _ => return Err(Failure::usage("only a template takes values")),
        }
        if let Form::Template(template) = &policy.form
            && let Some(input) = template.inputs().iter().find(|input| input.value.is_none())
        {
            return Err(Failure::usage(format!("give the template's input as value={}=TEXT", input.name)));
        }
        Ok(policy)
    }

    /// Whether `key` is one of `--amend-key`.
    pub fn is_amend_key(&self, key: &PublicKey) -> bool {
        self.expected.amend_keys.iter().any(|text| text.parse().is_ok_and(|own: PublicKey| own == *key))
    }

    /// The file of the template with this name in the folder, and its policy.
    pub fn named(&self, name: &str) -> Result<(PathBuf, Arc<Policy>), Failure> {
        let file = self.template_file(Some(name))?.expect("a name gives a file");
        let held = self.trust().and_then(|trust| self.hold(Some(file.clone()), &trust));
        Ok((file, held.map_err(|failure| Failure::local("file", failure.message))?))
    }

    /// The lender always names the template. If the proof chose, a borrower could pick the easiest.
    fn template_file(&self, name: Option<&str>) -> Result<Option<PathBuf>, Failure> {
        let (folder, name) = match (&self.folder, name) {
            (Some(folder), Some(name)) => (folder, name),
            (None, None) => return Ok(self.expected.template.clone()),
            (Some(_), None) => return Err(Failure::usage("name the template, as in template=NAME")),
            (None, Some(_)) => {
                return Err(Failure::usage("only a service with --templates takes a template's name"));
            }
        };
        // The folder's own list is searched, so no request's text becomes a path.
        let listed = json_files(folder)?;
        let found = listed.into_iter().find(|path| path.file_stem().is_some_and(|stem| stem == name));
        found
            .map(Some)
            .ok_or_else(|| Failure::local("not_found", format!("there is no template named {name:?}")))
    }

    fn hold(&self, template: Option<PathBuf>, trust: &[Trust]) -> Result<Arc<Policy>, Failure> {
        let watched = self.held.lock().entry(template.clone()).or_default().clone();
        let mut expected = Expected { template, ..self.expected.clone() };
        let beside = self.folder.as_ref().and(expected.template.as_ref()).map(|path| path.with_extension(""));
        expected.amendments.extend(beside.filter(|path| path.is_dir()));
        let _locks = hold_still(&expected.amendments);
        expected.amendments = files_in(&expected.amendments)?;
        watched.get(&expected.paths(), || {
            let options = VerifyOptions {
                trust: trust.iter().map(|fleet| Trust::new(fleet.root()).to_json()).collect(),
                bind: Some("each request's own".to_owned()),
                ..expected.load()?
            };
            let policy = Policy::from_options(&options).map_err(|error| match &expected.template {
                Some(path) => Failure::usage(format!("with {}: {error}", path.display())),
                None => Failure::usage(error),
            })?;
            Ok(Policy { trust: Vec::new(), bind: None, ..policy })
        })
    }
}
