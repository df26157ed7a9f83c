# A redirect sent a POST again

**Found by** a model that tested the clients. With `-L`, a server that answered 307 got the POST up to six times.

**Cause.** Redirects were followed as curl follows them: 307 and 308 keep any method, and 301 and 302 keep all but POST. HTTP
says that the server hasn't acted then, but we promise that such a request leaves at most once.

**Fix.** A redirect is followed only to a request that is repeatable. Otherwise the proof fails with `check_outcome`.

**Cost.** Such a POST needs its final URL, or `--repeatable`.

**Test.** `a_redirect_sends_no_request_again_unless_it_is_repeatable` in `crates/cli/tests/prove/curl.rs`. Seen to fail before
the fix. A unit test had asserted the old rule, and now asserts it for a repeatable request.
