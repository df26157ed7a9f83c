# Misleading verdicts that a verifier can't prevent

Reviews by models left a list of ways in which a valid proof might mislead. For each we asked whether the proof differs from an honest one in anything that an offline verifier can see. Where it doesn't, the only remedy is to refuse the honest proof too. These conclusions come from reading the code, except where a test is named.

## Already refused by default

| Worry | Why it gives no valid verdict |
|---|---|
| A bank keeps a login for a whole connection, so a shared session's page may be another login's | Under a template of version 3, every page must itself have the link, so all are one customer's whichever login fetched them: `two_customers_or_two_logins_cannot_pool_their_pages`. Older templates that link by a credential still rest on the author's `repeatable` |
| A proof of 0.3.0 hides a sign, or broken nesting | Its template is of version 1, or it has none. Such a proof is only genuine if it hides any of a body or has a bound: `a_part_of_a_page_is_only_genuine_without_a_template_of_version_2`. Three stored samples were refused so. `--allow-v1-template` takes the risk, and nothing can add a check to a finished proof |
| With several notaries, headers and times rest on one of them | Every limit on age applies to every set of pages, so the honest notary's set must pass by itself: `no_one_notarys_head_decides_the_verdict`. Two honest fetches differ in their times and headers, so no common value exists to report. Each entry of `sessions`, like the report's top level, names the notary on whom it rests |

## No fix

| Worry | Why |
|---|---|
| Money that is moved between two fetches counts twice | Both pages are true, and equal those of a borrower who has the money twice. A shorter window refuses slow links and stops no instant transfer. Only one page with both accounts helps |
| A cache leaves no trace | Its response has the same bytes as a fresh one |
| A cache defies `no-store`, and says so in a header of its own | A page that allows caching may already have only headers that we know or the template names. Closing every head would stop all borrowers at each new proxy, show the lender every header's name, and catch only a cache that both breaks HTTP and admits it |
| A bank's pages are shorter than a list's `fewer_than` | With no flag, count or cursor, a full page of 20 has the bytes of a customer's whole list of 20. In version 4 a key that appears only on full pages gives `changed`. Trusting only the size of the longest sample is sound, but refuses everybody with more debts than the samples, and those are few. Asking for an empty second page needs a bank with numbered pages, and rows can shift between them |
| A bank with only TLS 1.2 caches sessions, and the borrower has its ticket key | That is a theft of the bank's secret, like one of its certificate's key, and leaves no mark. Refusing by default would refuse every sound proof of such a bank, the stored ones too |
| A revoked certificate is accepted without `--crl` | Verification is offline, and revocation is news from outside the proof. A thief would staple no answer or an old one. Demanding lists would refuse every proof until the lender had one for each issuer |
| Another service with the bank's certificate passes for the bank. A choice that the bank keeps in its own session isn't seen | TLS authenticates a name and a key, and neither a port nor a service. The choice is in no byte that was sent |
| An uploaded file that the bank serves inline passes for a page | Its response has the page's type and bytes. A template whose hole could name a file is already refused unless its author vouches |
| Stylesheets and scripts aren't applied, and an unescaped memo adds markup | The former are other resources, and programs. The latter has the same bytes as the bank's own markup |
| In a shared session of 0.3.0, a server may have answered out of order | HTTP/1.1 forbids that, and the proof has nothing that ties a page to its request. By default it is valid only if the lender sees all pages whole |
| Another receipt for the same entry can be put into a proof of 0.3.0 | Those files have no seal, and either receipt could have been the original. The statement, the page and the entry stay the same |
| A revocation binds only lenders who have loaded it | Verification is offline, and a proof that a thief made before its theft was known has the same bytes afterwards. Each verdict gives the age of its `trust.json` |
| Under a template of version 2: `partial`, a list that is an object of ids, a row's pattern without headings, a paging header that the author never saw, a currency in a skipped row, a row of totals, a later `html` or `body` tag's attributes, a later shadow root, and a cut after an early `</html>` that leaves no `<html>` open | The bytes that would tell are hidden or absent, and the relations of formats 1 to 4 can't change without breaking stored proofs. Sums, absences and whole lists are already only genuine: `what_version_2_cannot_check_is_only_genuine`. What remains looks like a sound proof of one field. The lender's remedy is `template upgrade` |

We considered making every proof of version 2 only genuine. That would end the last row, but would also take the verdict from stored proofs that are sound, so we didn't.
