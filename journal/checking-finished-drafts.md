# Checking finished drafts

Models wrote 71 new layouts against the drafter of 0.6.0, and 43 gave a false `valid`. Each time a guess had freed something, or dropped an answer, and nothing looked at the result.

## The design

`Shape::freedoms` lists each way in which a finished shape lets pages differ, and what some pages have there. It follows the interpreter's own way through an outline, so it knows which slot took which bytes and whether that row can be taken. Three checks use it:

- Each slot, `{any}`, optional kind of row and new mix of choices needs an answer. A refusal goes back to the drafter as the bytes that the freedom took, and the draft runs again.
- No field may be taken from the bytes that an `uncounted` or `later` answer rules out.
- Under a limit, each freedom that took a figure is shown.

Narrowing works by trial. The draft edits the finished template, and keeps the edit if every page of every sample reads as before.

## Options that we left

| Option | Why not |
|---|---|
| Let the drafter ask about each slot as it writes one | A slot that it forgets to ask about is the bug that we had |
| Ask about every figure by its value | Ten samples have some sixty account numbers |
| Allow only the samples' combinations in every row | A joint savings account would be `changed` unless a sample had just that |
| Bar both neighbours of a text between rows | The last account above "Loans" would never count |

## Wrong guesses

- We first failed a draft if a page with an uncounted text outside rows still matched. One generated bank in sixty has the same title as a harmless text elsewhere, so the check now asks whether a slot took it.
- Showing twelve examples of each unread place buried the debts among nicknames. Examples are now grouped by the outline's own words.
- We took a number after a bracket for a count, so the first figure of `rgb(128, 0, 0)` was hidden in its question. The scripted author didn't know the colour then, and five generated banks in 300 gave a false verdict.
- We left lists of sections out of the check, as if they were a field's. [They are not](bugs/groups-that-nothing-inside-tells-apart.md).

## Figures

`layouts PROGRAM --seed 5000 --count 300 --insertions 2`, with ten samples and ten honest borrowers at each bank:

| Program | False verdicts | Refused drafts | Honest borrowers with a proof | Of those, `changed` |
|---|--:|--:|--:|--:|
| 0.6.0 | 109 | 4 | 96.7% | 1.1% |
| With these checks | 6 | 8 | 95.4% | 2.2% |

The six were the five colours, and one code that the scripted author didn't recognise beside an id. After both were mended, a run from seed 6000 was stopped at 129 banks, with no false verdict, 3 refused drafts, and proofs for 95.7%. Neither run has the questions about groups.
