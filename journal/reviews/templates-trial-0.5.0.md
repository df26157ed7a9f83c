# Templates of version 3 on four real applications

A model that hadn't seen the code wrote templates from [the guide](../../docs/templates.md), the pages that it links and `--help`. It had also read the README and the known issues. The targets: 95% of honest customers `valid`, no unqualified one, and no cosmetic change outside the field's row refused.

**The first attempt missed: 118 of 160 honest customers (74%), and 2 of 70 cosmetic changes refused.** After the fixes it is 156 of 160 (97.5%) and 0 of 80. The second count has the same customers, so it shows that these causes are gone, and says less about a fifth application.

## Method

Flask-Admin 2.2.2, SQLAdmin 0.35.0 and Starlette-Admin 1.0.3 (HTML), and json-server 0.17.4 (JSON), rendered their own pages behind nginx with only TLS 1.3, on loopback. We wrote the data model, and a filter by login cookie. The three in HTML are all tables.

The 27 customers came from a seed before any draft: two to draft on, 20 honest and five unqualified. They have names in nine scripts, one to five shuffled accounts, amounts from -250,000 to 5 trillion, 2 to 400 transactions at 50 a page, and memos with quotes, markup and line breaks. The unqualified are a cent short, have a loan or a transfer, have euros, are negative, or have only savings or old pay.

Each application has two signed templates: a name with 5,000 dollars in checking, and salaries of 9,000 since a date, on up to eight pages. Each was drafted on two customers, and not revised after `template try`. A count is one `prove` through a local fleet, then `verify`, whose report must have the customer's name.

The changes were also chosen before drafting. A proxy made them, and each was tried on two customers.

- **HTML:** a banner, a new brand, a menu item, minifying, new classes on tables and `div`s, a wrapper, a script with tags in it, a heading before the table, sort icons, and a table in the footer.
- **JSON:** minifying, the keys' order, escapes, the rows' order, a key in other rows, an advert as a row, new headers, optional gzip, chunks, and no charset. A prover asks for no gzip, so that one changed nothing.

## Counts

| | Honest valid, first | After | Changes refused, first | After |
|---|--:|--:|--:|--:|
| Flask-Admin: balance; income | 20; 20 | 20; 20 | 0; 0 | 0; 0 |
| SQLAdmin | 20; 20 | 20; 20 | 0; 0 | 0; 0 |
| Starlette-Admin | 20; **16** | 20; **16** | 0; 0 | 0; 0 |
| json-server | **2**; **no template** | 20; 20 | **2**; not run | 0; 0 |

The fixed program drafts the same six HTML templates, so their proofs weren't made again. No unqualified customer was valid: 0 of 35, then 0 of 40. But see the third finding.

Three of the first 70 changes gave `changed`, and two of the later 80: Starlette-Admin has a `div` inside its rows, and the faulty JSON template read another row. A new class or key in the row itself always gave `changed`. An amendment made the same proof `valid` in all 26 cases tried, which leave out the faulty template's other row.

Every `bash` block of the guide ran as written, but for the port. A template and an amendment were each saved in other ways, such as editors do: 28 of 68 copies verified alike, and 40 that were altered or weren't JSON were refused with the cause. None was misread.

## Findings

1. **A name that every JSON row repeats was taken from the first row.** Equal places were merged before their nearness counted. The balance template then needed three accounts in the sample's order, with only a warning, and the income was refused with advice that couldn't be followed. Now the place that is nearest to the other fields is kept. It counts those that aren't located yet, so their order doesn't matter.
2. **A memo could be taken for the bank's code.** Found by reading the fix's surroundings, then reproduced. In `<td><span>SALARY</span></td>`, every cell was the same "column", so a sample whose memo spelled the code gave a template under which a transfer with that memo counted. A column now has its cell's number, and nearness no longer chooses between columns. That costs one more question in each HTML income draft here. Asking also about ties inside one column was tried and dropped, since equal salaries then need questions that change nothing.
3. **A closed account was `valid` at Flask-Admin,** in a case added afterwards. Its status is only an icon's class, and the draft cut its list of classes off before that one, so `--free rest` freed it unseen. At the other two it was `changed`. The list is now whole, and the guide says how to hold one class. With it held, the closed account is refused and all 20 honest customers are valid. An author who frees it still accepts closed accounts.
4. **Starlette-Admin spends 7 KB on a row,** so only five pages fit in 2 MiB. Four customers with 300 to 400 transactions can't prove, and `prove` says only that the list may go on. `template try` names the limit. Not fixed. The guide now gives the limit, and advises the bank's filter. With `filter=kind__eq%3DSALARY`, all 20 are valid.
5. **Where the link is only in rows of markup, an empty page doesn't end the list.** A borrower who falls short is told that it may go on. Not fixed.
6. **Questions about markup are long.** A name in every row gives one choice for each row, and Starlette-Admin's row has about 50 values to decide, mostly `data-` attributes. Not fixed, since telling the harmless ones needs a list of words.
