//! `replica.toml`, which says whose a data folder is.

use std::{fs, io, path::Path};

use blindnotary_trust::{PledgedEpoch, RootKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::files::{check_sum, damaged, replace, unreadable};
use crate::{consensus::lineage::Lineage, raft::types::RaftId};

pub const LABEL: &str = "replica.toml";
/// The format of releases 0.1.0 and 0.2.0, which is converted when it is opened.
const DATABASES: u32 = 1;
const SEGMENTS: u32 = 2;
/// The same files after a restore by release 0.4.0.
const RESTORED: u32 = 3;
/// The same files in an epoch that the root has signed. Release 0.4.0 must refuse them.
const SIGNED: u32 = 4;
/// Begins the first line, which covers the rest of the text. Releases up to 0.3.0 wrote none, and ignore it.
const CHECKSUM: &str = "checksum = ";

#[derive(Serialize, Deserialize)]
pub struct Label {
    version: u32,
    pub root: RootKey,
    pub id: RaftId,
    /// Whether a folder of the old format has a mark. Release 0.1.0 kept none.
    #[serde(default, skip_serializing)]
    pub marked: bool,
    #[serde(default, rename = "history")]
    pub lineage: Lineage,
    /// The record of its epoch, unless that is epoch 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub record: Option<PledgedEpoch>,
    #[serde(default, skip_serializing)]
    checksum: Option<String>,
}

fn with_checksum(rest: &str) -> String {
    format!("{CHECKSUM}\"{:016x}\"\n{rest}", xxh3_64(rest.as_bytes()))
}

impl Label {
    /// Whether the log is still in the databases of format 1.
    pub fn needs_conversion(&self) -> bool {
        self.version == DATABASES
    }

    pub fn has_checksum(&self) -> bool {
        self.checksum.is_some()
    }

    /// Replaces the label of the folder at `path`. A crash leaves the old one or the new.
    pub fn write(
        path: &Path,
        root: RootKey,
        id: RaftId,
        lineage: Lineage,
        record: Option<PledgedEpoch>,
    ) -> io::Result<()> {
        let version = match lineage {
            Lineage::Founded => SEGMENTS,
            Lineage::Adopted { .. } | Lineage::Restored { .. } => RESTORED,
            Lineage::Pending | Lineage::Epoch { .. } => SIGNED,
        };
        let label = Self { version, root, id, marked: true, lineage, record, checksum: None };
        let text = with_checksum(&toml::to_string(&label).map_err(io::Error::other)?);
        replace(&path.join(LABEL), text.as_bytes())
    }

    /// The label of the folder at `path`, if it has one. Fails for another fleet's, and for a later release's.
    pub fn read(path: &Path, root: RootKey) -> io::Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let file = path.join(LABEL);
        let text = match fs::read_to_string(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other.map_err(|error| unreadable(&file, error))?,
        };
        if text.starts_with(CHECKSUM) {
            check_sum(&file, text.split_once('\n').is_some_and(|(_, rest)| text == with_checksum(rest)))?;
        }
        let garbled = |error: toml::de::Error| damaged(format_args!("{LABEL}: {}", error.message()));
        let Versioned { version } = toml::from_str(&text).map_err(garbled)?;
        if !(DATABASES..=SIGNED).contains(&version) {
            return Err(io::Error::other(format!(
                "it has version {version}, and this program reads {DATABASES} to {SIGNED}; run the release that wrote it, or a later one"
            )));
        }
        let label: Self = toml::from_str(&text).map_err(garbled)?;
        if label.root != root {
            return Err(io::Error::other(
                "it holds the log of another fleet; set `data_dir` to this fleet's folder, or to an empty one",
            ));
        }
        Ok(Some(label))
    }

    /// The same for a folder that must have a label.
    pub fn expect(path: &Path, root: RootKey) -> io::Result<Self> {
        Self::read(path, root)?.ok_or_else(|| damaged(format_args!("{LABEL} is missing")))
    }
}
