# A bot filter's refusal was blamed on the login

**Symptom.** Behind a front end that lets in only browsers, `probe` said that the site could be notarized, and `prove` advised a new login.

**Cause.** `probe` sent no request, and a 403 doesn't say what was refused.

**Fix.** Both ask for the home page with no login. If that is a 403 in HTML with no login form too, the error is `client_refused`. JSON doesn't count, since some APIs want a login for every path. A filter that spares the home page still passes for a lapsed login, and a site that forbids its home page to everyone passes for a filter.

**Wrong guess.** The home page alone isn't enough for `probe`: stock nginx with no index file answers it with 403 to everybody. So the URL's own path must be refused too. Nor is every odd answer HTTP/2, as GnuTLS's test server showed, so its first frame is looked for.
