# A signed template with `{{employer}}.co.uk` could be filled with any site

**Found by** a review, and shown by a model that tested known issues.

**Cause.** The parser only counted a host's labels.

**Fix.** [`vet_template`](../own-requests.md) asks the list of public suffixes when a template is checked, signed or run.
The client already linked that list. The parser stays as it was, so stored templates open.

**Cost.** A provider of tenants that is on the list needs a template for each tenant.

**Test.** The cases for `co.uk` and `github.io` in `crates/cli/tests/prove/requests.rs`.
