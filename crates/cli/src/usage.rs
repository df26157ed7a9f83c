//! Reporting a command line that can't be parsed. It may hold a pasted login, which no message repeats.

use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue, ErrorKind};

use crate::{failure::Failure, output::Output};

/// The commands that take curl's flags.
const WITH_REQUEST: [&str; 3] = ["probe", "prove", "template"];

/// The advice for a pasted request that still starts with the program's name.
pub const WITHOUT_CURL: &str =
    "leave out the word `curl`, and paste the rest, unquoted, after `blindnotary prove`";

/// Prints the error, or the help that was asked for.
pub fn report(mut error: clap::Error) -> ExitCode {
    let words = Vec::from_iter(std::env::args_os().skip(1).map(|word| word.to_string_lossy().into_owned()));
    let output = Output::new(words.iter().any(|word| word == "--json"));
    let command = words.iter().find(|word| !word.starts_with('-'));
    let takes_request = command.is_some_and(|it| WITH_REQUEST.contains(&&**it));
    let has_curl = words.iter().any(|word| word == "curl" || word == "curl.exe");
    let text_of = |kind| error.get(kind).map(ToString::to_string).unwrap_or_default();
    let word = text_of(ContextKind::InvalidArg) + &text_of(ContextKind::InvalidSubcommand);
    let advice = match error.kind() {
        ErrorKind::UnknownArgument | ErrorKind::InvalidSubcommand if has_curl => {
            Some(WITHOUT_CURL.to_owned())
        }
        ErrorKind::UnknownArgument if takes_request => {
            Some(about_stray(&word, &text_of(ContextKind::SuggestedArg)))
        }
        _ => None,
    };
    if let Some(advice) = advice {
        return output.fail(&Failure::usage(advice));
    }
    let hidden = || ContextValue::String("...".to_owned());
    if error.kind() == ErrorKind::InvalidSubcommand && !is_name(&word) {
        error.remove(ContextKind::Suggested);
        error.insert(ContextKind::InvalidSubcommand, hidden());
    } else if takes_request && !text_of(ContextKind::InvalidValue).is_empty() {
        error.insert(ContextKind::InvalidValue, hidden());
    }
    if error.use_stderr() && output.is_json() {
        output.fail(&Failure::usage(summary(&error)))
    } else {
        error.exit()
    }
}

/// What to do about a `word` that no flag takes. `similar` is a flag that is spelled much like it, if there is one.
fn about_stray(word: &str, similar: &str) -> String {
    match word {
        "-F" | "--form" | "--form-string" => format!(
            "{word} isn't supported. Save the multipart body to a file, and give it with --data-binary @FILE and the \
             request's own Content-Type header"
        ),
        "-k" | "--insecure" => {
            format!("{word} isn't supported, since a proof rests on the certificate. Name its authority with --cacert")
        }
        _ if word.trim().is_empty() => "a word is blank. A backslash that joins two lines must end its own, with no \
                                        space or Windows line end after it"
            .to_owned(),
        _ if word.starts_with('-') && is_name(word) => {
            let guess = if similar.is_empty() { String::new() } else { format!(" Did you mean {similar}?") };
            format!(
                "there is no flag {word}.{guess} If it came with a pasted request and doesn't change what is asked, as \
                 -i and --http2 don't, leave it out"
            )
        }
        _ => "a word is neither a flag nor the URL. It isn't repeated here, since it may be your login. Put each \
              header, and each list of cookies, in quotes, as in -H 'Cookie: a=1; b=2'"
            .to_owned(),
    }
}

/// Whether `word` is spelled as the names of flags and commands are.
fn is_name(word: &str) -> bool {
    let is_long_name =
        word.len() <= 24 && word.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'.'));
    is_long_name || (word.starts_with('-') && word.len() == 2)
}

/// The first paragraph of a usage error, on one line and without its `error:` label.
fn summary(error: &clap::Error) -> String {
    let text = error.to_string();
    let lines = text.trim_start_matches("error: ").lines().take_while(|line| !line.is_empty());
    lines.map(str::trim).collect::<Vec<_>>().join(" ")
}
