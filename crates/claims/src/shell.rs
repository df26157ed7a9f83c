//! Putting someone else's text into a flag that a message advises.

/// `text` as one word for a POSIX shell, so that whoever pastes it runs nothing of its author's.
pub fn shell_word(text: &str) -> String {
    if !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./:".contains(&byte)) {
        return text.to_owned();
    }
    format!("'{}'", text.replace('\'', r#"'"'"'"#))
}
