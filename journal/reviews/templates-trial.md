# A trial of version 3 templates on four real applications

A model that had not built the drafting, and read none of its code, wrote templates by [the guide](../../docs/templates.md), the pages that it links and `--help`. The guide was that of 9ce5a255, and the program a build of the same hour.

| | Target | First attempt |
|---|--:|--:|
| Honest customers who get `valid` | 95% | **76 of 80** (95%), but 16 of 20 at one application |
| Cosmetic changes outside the field's row that refuse | 0 | **1 of 40** gave no proof, and **6 more** gave `changed` |
| Customers who don't qualify, and are refused | All | 12 of 12 |

The first target is met with nothing to spare, and the second is missed. One template that the author wanted, a name with an income, couldn't be written. The counts are for the income alone.

## Method

The applications came unchanged from PyPI, and their own code rendered each page. The model wrote their data, Django's models and view declarations, and a dispatcher that picks a Fava or Datasette instance by cookie. nginx served TLS 1.3 on loopback. Each count is of `prove` through a `cluster up` fleet, and then `verify`, under a signed template.

One seeded script made the same 25 customers for all four, before any drafting:

- **Names** had accents (composed and not), apostrophes, quotes, `&`, digits, and eight other scripts.
- **Accounts** were one to five, of five kinds and two currencies, in any order. Other balances were zero, negative or over a billion. Qualifying ones ran from exactly 5,000 to 250 million.
- **Transactions** were 2 to 383, 50 to a page. Eight customers had over 100. Salaries came in 1 to 13 payments, and some totalled exactly 9,000.
- **Memos** were empty, or had quotes, backslashes, emoji, JSON, or markup such as `</td></tr><tr><td>checking`.
- **Three didn't qualify.** One was a cent short. One had the money under another kind or currency. One had a negative amount, and a salary one day too early.

Each template was drafted on the first two customers, and not edited. No other page was seen, and `template try` wasn't run, before the count. Only the kind and the currency were held. Headings and columns were freed, since the row names the kind.

## Honest customers

| Application | Page | Proves | `valid` |
|---|---|---|--:|
| Django 5.2.20's admin | HTML list | Name, and 5,000 USD in checking | 20 of 20 |
| Datasette 0.65.8 | HTML table | The same | **16 of 20** |
| Fava 1.31 | JSON tree of balances | 5,000 USD in checking. The page has no name | 20 of 20 |
| Django REST framework 3.18.4 | Paged JSON | 9,000 USD of salary since a date | 20 of 20 |

Every shown name equalled the customer's own. Income took 1 to 6 pages, and proofs of 484 to 831 KB.

**The four failures have one cause.** Datasette gives a cell the class `type-float` or `type-int`, by its value. Both samples had cents, so the draft required `type-float`, and didn't ask. The four customers with whole balances got no proof, so an amendment couldn't help them. A new class gives `changed`, but a class that replaces another refuses.

The guide's remedy worked. `template try` pointed at the cell, and a draft with one refused customer as a third sample let all the other 19 prove.

## Cosmetic changes

A proxy rewrote the responses, one change at a time, under the first templates. Three customers who had proved before tried each, and always got the same outcome. At Fava, the sixth change altered only one of the three pages.

| HTML | Admin | Datasette |
|---|---|---|
| A banner, with its own heading and `<strong>` | valid | valid |
| Another title and `h1` | valid | valid |
| A style, a comment, and a script with tags in it | valid | valid |
| Other classes on the body, table and name's box | valid | valid |
| Wrappers around the table | valid | valid |
| The balance's column renamed | valid | valid |
| Another table first, and a footer with loose `&` | valid | valid |
| No white space between tags | valid | valid |
| Every `id` renamed | **no proof** | valid |
| New headers, one of them `Content-Language: en` | **changed** | **changed** |

| JSON | Fava | REST framework |
|---|---|---|
| Indented | valid | valid |
| Keys reversed | valid | valid |
| A new key at the top | **changed** | **changed** |
| A free key removed | valid | valid |
| A free value turned into an object | valid | valid |
| A new key in the other rows | valid | valid |
| Rows reversed | valid | valid |
| An advertisement as the first row | valid | valid |
| `\u` and `\/` escapes, a charset and a last line break | valid | valid |
| New headers, one of them `Content-Language: en` | **changed** | **changed** |

- **No proof.** The name's row is `<strong>{holder}</strong>`, so the draft held `<div id='user-tools'>` around it. It didn't ask, but listed that in its summary. Something must tell this `<strong>` from others, so the hold is reasonable.
- **`changed`** is as the specification says, but the lender accepts nobody until the author signs an amendment. One for the top key made a stored proof `valid` at both applications. None was tried for the language.

Inside the row, and so not counted: a new key or class gave `changed` at all four, and a renamed class gave no proof at the admin.

## Where the guide or a message misled

1. **A name can't be joined to a list that has the customer's id only in its rows.** That is the REST framework's ordinary layout: `/me` has `id` and the name, and each transaction has `user`. The specification seemed to allow it: "If one request has the only list, and that takes `some`, the link may be in its rows". The draft asked all its questions, and then said "no template can say this: … a field stands in one list, or at most once in each request", with no remedy. `template check` refused a handwritten one too. So the income above is nobody's in particular. When the proxy added a header with the customer's id, the draft worked, and the busiest customer got `valid`.
2. **"A key or class in the field's row that no sample had" is "accepted after an amendment".** Not if it replaces a class that the samples shared. The draft never asks about those.
3. **The guide expects `changed` only "if a field's row gains a key or a class".** A key in an object around the row gives it too, and so does a new `Content-Language`.
4. **"The rest of the page is free".** An ancestor may be held without a question.
5. **A borrower with no such row isn't always "told that they fall short".** With 10 USD in one checking account and 90,000 EUR in another, the admin's customer was told "the page has something else here", and offered a report for the author. `try` pointed at `EUR`. A marketplace would count a broken template.
6. **Falling short is put in the author's terms.** "The value fails the field's test" and "too few rows fit and pass their tests" name neither the field nor the bound.
7. **Some findings read badly:** "owner is there, in 1 to 32 rows, each with its own tx", and `data_trees_children_account is "Assets:Checking*"` for a held prefix.

The guide and the specification were corrected for the first five. The trial changed no code.

## What this doesn't show

None of these is a bank, and two share Django. The same model made the customers and the templates, so it knew what varied. The figure of 95% depends on its data: four of twenty had whole balances, and the two samples happened to differ in having a memo, which made that cell's class optional. Customers who didn't qualify were stopped by an honest prover, so this says nothing of a lying one. The extension, XML, CSV, cursors and upper limits weren't tried.
