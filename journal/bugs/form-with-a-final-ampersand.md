# The extension didn't know the bank's own form if it ended in `&`

**Found by** a model that reviewed the extension.

**Cause.** A browser gives its extension a form's fields, and not their spelling. The template's body had one more part, an empty one.

**Fix.** A form's empty parts are passed over, as the URL Standard's parser does.

**Test.** `the_banks_own_form_is_known_though_it_ends_in_an_ampersand` in `crates/cli/tests/prove/flow/mod.rs`, which had been expected to fail.
