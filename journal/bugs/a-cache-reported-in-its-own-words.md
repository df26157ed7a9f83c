# A cache reported a hit in its own words

**Found by** a model that tested the known issues.

**How it showed.** Pages with `X-Served-From: cache`, `X-Varnish-Age: 2592000` and four other reports were valid as at most 15 minutes old.

**Cause.** We looked for reports by a list of names and words, and took every other header for harmless.

**Fix.** It is now the other way round, wherever HTTP lets a shared cache keep a page for as long as it likes. Each header must then have a standard meaning, or be named in the template's `head`, which can hold it to the words for a miss. A proof shows that without disclosing a name. A draft asks its author about each such header. Without a template, the lender names them.

**Options that we left.** Refusing every page that doesn't forbid caching would end the whole kind, but would leave a bank that sends no `Cache-Control` with no proofs. Holding every head to its samples' names would refuse all borrowers whenever a bank adds a header, even under `no-store`.

**Cost.** At a bank that sets no limit on caching and has headers of its own, an existing template must name them. The list of standard names is a part of format 6. A name that it lacks costs a refusal, and never a wrong answer.

**Still open.** A cache that defies `no-store` and renews `Date` isn't noticed, unless it reports in known words or the template holds its header. It might as well report nothing, and its page would then be the same bytes as a fresh one.

**Tests.** `a_page_that_sets_no_limit_on_caching_may_have_no_unknown_header` and the two after it, `an_unknown_header_of_a_page_that_caches_may_keep_needs_the_lenders_word`, and `a_draft_asks_about_each_header_that_may_be_a_caches_report`.
