//! `blindnotary log list`

use std::{collections::HashSet, ops::Range};

use blindnotary_log_client::{LogError, Reader, Refusal};

use blindnotary_trust::{Entry, SessionId, registrar_in};

use super::describe;
use crate::{failure::Failure, operator::log_failure, output::Output, utc};

/// `end` is the size of the reader's log.
pub async fn run(
    (reader, end): (Reader, u64),
    name: &str,
    period_ms: Range<u64>,
    output: &Output,
) -> Result<(), Failure> {
    let mut next = Some(SessionId::earliest(period_ms.start));
    while let Some(first) = next {
        let (found, rest) = match reader.attested(name, first, period_ms.end).await {
            Err(LogError::Refused(Refusal::NoSuchNotary)) if registrar_in(name).is_none() => {
                output.note("No notary has that name. Reading the whole log, in case a registrar has.");
                return by_registrar((reader, end), name, period_ms, output).await;
            }
            listing => listing.map_err(log_failure)?,
        };
        found.iter().try_for_each(|(index, entry)| print(*index, entry, output))?;
        next = rest;
    }
    Ok(())
}

/// The log's index has only hashes of whole names, so this reads every entry.
async fn by_registrar(
    (reader, end): (Reader, u64),
    name: &str,
    period_ms: Range<u64>,
    output: &Output,
) -> Result<(), Failure> {
    let mut notaries = HashSet::new();
    let mut index = 0;
    while index < end {
        for entry in reader.entries(index, end).await.map_err(log_failure)? {
            let key = match &entry {
                Entry::KeyRegistered(key) => Some(&**key),
                Entry::Recovered(recovered) => recovered.lost.signed.as_ref().map(|signed| &signed.key),
                _ => None,
            };
            let leased = key.map(|key| key.node()).filter(|notary| registrar_in(notary.name()) == Some(name));
            notaries.extend(leased.map(|notary| notary.node_id()));
            if let Entry::Attestation { session, .. } = *entry.original()
                && notaries.contains(&session.node())
                && period_ms.contains(&session.time_ms())
            {
                print(index, &entry, output)?;
            }
            index += 1;
        }
    }
    if notaries.is_empty() { Err(log_failure(Refusal::NoSuchNotary.into())) } else { Ok(()) }
}

fn print(index: u64, entry: &Entry, output: &Output) -> Result<(), Failure> {
    let mut line = describe(index, entry);
    if let Entry::Attestation { session, .. } = *entry.original() {
        line["admitted"] = utc::spell(session.time_ms()).into();
    }
    output.json_line(&line)
}
