# Headings and totals that passed

## The problem

Version 4 had two known wrong answers. An officer could accept "Cards" in place of "Deposits" above a list, with only a caution. And a draft took a total for an account if its author called the total's empty cells harmless. Drafts could also keep customers' account numbers, and `template revise` left patterns out.

## Who accepts a heading

| Option | Outcome |
|---|---|
| Close only `h1` to `h6`, or only edits with words | Rejected on paper. A `div` is a heading too, and a tab's class can say which list is shown |
| Close only swaps, and what stands after the nearest heading | Rejected on paper. A new outer heading passes, as it did in version 3 |
| No amendment covers an edit before an amount | Sound, but each such borrower would need a new template and a new login, and the author lacks their page |
| **Only the template's own key accepts one** | Chosen. The author already decides which rows count, and the waiting proof becomes valid as it is |

The old caution looked only at the next list, so any other list in between hid it, and a lone amount had none. Our first rule still exempted all of a row that has an amount. Its test failed: the prover had attached the new heading to the end of the row before, as an edit "in a row that doesn't count". So a row now ends with its last element that has an amount.

An officer still accepts an edit inside a row, and one below the last amount. Either can mislead, as "These are amounts that you owe" does, and the officer sees those words. An author can accept a bad heading, as they can in a draft.

## Totals

The draft asks for a total's words if a row has only free text beside its amount. But it took an optional account number for something more. It now asks unless *every* form that counts has a number or a word of the bank's.

## What it costs

`layouts --seed 60000 --count 150 --honest 40 --insertions 0`, with the drafter before and after. Each run has 6,000 honest borrowers, in JSON too.

| Samples | Drafter | False `valid` | Proofs | `changed` | Of those, with a change that no officer may accept now |
|--:|---|--:|--:|--:|--:|
| 3 | Before | 0 | 5,780 | 535 | 218 |
| 3 | After | 0 | 5,780 | 535 | 218 |
| 10 | Before | 18 | 5,855 | 55 | 12 |
| 10 | After | 4 | 5,853 | 55 | 12 |

So the rule for headings sends at most 3.6% of honest borrowers to the author after three samples, and 0.2% after ten. The last column also has those who needed a new template already. These banks never deploy. At a real one, most banners and new scripts stand above the amounts, so expect a far larger share, though one amendment serves everybody.

The false verdicts were all at seed 60079, and 14 went with the rule for totals. In the other four the scripted author called `<span class="badge">Void</span>` harmless, though the question showed it, so we mended the script. Seed 505292, with three samples, went from 12 false verdicts to none, and lost one of its ten honest borrowers.

## Account numbers

Numbers in a row are asked about as codes if customers share one, as with a joint account, and each was then written as it is. If the author lets all of them count, and one customer alone has a long one, they now become `{digits}`. Numbers of up to three digits stay, since calling `7` harmless once allowed any code.

## Patterns

A pattern is folded as an edit with a stand-in for each hole, which then becomes a slot. The stand-in has a digit, so the rule for lists of `all` refuses it where a slot could hide a debt.
