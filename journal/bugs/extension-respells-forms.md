# The extension didn't know a bank's own form unless it was spelled one way

**Found by** a model that tested the extension in both browsers. With `view=all%20accounts` or `ids[]=1` in the page's
POST, the borrower was told that they hadn't made that request.

**Cause.** A browser hands its extension a form already parsed. The extension spelled it anew, and the template's body was
compared with that byte for byte.

**Fix.** The names and values of a form are compared decoded, after it has been cut into parts. Any other body is still
compared as it is.

**Test.** `a_body_is_the_templates_only_if_each_of_its_parts_is` in `crates/template/tests/requests.rs`. Its respelled form
was seen to fail before the fix.

**Still open.** A browser's parser loses some details, and such a form is still refused: `a=1&` in both browsers, Latin-1 in Chromium, and
`flag&a=1` or `a=1&&b=2` in Firefox. The extension is given the same names and values as for another body, which a server may read differently.
Accepting the form would send a POST that the bank's page may never have made, so nothing was changed.
`known_issue_the_banks_own_form_is_known_though_it_ends_in_an_ampersand` in `crates/cli/tests/prove/flow/mod.rs` shows it, beside a twin that passes.
