# Review: declared secrets, and where a template may send them

A model that didn't write [these rules](../declared-secrets.md) read them, and ran the command against banks and proxies on
loopback that cut sessions short.

## Found and fixed

| Input | What happened | Test |
|---|---|---|
| A template that puts a typed PIN in a cookie or in `User-Agent` | Three sessions, so a template could raise the limit. A short value is now let off only where the borrower gave it | `a_short_value_is_a_cookie_or_a_browsers_header_only_if_...` |
| `c={{x}}; c={{x}}`, pasted with `c=A; c=B` | It sent `c=B; c=B`, and gave a proof | `one_hole_never_takes_two_cookies_values` |
| `acct=OTHER; acct={{x}}` in a POST | The pasted POST vouched for it, though it had no such cookie | `a_pasted_request_vouches_for_no_fixed_cookie_...` |
| `-b FILE` with `Cookie: c=2; c=1` | It sent only `c=1`, and gave a proof | `a_name_that_is_twice_in_one_header_...` |
| `--allow bank.example:8443` | It covered every port, and the refusal named none | `a_name_with_a_port_covers_only_that_port` |
| `-H X-Key: LOGIN` with a template, `--var p=@LOGIN`, or a cookie with `://` in the URL's place | The error repeated the login | `usage.rs` |
| A login in the query or an optional cookie, beside a header that changes | By reading: the extension began a new count with each ask | `a_login_outside_the_headers_is_recognised_...` |
| Two threads with one `Budget` | By reading: the observer could store the lower count last, and a crash would then lose a session | `a_slow_observer_never_hears_an_older_count_last` |
| A login in `;jsessionid=`, with no budget | It was no longer counted across calls, and its test case had been deleted. The case is back | `a_login_that_is_no_cookie_is_counted_across_calls_too` |
| Chromium's `Service-Worker-Navigation-Preload`, and `authority` in its older copies | By reading: a browser's GET lost its failover | `a_browsers_get_keeps_its_failover` |

The first fix has a price: a short cookie that is given by its hole's name, as in `--var lang=en`, now needs `--secrets random`.

## Held

- Cuts across redirects, a template of two hosts, and sixteen kills of runs that shared a file never passed the limit.
- A PIN after `;`, in `-G`'s data, in a URL's password or in a repeatable POST got one session.
- A budget's file that was cut short or zeroed was refused.
- The advised `--allow` worked as printed for queries with quotes, commas, backslashes and spaces.
- The other replaced tests, and the bound in `docs/security.md`, are as strict apart from what the new rule reverses. The fault
  tester's load needs three sessions to fail over, so declaring `random` keeps what it tested. It has no job with a limit of one.

The browsers' headers were written from memory, and not copied from a running browser.

## Left as it is

- A template may call a PIN's hole `shown`, which gives it three sessions before the borrower is asked for consent.
- A PIN in a visited path counts as handed out if the template says that a response repeats it.
- The extension can't recognise a login outside the holes of cookies and headers if the template also has a long cookie that rolls.
- A template with one `c={{x}}` sends the first of two pasted cookies of that name. Browsers often have two, so refusing would stop honest borrowers.
- An empty budget's file starts a new count, so that `mktemp` can make one.
- The advice `--secrets random` is also printed for a hole that the template calls `guessable`, which the flag can't lift.
- While `prove` waits for the rest of a page that paused, its step still reads "Logging the commitment".
