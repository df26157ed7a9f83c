# Templates on four more applications, and a review of drafting

[The last trial's](templates-trial-0.5.0.md) fixes were tuned on its applications, so a model that hadn't seen the code or the journal measured again. It read [the guide](../../docs/templates.md), the pages that it links, and `--help`.

**The first attempt missed the target of 95%: 160 of 200 honest customers were `valid` (80%).** Three applications gave 160 of 160, and for the fourth no template could be drafted. After the fix it is 200 of 200, but with the same customers, so that is no fresh measure.

## Method

Flask-AppBuilder 5.3.1, Tastypie 0.15.1, Feathers 6.0.0 and hledger-web 1.25 rendered their own pages on loopback, behind a proxy with only TLS 1.3. We wrote the data models and the filter by login. hledger has no customers, so each had a journal and a process, with their name as an entry's description.

The 29 customers came from a seed before any draft: two to draft on, 20 honest and seven unqualified. They have names in nine scripts, one to five shuffled accounts, balances from negative to 2.5 billion, 2 to 400 transactions at 100 a page, and memos with quotes, markup and line breaks. The unqualified have the money as a limit, in yen, in a closed account, as a loan or below zero, or are cents short. Their pay is old or reversed, or is a refund whose memo spells `SALARY`.

A balance template proves a name and 5,000 dollars in an open checking account. An income template proves salaries of 9,000 since a date, and only Flask-AppBuilder's has a name. None was revised after a try. A count is one `prove` through a local fleet under the signed template, then `verify`. The first run's script misread `verify`'s JSON, and was run again with the same program and templates.

The changes were chosen before drafting, and each was tried on one customer.

- **HTML:** a banner with a heading, a table in the footer, a title, a script with tags in it, an attribute of `body`, a wrapper, comments, minifying, a class on tables, and a menu.
- **JSON:** indenting, the keys' order, Unicode escapes, a last line break, a byte order mark, escaped slashes, the rows' order, a new key, the charset, and a header.

## Counts

| Honest customers who are valid, of 20 | First | After |
|---|--:|--:|
| Flask-AppBuilder, HTML: balance in cards; in a table; income | 20; 20; 20 | 20; 20; 20 |
| Flask-AppBuilder, JSON: balance | 20 | 20 |
| Tastypie, JSON: balance; income | 20; 20 | 20; 20 |
| Feathers, JSON: balance; income | 20; 20 | 20; 20 |
| hledger-web, HTML: balance; income | **No template; no template** | 20; 20 |

| | First | After |
|---|--:|--:|
| Unqualified customers who are valid | 0 of 56 | 0 of 70 |
| Changes that are refused | 0 of 80 | 0 of 100 |
| Changes that give `changed`, all for the new key | 5 | 5 |

hledger cuts long descriptions, so one proof shows a name cut as its page has it. The other eight templates come out the same after the fixes.

**The cause:** hledger writes `</a></a>` in every row, and a shape's row needed paired tags. A `tr` may now have spare inline end tags. Both readers already match tags in order, and a row still can't unbalance an ancestor's name. Only the parser changed, and it accepts more, so no stored proof is read differently. Dropping the tag in the draft wouldn't work, since the page has it. Its other page puts an entry's date and amount in different rows, and gave no income either.

## The review

A draft must never choose unasked among places that have the sample's value, nor free unseen what could change a field's meaning. Twelve tests with other inputs of the last fixes' kinds were written from the code, and **eleven failed**. None of these cases came up in the trial.

| Chosen unasked | Now |
|---|---|
| The first of equal items in an array, as in `[memo, code, sum]` | A tie is always a question |
| The first of two rows with equal inner objects, such as a limit and a booked balance | The same |
| The first of equal values in one text or CSV cell | Every one is found |
| A memo that is nearer to the amount than the code, with the same tags | Classes tell columns apart |
| A memo that spells a code which the bank puts in an attribute | A word is sought in attributes and scripts too |

| Freed unseen | Now |
|---|---|
| A status in `src`, `title` or `checked` | Each attribute that two customers' rows have is listed |
| The id that tells a table or tab of loans from one of savings | It is listed |
| A table's caption | It is listed, and [can be held](#captions) |
| The heading and columns above a date, word or text | They are listed |
| Words beside a name, with an inline tag between | The author chooses the row |

The eleventh: holding an attribute that the author's row lacks, such as `data-closed`, wrote it into the row, which made it needed. That is now refused, except for `hidden` and `style`, which a shape holds by default.

Questions about places now come one at a time, since one answer renumbers the next one's choices. The last trial dropped questions about ties as useless. They are back, and cost none here, because an id or a date breaks the tie. Listing attributes does cost: Flask-AppBuilder's table has 17 values to decide, where it had 13. Four older tests now expect or answer the added questions.

Still chosen unasked: a text over an attribute or a script, for any field but a word, and the nearer of two elements with equal tags, classes and positions. In JSON, the nearer of two items in sibling arrays is too. A heading above a name is listed only on request.

## Two messages of `prove`

- **Pages beyond 2 MiB.** The error now names the limit, as seen with padded pages from Feathers. Such borrowers still can't prove.
- **An empty page.** The last trial blamed a link that is only in rows. Flask-AppBuilder has that, and its list ends rightly. What reproduces the fault is a row such as `<tr><td>No payments</td></tr>`. It is just a row that doesn't fit, and ending at a page of those would cut off a customer whose page has only payments in euros. Not fixed. It has a `known_issue_` test.

## Captions

A unit's `caption` is its table's first title, so it ends with the table and needs no new state. In a shape without one, the reader doesn't know the tag. Treating it as a heading was rejected unbuilt: that would change existing readers, and a unit couldn't hold both.

The first version had two faults, found by reading. The check that a row can't pass for titles compared the caption with the first cell. And a unit with only a caption could take a table from a list of all, which is now refused.

`legend`, `summary` and `figcaption` label parents that readers don't follow, so **no shape can hold them** outside a row. A draft freed them unseen. It now lists the nearest, and they have a `known_issue_` test.

## A second review

A model that hadn't written these fixes read them. It didn't repeat the trial, so the counts are unchecked.

- **Spare end tags:** no fault. The page needs the same spare tag at the same place, and one with an ancestor's name is refused. A new test tries to join rows and shift cells, in both readers. No browser was compared.
- **Drafting:** a caption was seen only as its table's very first tag, which is fixed. Only the nearest id and the innermost table's caption are listed, so an outer one is still freed unseen.
- **The size limit's message:** no fault found. Its test sets the flag by hand, so nothing tests the client's part.
