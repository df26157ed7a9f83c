# Review of format 5's soundness

Model-reviewed, by a model that wrote none of it. The question: can a borrower get `valid`, at once or after an amendment, for something that the bank's pages don't say? It is one reading, and no outside audit.

**Verdict.** No fault was found in the table scan or its checks. The layers above it had ten. Each is fixed, and has a test with an honest twin. The fixes themselves have had no second reader.

## Found and fixed

All tests but the last were seen to fail before their fixes.

| It was accepted | Fix | Test |
|---|---|---|
| A debt was left out of a list of all, by picking it as another unit's row | No unit takes a row there that could be the list's, with or without ignored classes | `a_debt_cannot_be_taken_for_another_units_row` |
| A pick in a heading or a column's title hid the whole list after it | Where a unit takes all, the context follows the tags inside other units' rows | `a_pick_cannot_hide_the_second_place_of_a_list` |
| Ignoring the row's own class made every debt fit `skip`. An author would find that class on a real page, and amend | Such a class can't be ignored | `an_ignored_class_cannot_turn_a_debt_into_a_row_to_skip` |
| In `{json}`, a name ran over `\u0022` and hid a key | The outer string's `\u0022` and `\u005c` are in no value | `a_quote_that_is_spelled_by_its_number_hides_no_key_in_a_name` |
| `X-Cache: HIT` and its kin, and an `Age` among the trailers | [Below](#caches) | `a_caches_report_of_a_hit_counts_and_cannot_be_denied` |
| A cut page in chunks, under `fragment` | Version 3 has no such key | `a_page_that_does_not_show_its_end_needs_a_length` |
| At a bank that counts too few bytes, a memo `HTTP/1.` passed for the marker's answer and hid the rest | That answer is proved to be one whole head | `a_memo_cannot_pass_for_the_markers_answer` |
| The marker's answer filled up a cut page, and close_notify excused it | The page is proved to have no status line | `the_markers_answer_cannot_fill_up_a_page_that_was_cut` |
| A page could follow one that is read only up to `</header>` or a CSV's last line, so a memo could spell it | Only JSON, `</html>` or chunks precede a page | `no_page_follows_one_that_is_read_only_up_to_an_inner_tag` |
| `****1234`, `unknown` or `0` linked two people's pages | A link needs five digits, or declares `digits` | `a_mask_or_a_placeholder_links_no_pages` |

## Caches

Both formats already shared the rules for `Age`, `Date`, `Warning`, permitted caching and the 60 seconds. They differed in caches' own reports and in trailers.

Disclosing the reports was rejected, since they can hold an address or a user's name. A shorter list of words would have been weaker than format 4's. So a second reader runs format 4's own automata over the hidden head and trailers, unless the prover admits a hit or `Age` is above zero. Both formats are tested on one list of headers. Format 5 is stricter about a folded report, and one in an interim head.

**It costs time.** The reader has about 3,950 states, which count against the limit of 65,536, though compiling a template doesn't count them. Building it took 0.5 s once in each process, unoptimised on a busy machine, of which 0.35 s went to format 4's automata. It wasn't timed in WebAssembly. Building it beside the session, or storing its table, would hide that.

## Checked, and sound

| Question | Answer |
|---|---|
| The sumchecks and the error | As [first reviewed](table-scan.md). States, picks, slots and hints precede the first challenge, shares precede each μ, and closing values precede ν and κ. The new checks draw no challenge and stay within degree 9, so the bound stands |
| `Follows` | With Packed and Ordered it forces lead, partner, lead. `but_last` frees only the last partner, since each later lead needs the partner before it |
| `Counted`, `Starts`, cursors | Every bit of either number is compared. A sent cursor needs a given one, and the first page can't send one |
| Gaps and `Distinct` | Each hint is a function of the slot. Equal values give a zero product under any weights |
| Wrap-around | No sum reaches the top bit but one |
| Minimising, and kinds by state | Labels are part of what is compared, and closure is checked on the result. A wrong `split` would mislead, and only a test on five shapes guards that |
| Rows without fields | Their inner list's mark counts them |
| Folding, or a bare CR | A public or held header can't be folded, and a CR needs its LF |
| Ignored names in shared sessions | The verifier judges sharing by the shape with those names |

I switched off 39 constraints and checks one at a time: all 17 of the table scan's rules and verifier, and 22 of format 5's claim. Five failed no test of format 5, and now each has one in `shaped/lies.rs`: the hash key, a record's padding, a hole's padding, a missing request, and ignored names in sharing.

## Left

- **A nickname can spell a field** that stands between two `{any}` in one text. The specification says so, and nothing refuses such a row.
- **Four or more classes are only counted.** It takes a bank that repeats one class and drops another.
- **A link's form is less narrow than in version 2,** where the author gives its alphabet and length. `****12345` passes.
- **A memo with line breaks** can still spell the marker's whole answer, if the bank miscounts and a record ends just there. Format 4 has that limit too.
- **A stranger's template** is compiled only by `--server HOST --inspect`, but before the host is compared. Compiling now stops once the readers have too many states together. I didn't search for the slowest template.

Not checked: the VOLE, the AES layers, the handshake, how requests are located, and privacy. The shape's compilers were read and attacked with pages, but not mutated.
