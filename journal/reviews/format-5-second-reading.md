# Second reading of format 5

Model-reviewed in half an hour, by a model that wrote none of it. It is no outside audit. It covers privacy, and what [the first reading](format-5-soundness.md) fixed or left.

**Verdict: fit to release, with the limits below.** Four faults were fixed. They were found by reading, so their tests weren't run against the old code. These fixes have had no further reader.

## Found and fixed

| Fault | Fix | Test |
|---|---|---|
| A nickname could spell a field between two `{any}`. It could also spell one before a name, a prefix word or a date with `*`, or vary a `distinct` id. Free text beside an amount could hide its sign | The parser refuses such texts, in markup, CSV and drafts | `free_text_can_neither_spell_a_field_nor_hide_a_sign`, `text_that_could_be_an_amounts_sign_cannot_be_freed` |
| `****12345` linked strangers | A link that needs digits has no `*`, and doesn't start with three `X`s or marks. That adds 27 states to 1,164 | `a_mask_or_a_placeholder_links_no_pages` |
| Among four or more classes, a repeated one replaced another | They must come in the shape's order, and drafts keep the page's | `many_classes_keep_their_order_and_none_may_be_dropped_or_replaced` |
| A mismatch on page 2 told that page 1's bound was met. An author could plant one | The mismatch comes from the shape without its bounds, and a failed bound no longer stops the fetching | `a_report_is_the_same_whether_or_not_a_bound_is_met` |

For classes, remembering each would double the states each time. Refusing the shape would make authors mark classes optional, which accepts more. Order costs no states, but a bank that reorders them needs a new template.

## Read, and no fault found

- **A link in rows.** `some` takes at least one row, and every field outside that list, with those of lists that take `one`, is equal on all pages. So a page without a taken row adds no name or balance. A second request, a second list and an `end` are refused.
- **Caches' reports.** The reader takes no picks, and a report that fails refuses the head unless it is a lookup beside a verdict.
- **Rivals and `follow`.** Every tag of another unit's row is tried as the start of a list's row, with ignored classes allowed, and doubt counts as a rival.
- **The claim** has the template, the evidence, heads' lengths, public headers, one bit for caches, shown spellings and ignored names. The report's fields are computed from it. The verifier refuses a proof that discloses more than the framing.
- **The table scan's prover** pads picks and slots to the shape's numbers, and hands every message to the one function that commits it.
- **Sent secrets** are searched for in shown texts, tested values, constants, public headers and ignored names.

## Left

- **A name, text or id after `{any}`** can gain a start that the borrower wrote, though it keeps its true end. Names and ids are taken for the bank's own text.
- **Free text past a colon or a word** can still contradict an amount, like any free part.
- **A mask without `*` inside a link,** as in `4111XXXX1111`, passes.
- **A mismatch can confirm constants and words** that come before it. If a bound picks the row that fills a later request's hole, that request's failure can still depend on the bound.
- **Errors are for the borrower alone.** A template that tests a secret's start gets `unmet` or `credential`, before any consent. By its specification, the extension tells the marketplace neither. An application that passes reasons on gives away a bit for each attempt.
- **Consent doesn't list** keys, `like`, `longest`, `digits` or `fewer_than`, though a proof confirms them. `digits` applies even to an id that is a secret, and a constant in markup can be a secret's short start.
- **The number of pages** hints at how soon a total was reached.

Not checked: the VOLE and its masking, the AES layers, the evidence's bytes, the extension's and the phone's code, and timing. Nothing was mutated or fuzzed.
