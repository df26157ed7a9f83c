# What all samples share is held or put to the author

Three rounds of fixes each taught the draft more parts of a row's place, and each time a tester found a part that it didn't know. The fault was the default: an unknown part was free.

| Option | Result |
|---|---|
| Teach it the next five parts | The same fault again |
| Hold everything around the row | A shape has four labels and four ancestors, and holds nothing after a row. Greetings and build numbers would refuse honest borrowers |
| Ask about everything, and hold nothing unasked | Every page with a heading would stop a script |
| **Hold what is plainly a title. Then spoil all that the samples share, and ask about whatever still passes** | Chosen |

The last step doesn't know how the shape was made. So it also catches a hold that was dropped for room, or that is looser than it looks, as "Plan 529" was with its digits free.

It must know what is *around* a row. That is each enclosing element, each heading above it, and each text beside those, unless other rows stand nearer to that text. The page's frame counts [only on one account's page](bugs/draft-ignored-the-frame.md).

## Wrong guesses

- Asking about every outer `h1`, since it may be a greeting, stopped plain pages with "Your accounts". It is now held, and asked about only if it differs between customers.
- The first version asked at 25% of 300 generated banks. It took the `c` of `c-4953502151` for a shared word, and an empty section's title for the row's own.
- Real XML, such as OFX, always gets the question, since it has more shared codes than a shape has labels. One of them is the kind of account, so we kept it.
- A rule is only as wide as its idea of what is around a row. A model that tested it found four gaps within half an hour: siblings' attributes and names, sections without rows, currency signs, and long codes. The words of a row that is like the others, such as a total, are still left out.
