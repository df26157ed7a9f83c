# A draft failed on ordinary files

**Found by** models that tested drafts and banks' formats. It panicked on an unclosed `<tr>`, refused downloads for their
type and CSV in Windows-1252, failed beside a document, and wrote a template of chunked XML that refused its own samples.
With `--pages`, one amount had to be on every page.

**Cause.** Open elements had no extent, the type chose the format, lossy text was held, and samples were read without
their framing.

**Fix.** Elements end with the page, the body decides where the type names no format, undecodable bytes are `{any}`, and
XML names its root's end. Each sample is judged as `template try` does, which fetches its later pages too.

**Tests.** `crates/draft/tests/drafts/ordinary.rs`, and `a_draft_judges_its_samples_with_their_own_framing_and_heads` in
`crates/cli/tests/templates/saved.rs`.
