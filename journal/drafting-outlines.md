# Drafting outlines

## The problem

[The drafter of version 3](drafting.md) guessed which parts of a page's surroundings could change a row's meaning, and asked about titles, totals, leads and signs. Each new layout fooled it. An [outline](outlines.md) makes the whole page constant, so the drafter's job turns round: it must find what varies between honest customers, or they all get `changed`. [The reference](../docs/spec/drafts.md) says what it does now.

## How the samples are compared

| Option | Outcome |
|---|---|
| The first sample is the outline, and each further one gives a borrower's edits, which are folded in | The plan. Rejected on paper. An edit sees two pages, so it can't tell a date from a word, or a second row from a banner. Each row of a list without fields is a further edit and a further question, and a sample with more than 64 gives none. Sections in another order can't be folded in at all |
| **Align all samples with each other, and ask once about each place** | Chosen. A place has every sample's value, so figures get slots without a question, and a column of 60 nicknames takes one answer. The author's four answers are those of the plan |

**It cost the aim for size.** The aligner has 2,400 lines, where the plan would have needed perhaps 700. The crate's source went from 8,764 lines to 6,937, and misses its limit of 5,000.

## Choices

**A wrong guess about lists frees no words.** Rows, sections and totals are found by likeness, which is a heuristic. But whatever is merged has its differing words asked about, and whatever isn't stays constant. So a wrong guess costs questions, or gives `changed`.

**Sections are rows of an outer list.** A heading is then a place like a cell, with the variants "Deposits" and "Loans", and one mechanism writes a further kind without fields for either. Aligning sections by position failed on paper for a customer who has only the second.

**Outside rows and sections, an uncounted variant stays out of the template.** Copying the page into a branch without fields would double the reader's states, only to turn `changed` into a refusal.

**Answers name variants, not places.** With `--harmless PLACE`, a script would silently accept whatever a further sample brings there. With the bare text, `--personal Savings` for a nickname would also free the column of kinds. So a name is the wording and a hash of its place.

**A variant that stands in just the rows of an uncounted one is neither asked about nor uncounted.** Taking it for uncounted would be safe, but a time such as "7 a.m." that happened to stand in a loan's row would then tell an honest saver that they fall short. It gives `changed` instead.

**Short numbers may be codes.** `data-kind="7"` must not become `{digits}`. The first rule asked about every short number in a row, and so about 51 order numbers. Now only a few different ones that recur are asked about.

## Real applications

Five applications from PyPI ran on loopback with their own templates, each with 110 made-up users who had 1 to 25 rows. We fetched each user's logged-in page. Ten were the samples, and `template try` judged those of the other 100 who had a row that counts. The claim was one amount in one row. An amendment is counted for each user who has a change that no earlier one had.

A script answered the questions, calling names and products personal, unpaid states uncounted, and all else harmless. The model that wrote the drafter wrote that script and made up the users, so this is no independent trial. The pages are shops' and bookkeepers', of 3 to 60 KB, with no advertising and no deploy during the trial.

**First attempts,** with the first drafter that compiled:

| Application, and page | Questions | Users | Get a proof | Of those, `changed` | Amendments; in the last 50 |
|---|--:|--:|--:|--:|--:|
| django-oscar 4.2.1, orders | 7 | 100 | 100 | 29 | 3; 1 |
| django-plans 2.8.2, orders | 13 | 93 | 93 | 7 | 1; 0 |
| Cartridge 1.3.4, orders | 3 | 100 | 100 | 0 | 0; 0 |
| django-ledger 0.8.5, invoices | 5 | 87 | 87 | 20 | 1; 0 |
| I Hate Money 7.2.1, bills | No draft | 100 | 0 | | |

So at first 380 of 480 users got a proof, and Oscar missed the limit of 25% `changed`. I Hate Money has a tag with two `class` attributes, which the drafter took for one. In Oscar, both samples with a cart had a quantity of 1, which became a constant.

**After tuning on those same pages,** all 480 get a proof. `changed` are 11 in Oscar, 7 in django-plans, 20 in django-ledger and none in the others, and only Oscar needs an amendment in its last 50. The drafts ask 2 to 17 questions. Two changes of ours broke an application on the way: django-plans lost 22 of its 93 users to words that were taken for uncounted, and I Hate Money 94 of 100 to a signed code in each row's form.

## Generated banks

`tools/layouts` makes banks, and a script that knows the truth answers the questions. It drops samples that the draft can't read. The generator lost its format with JSON in a script, so only tests cover that. Each run had new seeds.

| Three samples each | Banks | Insertions | Insertions that passed | Banks with another false `valid` |
|---|--:|--:|--:|--:|
| From seed 300000 | 8,800 | 199,488 | 0 | 9 |
| From seed 500000, after mending those | 11,000 | 252,616 | 0 | 1 |

Of the nine, one came from the script, which called a card's "Closed" harmless. The others went with changes to the rule for totals: one that we had just added took a last row for a total because its year was the "sum" of the year above. At seed 505292 a total is still taken for an account, since the script calls its empty cells harmless.

| Ten samples, and 100 honest borrowers each | Banks | No draft | Get a proof | Of those, `changed` | Banks with over 3 late amendments |
|---|--:|--:|--:|--:|--:|
| First attempt, from seed 20000 | 300 | 4 | 28,663 of 30,000 (95.5%) | 477 | 1 |
| From seed 40000 | 300 | 3 | 29,353 of 30,000 (97.8%) | 292 | 0 |
| From seed 50000 | 200 | 0 | 19,875 of 20,000 (99.4%) | 220 | 0 |

These runs came before the language made links constant near fields. The aim was 98%. Borrowers at a bank without a draft count as misses. Most others have JSON that omits an empty list, or a list of debts that doesn't show its end.

## What went wrong

- A figure that only one customer has became a slot, to keep it out of the template. That went for codes too, so calling `7` harmless allowed any number. Codes are now written as they are.
- If every variant of a place was uncounted, the place was written as empty and not as impossible.
- A notice that the first sample had needed no answer, and only its absence was asked about. Now each variant outside the author's own row is.
- A line such as "Closed" after each row was taken for the next row's heading. That is found only if every row has such a line. Otherwise the question says that the rows under it won't count, and the row above it still does.
- The scripted author of the generated banks called `<status>Closed</status>` harmless, which gave a false verdict at seed 262 with three samples. The question had shown it, so we mended the script.
- A model that drafted from the guide alone found three wrong answers. An uncounted `Car (Loan)` among personal texts was barred by a phrase that could never match. A row's link, `/loan/1`, and a row's owner were freed unasked. Each has a test now.

## Not done

- Two amounts with a limit each can't stand in rows of one table.
- Months and weekdays are known in English only. Others are asked about, and a month that no sample had gives `changed`.
- A total is left to the author's answers unless it ends every sample's list in words of its own, with the rows' sum or with empty cells.
- `--word` on part of a memo leads to a draft that fails with an unhelpful message. The guide says what works.
