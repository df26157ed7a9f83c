//! Where an archive's objects are: in a folder, or in a bucket of an S3-compatible store.
//!
//! Every request can be repeated safely. None has a fixed time: a read may go on while bytes come, and a write gets
//! time by its size.

mod bucket;
mod folder;

use std::{path::PathBuf, sync::Arc, time::Duration};

use blindnotary_log_client::platform::blocking;
use futures::{Stream, StreamExt, stream};
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, PutPayload, aws::AmazonS3Builder, local::LocalFileSystem,
};
use tokio::time::timeout;

use self::bucket::failed;
use super::{ArchiveError, layout::LABEL};

pub(super) const S3: &str = "s3://";
const SPELLING: &str = "name a folder, or s3://BUCKET/PREFIX";
/// How many seconds of silence each attempt at a request bears. One that hangs on a dead connection must not hold up
/// the newest entries for long.
const PATIENCE: [u64; 3] = [2, 8, 60];
/// A write can't be watched, so it gets another of those spans for each this many bytes.
const BYTES_PER_SPAN: usize = 64 << 10;
/// How often an object must fail in the same way to count as damaged.
const TRIES: usize = 3;
const DELETES: usize = 16;

pub(super) enum Store {
    Folder(PathBuf),
    Bucket(Arc<dyn ObjectStore>),
}

/// Why an attempt has failed.
enum Trouble {
    Silence,
    Store(Error),
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

impl From<tokio::time::error::Elapsed> for Trouble {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Silence
    }
}

impl Trouble {
    fn about(self, name: &str) -> ArchiveError {
        ArchiveError::Store(match self {
            Self::Silence => format!("it doesn't answer for {name}"),
            Self::Store(error) => format!("{name}: {}", failed(&error)),
        })
    }
}

/// Repeats `attempt` with more patience while it meets silence.
async fn patiently<T, F: Future<Output = Result<T, Trouble>>>(
    attempt: impl Fn(Duration) -> F,
) -> Result<T, Trouble> {
    for seconds in PATIENCE {
        match attempt(Duration::from_secs(seconds)).await {
            Err(Trouble::Silence) => {}
            outcome => return outcome,
        }
    }
    Err(Trouble::Silence)
}

/// Hands each item to `take`, as long as they keep coming.
async fn drain<T>(
    mut items: impl Stream<Item = Result<T, Error>> + Unpin,
    patience: Duration,
    mut take: impl FnMut(T),
) -> Result<(), Trouble> {
    while let Some(item) = timeout(patience, items.next()).await? {
        take(item?);
    }
    Ok(())
}

/// What came of one request for an object.
enum Got {
    Whole(Option<Vec<u8>>),
    /// The bytes before the store failed.
    Broken(Vec<u8>, Error),
}

async fn download(objects: &dyn ObjectStore, name: &str, limit: u64) -> Result<Got, ArchiveError> {
    let attempt = |patience| async move {
        let found = match timeout(patience, objects.get(&name.into())).await? {
            Ok(found) if found.meta.size <= limit => found,
            Ok(_) | Err(Error::NotFound { .. }) => return Ok(Got::Whole(None)),
            Err(error @ Error::Generic { .. }) => return Ok(Got::Broken(Vec::new(), error)),
            Err(refusal) => return Err(refusal.into()),
        };
        let mut bytes = Vec::new();
        match drain(found.into_stream(), patience, |more| bytes.extend_from_slice(&more)).await {
            Err(Trouble::Store(error)) => Ok(Got::Broken(bytes, error)),
            outcome => outcome.map(|()| Got::Whole(Some(bytes))),
        }
    };
    patiently(attempt).await.map_err(|trouble| trouble.about(name))
}

impl Store {
    /// Sends nothing. A bucket's address and credentials come from the `AWS_*` variables.
    pub fn new(place: &str) -> Result<Self, ArchiveError> {
        match place.strip_prefix(S3) {
            Some(rest) => bucket::open(rest, AmazonS3Builder::from_env()).map(Self::Bucket),
            None => folder::parse(place).map(Self::Folder),
        }
    }

    /// Makes the folder, if that is what this is.
    pub fn create(&self) -> Result<(), ArchiveError> {
        if let Self::Folder(path) = self { folder::create(path) } else { Ok(()) }
    }

    fn objects(&self) -> Result<Arc<dyn ObjectStore>, ArchiveError> {
        match self {
            Self::Folder(path) => {
                let files = LocalFileSystem::new_with_prefix(folder::existing(path)?);
                Ok(Arc::new(files.map_err(|error| ArchiveError::Store(failed(&error)))?.with_fsync(true)))
            }
            Self::Bucket(bucket) => Ok(bucket.clone()),
        }
    }

