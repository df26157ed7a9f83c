# Review of the verdicts for 0.5.0

A model that didn't write [the fixes](../only-genuine.md) tried about 120 other inputs through the command, against a bank and a fleet on loopback. It also read the lender's page for an order of presses that loses a file.

## Found and fixed

| It was valid, or went unsaid | Cause | Test |
|---|---|---|
| `null`, `false`, a dash or `{"name":null}` for a holder, under `"members": "any"` | That key stood in for a form, and nothing checked it | `a_placeholder_is_no_holder_whatever_members_it_may_have` |
| A list inside a shown or compared object. `[?@.id!=null]` in place of `[*]`. An empty list under `partial` | The rule knew one spelling of each | `a_whole_list_or_an_absence_is_only_genuine_however_it_is_spelled` |
| A week's caching under `must-understand, no-store`, for one named surrogate, or beside a quoted `s-maxage=0`. Next.js's `stale-while-revalidate` with no time | They counted as no time | `a_page_is_as_old_as_it_lets_a_cache_keep_it` |
| `template try` met a template of two pages with `max-age=300`, which no borrower can prove | A trial didn't know the 60 seconds | `a_trial_tells_of_a_page_that_may_be_cached_too_long_to_go_with_another` |
| On the lender's page, a trust file in the box for lists vanished, a reload forgot a damaged one, and an open tab missed what another added | Files were kept only on leaving other boxes, and were recalled only once | Three in `lender.test.ts` |

## Held

- 21 of 22 sets of cache headers as frameworks and CDNs send them were valid. Drupal's own header needed the author's decision.
- Each of 13 contradictory sets of decisions was refused by the parser or enforced by the reader.
- All 20 stored proofs open. On the 14 with a template, the command and npm agree by default, with both allowing flags, and under `--inspect`.
- `--crl` read 11 ways of saving a file, and lost no list. An empty file is an error.
- The readers' older tests use `--inspect`, which changes no refusal. A count of the doubts in them found `v2_template`, templates that lack a form or a pattern, two missing members and one lifted decision, and no doubt about a head, a key or an end.

## Left

- **Several pages that a shared cache may keep for a minute** have no declared way through, and should have none: a borrower could fill the cache, move the money and show it twice. `private, max-age=…` passes.
- **The author's word stands** for `partial`, for a list that is an object with its rows under ids, and for a row's pattern without the table's headings. A draft records the headings.
- **Malformed orders,** such as `public max-age=604800` without a comma, counted as no time. They have since been made to count.
- **With `--url`,** JSON that an error follows was valid if its length was stated. It has since been made only genuine. A PDF in chunks is only genuine; a template with `fragment` takes it.
- **An object can't have both** a decided member and decisions inside `*`, as `/r/id` beside `/r/*/currency`.
- **A lender's page that is built with another trust file** starts without the added ones, even newer ones.
