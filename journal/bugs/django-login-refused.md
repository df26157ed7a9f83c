# `verify --url` refused the login of a Django site

**Found by** a model that read the rule for [a lone login](hidden-header-chooses-the-page.md).

**How it showed.** A proof whose only cookie was `sessionid` needed `--allow-header Cookie`, which also lets any other
cookie choose the page.

**Cause.** The list of the names that common servers give their login lacked it.

**Fix.** It has `sessionid`, and also Laravel's `laravel_session` and Rails' `_session_id`. No list can have every name,
and a name that it lacks is refused.

**Test.** `the_logins_of_django_laravel_and_rails_need_no_flag` in `crates/proof/src/tests/requests.rs`. Seen to fail
before the fix.
