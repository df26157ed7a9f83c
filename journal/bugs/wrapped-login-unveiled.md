# A login that a page wrapped with soft hyphens wasn't veiled

**Found by** a model that tested [the veil](template-reads-or-tests-the-login.md). A valid proof showed all of a cookie.

**Cause.** The search passed over marks of ASCII only, so that a secret could have accents.

**Fix.** A text with other bytes is searched a second time, with all of those as spaces. That needs no list of marks.

**Cost.** One more pass over such a page. It wasn't measured.

**Test.** `a_login_is_veiled_whatever_mark_a_page_wraps_it_with` in `crates/proof/src/tests/shaped/secrecy.rs`.
