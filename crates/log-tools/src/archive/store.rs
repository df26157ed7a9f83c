//! Where an archive's objects are: in a folder, or in a bucket of an S3-compatible store.

use std::{sync::Arc, time::Duration};

use blindnotary_log::store::files;
use blindnotary_log_client::platform::blocking;
use blindnotary_net::disk;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use tokio::time::timeout;

use super::ArchiveError;

pub(super) const S3: &str = "s3://";
/// Just over a segment of the longest entries that can be stored.
const MAX_OBJECT: u64 = 300 << 20;

/// How many seconds each attempt at a request gets.
pub(super) type Patience = &'static [u64];
/// For small requests. One that hangs on a dead connection must not hold up the newest entries for long.
pub(super) const BRISK: Patience = &[2, 8, 60];
/// For segments, and the list of them. The client has its own limit for each request to a bucket.
pub(super) const BULK: Patience = &[600];

pub(super) enum Store {
    Folder(std::path::PathBuf),
    Bucket(Arc<dyn ObjectStore>),
}

impl Store {
    /// Sends nothing. A bucket's address and credentials come from the `AWS_*` variables.
    pub fn new(place: &str) -> Result<Self, ArchiveError> {
        match place.strip_prefix(S3) {
            Some(rest) => Self::bucket(rest, AmazonS3Builder::from_env()),
            // Other programs spell a bucket as `s3:BUCKET`, and one that tidies paths makes `s3:/BUCKET` of ours.
            None if place.contains("://") || first_name(place).contains(':') => Err(ArchiveError::Place(
                "name a folder, or s3://BUCKET/PREFIX. A folder whose name has a colon needs ./ before it"
                    .into(),
            )),
            None => Ok(Self::Folder(place.into())),
        }
    }

    /// Makes the folder, if that is what this is. It fails where the name may have been meant for a bucket.
    pub fn create(&self) -> Result<(), ArchiveError> {
        let Self::Folder(path) = self else { return Ok(()) };
        let new = Vec::from_iter(path.ancestors().take_while(|it| !it.exists() && it.file_name().is_some()));
        let has_scheme =
            new.iter().any(|folder| folder.to_string_lossy().trim_end_matches('/').ends_with(':'));
        if has_scheme || path.is_relative() && new.len() > 1 {
            let above = std::path::absolute(disk::parent(path))?;
            return Err(ArchiveError::Place(format!(
                "there is no folder {}. Make it first, or name a bucket as s3://BUCKET/PREFIX",
                above.display()
            )));
        }
        Ok(disk::create_folder(path)?)
    }

