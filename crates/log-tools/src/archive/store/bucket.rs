//! A bucket's settings, and its errors.

use std::sync::Arc;

use object_store::{
    ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting, Checksum},
    path::Path,
    prefix::PrefixStore,
};

use super::{ArchiveError, SPELLING};
use crate::endpoint;

/// The settings that are URLs, and those that go into a header or a host's name. The library panics on a bad one.
const URLS: [Setting; 5] = [
    Setting::Endpoint,
    Setting::S3Endpoint,
    Setting::StsEndpoint,
    Setting::MetadataEndpoint,
    Setting::ContainerCredentialsFullUri,
];
const WORDS: [Setting; 6] = [
    Setting::AccessKeyId,
    Setting::SecretAccessKey,
    Setting::Token,
    Setting::Region,
    Setting::DefaultRegion,
    Setting::ContainerCredentialsRelativeUri,
];
const MAX_MESSAGE: usize = 500;

/// The bucket at `BUCKET/PREFIX`.
pub(super) fn open(place: &str, settings: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>, ArchiveError> {
    check(&settings).map_err(ArchiveError::Place)?;
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let prefix = Path::parse(prefix).ok().filter(|_| is_name(bucket));
    let prefix = prefix.ok_or_else(|| ArchiveError::Place(SPELLING.into()))?;
    // It fails only if there is a provider already.
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let built = settings
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
        // The library's own limit is for a whole transfer.
        .with_config(Setting::Client(ClientConfigKey::Timeout), "1day")
        .with_disable_bulk_delete(true)
        // A bucket with Object Lock takes no object without one.
        .with_checksum_algorithm(Checksum::SHA256)
        .build();
    Ok(Arc::new(PrefixStore::new(built.map_err(|error| ArchiveError::Place(failed(&error)))?, prefix)))
}

fn is_name(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
}

fn check(settings: &AmazonS3Builder) -> Result<(), String> {
    let has = |setting| settings.get_config_value(&setting).is_some();
    // Without any of these, the library would take whatever the host's metadata address answers.
    let has_credentials = has(Setting::AccessKeyId)
        || has(Setting::WebIdentityTokenFile) && has(Setting::RoleArn)
        || has(Setting::ContainerCredentialsRelativeUri)
        || has(Setting::ContainerCredentialsFullUri) && has(Setting::ContainerAuthorizationTokenFile)
        || has(Setting::MetadataEndpoint);
    if !has_credentials {
        return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT to use this host's role".into());
    }
    for setting in URLS.iter().chain(&WORDS) {
        let Some(value) = settings.get_config_value(setting) else { continue };
        let variable = setting.as_ref().to_uppercase();
        if !value.chars().all(|it| it.is_ascii_graphic()) {
            return Err(format!(
                "{variable} has a space, a line break or another character that can't be sent"
            ));
        } else if matches!(setting, Setting::Region | Setting::DefaultRegion) && !is_name(&value) {
            return Err(format!("{variable} is no region's name"));
        } else if URLS.contains(setting) && !is_url(&value) {
            return Err(format!("{variable} must be a URL that begins with https:// or http://"));
        }
    }
    Ok(())
}

/// The library parses it in both of these ways.
fn is_url(text: &str) -> bool {
    endpoint(text, "").is_ok() && text.parse::<axum::http::Uri>().is_ok_and(|uri| uri.scheme().is_some())
}

/// What went wrong, without the body of the store's answer. That may repeat the request, with its session token.
pub(super) fn failed(error: &object_store::Error) -> String {
    let text = error.to_string();
    let Some((request, answer)) = text.split_once("Server returned") else {
        return text.chars().take(MAX_MESSAGE).collect();
    };
    let word = |start: &str, end: char| {
        let found = answer.split_once(start)?.1.split(end).next()?;
        (found.len() < 50 && found.chars().all(|it| it.is_ascii_alphanumeric() || it == ' ')).then_some(found)
    };
    let said = [word(" non-2xx status code: ", ':'), word("<Code>", '<')];
    format!(
        "{request}the store answers with an error: {}",
        Vec::from_iter(said.into_iter().flatten()).join(", ")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_needs_a_name_credentials_that_were_chosen_and_settings_that_can_be_sent() {
        let local = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1");
        let refusal = |place, settings| open(place, settings).err().map(|error| error.to_string());
        assert!(refusal("logs/main", local.clone()).unwrap().contains("AWS_ACCESS_KEY_ID"));
        let half = local.clone().with_config(Setting::WebIdentityTokenFile, "token");
        assert!(refusal("logs/main", half).unwrap().contains("AWS_ACCESS_KEY_ID"));

        let keyed = local.with_access_key_id("id").with_secret_access_key("secret");
        for place in ["logs", "logs/", "logs/main/log"] {
            assert_eq!(refusal(place, keyed.clone()), None);
        }
        for place in ["", "/main", "logs/../main", "my logs/main"] {
            assert!(refusal(place, keyed.clone()).unwrap().contains("s3://BUCKET"));
        }
        for (setting, value, variable) in [
            (Setting::Endpoint, "127.0.0.1:1", "AWS_ENDPOINT"),
            (Setting::Endpoint, "localhost:1", "AWS_ENDPOINT"),
            (Setting::AccessKeyId, "id\n", "AWS_ACCESS_KEY_ID"),
            (Setting::Token, "token\n", "AWS_SESSION_TOKEN"),
            (Setting::Region, "eu/west", "AWS_REGION"),
        ] {
            let why = refusal("logs", keyed.clone().with_config(setting, value)).unwrap();
            assert!(why.starts_with(variable), "{why}");
        }
        assert!(super::super::Store::new("gs://logs").is_err());
    }
}