    async fn in_folder<T: Send + 'static>(
        path: &std::path::Path,
        name: &str,
        work: impl FnOnce(&std::path::Path) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let path = folder::existing(path)?.join(name);
        let done = timeout(Duration::from_secs(PATIENCE.iter().sum()), blocking(move || work(&path))).await;
        done.map_err(|_| Trouble::Silence.about(name))?
            .map_err(|error| ArchiveError::Store(format!("{name}: {error}")))
    }

    /// An object, unless it is missing or has over `limit` bytes. Of one that has rotted, it gives what can be read.
    ///
    /// A store that keeps checksums shows rot by failing the request, or by breaking it off. So an object has rotted if
    /// that happens at the same byte each time, while the store gives another.
    pub async fn get(&self, name: &str, limit: u64) -> Result<Option<Vec<u8>>, ArchiveError> {
        let objects = match self {
            Self::Folder(path) => {
                return Self::in_folder(path, name, move |file| folder::read(file, limit)).await;
            }
            Self::Bucket(objects) => &**objects,
        };
        let (other, mut first) = (if name == LABEL { "absent" } else { LABEL }, None);
        for _ in 0..TRIES {
            let (bytes, error) = match download(objects, name, limit).await? {
                Got::Whole(bytes) => return Ok(bytes),
                Got::Broken(bytes, error) => (bytes, error),
            };
            let is_alike = first.get_or_insert_with(|| bytes.clone()).len() == bytes.len();
            if !is_alike || matches!(download(objects, other, limit).await?, Got::Broken(..)) {
                return Err(Trouble::Store(error).about(name));
            }
            tracing::debug!(name, error = failed(&error), "the store fails for one object");
        }
        Ok(first)
    }

    /// Stores an object durably. A crash leaves all of it or none.
    pub async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), ArchiveError> {
        self.put_as(name, bytes, PutMode::Overwrite).await
    }

    /// Stores an object unless there is one of that name. A store that takes no such condition replaces it.
    pub async fn put_new(&self, name: &str, bytes: Vec<u8>) -> Result<(), ArchiveError> {
        match self.put_as(name, bytes.clone(), PutMode::Create).await {
            Err(_) => self.put(name, bytes).await,
            stored => stored,
        }
    }

    async fn put_as(&self, name: &str, bytes: Vec<u8>, mode: PutMode) -> Result<(), ArchiveError> {
        let spans = 1 + (bytes.len() / BYTES_PER_SPAN) as u32;
        let (objects, payload, mode) = (&self.objects()?, &PutPayload::from(bytes), &mode);
        let attempt = |patience| async move {
            let path = name.into();
            match timeout(patience * spans, objects.put_opts(&path, payload.clone(), mode.clone().into()))
                .await?
            {
                Err(Error::AlreadyExists { .. }) if *mode == PutMode::Create => Ok(()),
                outcome => Ok(outcome.map(drop)?),
            }
        };
        patiently(attempt).await.map_err(|trouble| trouble.about(name))
    }

    /// The names in `folder` that sort after `after`, without the folder's, in any order.
    pub async fn list(&self, folder: &str, after: &str) -> Result<Vec<String>, ArchiveError> {
        let objects = match self {
            Self::Folder(path) => {
                let names = Self::in_folder(path, folder, folder::list).await?;
                return Ok(names.into_iter().filter(|name| &**name > after).collect());
            }
            Self::Bucket(objects) => objects,
        };
        let start = &format!("{folder}/");
        let attempt = |patience| async move {
            let found = match after {
                "" => objects.list(Some(&folder.into())),
                _ => objects.list_with_offset(Some(&folder.into()), &format!("{start}{after}").into()),
            };
            let mut names = Vec::new();
            drain(found, patience, |it| {
                names.extend(it.location.as_ref().strip_prefix(start).map(String::from))
            })
            .await?;
            Ok(names)
        };
        patiently(attempt).await.map_err(|trouble| trouble.about(folder))
    }

    /// Deletes one object a request, which every store can do.
    pub async fn delete(&self, names: Vec<String>) -> Result<(), ArchiveError> {
        let objects = &self.objects()?;
        let delete = |name: String| async move {
            let path = &name.as_str().into();
            let attempt = |patience| async move {
                match timeout(patience, objects.delete(path)).await? {
                    Err(Error::NotFound { .. }) => Ok(()),
                    outcome => Ok(outcome?),
                }
            };
            patiently(attempt).await.map_err(|trouble| trouble.about(&name))
        };
        futures::TryStreamExt::try_collect(stream::iter(names).map(delete).buffer_unordered(DELETES)).await
    }
}