    fn bucket(place: &str, settings: AmazonS3Builder) -> Result<Self, ArchiveError> {
        let has = |setting| settings.get_config_value(&setting).is_some();
        // Without any of these, the library would take whatever the host's metadata address answers.
        let has_credentials = has(Setting::AccessKeyId)
            || has(Setting::WebIdentityTokenFile) && has(Setting::RoleArn)
            || has(Setting::ContainerCredentialsRelativeUri)
            || has(Setting::ContainerCredentialsFullUri) && has(Setting::ContainerAuthorizationTokenFile)
            || has(Setting::MetadataEndpoint);
        if !has_credentials {
            return Err(ArchiveError::Place(
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT to use this host's role".into(),
            ));
        }
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let prefix = Path::parse(prefix).ok().filter(|_| !bucket.is_empty());
        let prefix =
            prefix.ok_or_else(|| ArchiveError::Place("name a folder, or s3://BUCKET/PREFIX".into()))?;
        // It fails only if there is a provider already.
        #[allow(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone"
        )]
        rustls::crypto::ring::default_provider().install_default().ok();
        let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
        let built = settings.with_bucket_name(bucket).with_retry(retry).build();
        let bucket = built.map_err(|error| ArchiveError::Place(error.to_string()))?;
        Ok(Self::Bucket(Arc::new(PrefixStore::new(bucket, prefix))))
    }

    /// Every request can be repeated safely.
    async fn request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        patience: Patience,
        send: impl Fn(Arc<dyn ObjectStore>) -> F,
    ) -> Result<T, ArchiveError> {
        let objects: Arc<dyn ObjectStore> = match self {
            Self::Folder(path) if !path.is_dir() => {
                return Err(ArchiveError::Store("there is no such folder".into()));
            }
            Self::Folder(path) => {
                Arc::new(LocalFileSystem::new_with_prefix(path).map_err(failed)?.with_fsync(true))
            }
            Self::Bucket(bucket) => bucket.clone(),
        };
        for seconds in patience {
            if let Ok(outcome) = timeout(Duration::from_secs(*seconds), send(objects.clone())).await {
                return outcome.map_err(failed);
            }
        }
        Err(ArchiveError::Store("it doesn't answer".into()))
    }

    /// An object, unless it is missing or too large to be an archive's.
    pub async fn get(&self, name: &str, patience: Patience) -> Result<Option<Vec<u8>>, ArchiveError> {
        let read = self.request(patience, |objects| async move {
            match objects.get(&name.into()).await {
                Ok(found) if found.meta.size <= MAX_OBJECT => Ok(Some(found.bytes().await?.into())),
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        });
        match (read.await, self) {
            // A bad sector costs only its own bytes.
            (Err(error), Self::Folder(folder)) => {
                let path = folder.join(name);
                blocking(move || files::read(&path)).await.map(Some).map_err(|_| error)
            }
            (outcome, _) => outcome,
        }
    }

    /// Stores a small object unless there is one of that name. A store that takes no such condition replaces it.
    pub async fn put_new(&self, name: &str, bytes: Vec<u8>) -> Result<(), ArchiveError> {
        let payload = &PutPayload::from(bytes);
        self.request(BRISK, |objects| async move {
            match objects.put_opts(&name.into(), payload.clone(), PutMode::Create.into()).await {
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                Err(_) => objects.put(&name.into(), payload.clone()).await.map(drop),
            }
        })
        .await
    }

    /// Stores an object durably. A crash leaves all of it or none.
    pub async fn put(&self, name: &str, bytes: Vec<u8>, patience: Patience) -> Result<(), ArchiveError> {
        let bytes = &PutPayload::from(bytes);
        self.request(
            patience,
            |objects| async move { objects.put(&name.into(), bytes.clone()).await.map(drop) },
        )
        .await
    }

    /// The names in `folder` that sort after `after`, without the folder's, in any order.
    pub async fn list(
        &self,
        folder: &str,
        after: &str,
        patience: Patience,
    ) -> Result<Vec<String>, ArchiveError> {
        let start = &format!("{folder}/");
        let names = self.request(patience, |objects| {
            let found = match after {
                "" => objects.list(Some(&folder.into())),
                _ => objects.list_with_offset(Some(&folder.into()), &format!("{start}{after}").into()),
            };
            found.map_ok(|object| String::from(object.location)).try_collect::<Vec<_>>()
        });
        Ok(names.await?.iter().filter_map(|name| Some(name.strip_prefix(start)?.to_owned())).collect())
    }

    pub async fn delete(&self, names: &[String]) -> Result<(), ArchiveError> {
        let paths = &Vec::from_iter(names.iter().map(|name| Path::from(&**name)));
        self.request(BRISK, |objects| async move {
            let mut outcomes = objects.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
            while let Some(outcome) = outcomes.next().await {
                if !matches!(outcome, Err(object_store::Error::NotFound { .. })) {
                    outcome?;
                }
            }
            Ok(())
        })
        .await
    }
}

/// The first name in a relative path.
fn first_name(place: &str) -> std::borrow::Cow<'_, str> {
    match std::path::Path::new(place).components().next() {
        Some(std::path::Component::Normal(name)) => name.to_string_lossy(),
        _ => "".into(),
    }
}

fn failed(error: object_store::Error) -> ArchiveError {
    ArchiveError::Store(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_needs_a_name_and_credentials_that_were_chosen() {
        let local = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1");
        let refusal = |place, settings| Store::bucket(place, settings).err().map(|error| error.to_string());
        assert!(refusal("logs/main", local.clone()).unwrap().contains("AWS_ACCESS_KEY_ID"));
        let half = local.clone().with_config(Setting::WebIdentityTokenFile, "token");
        assert!(refusal("logs/main", half).unwrap().contains("AWS_ACCESS_KEY_ID"));

        let keyed = local.with_access_key_id("id").with_secret_access_key("secret");
        for place in ["logs", "logs/", "logs/main/log"] {
            assert_eq!(refusal(place, keyed.clone()), None);
        }
        for place in ["", "/main", "logs/../main"] {
            assert!(refusal(place, keyed.clone()).unwrap().contains("s3://BUCKET"));
        }
        assert!(Store::new("gs://logs").is_err());
    }
}
