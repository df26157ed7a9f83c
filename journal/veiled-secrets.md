# A template reads pages with their secrets veiled

**The problem.** Many pages repeat a login, as a CSRF token or in a link to log out. A hostile template could hold `<p>Z{any}</p>` against it. A right guess gave a proof or a further request, and a wrong one an error, so each loan could confirm more of the login. Only errors were [found on a blanked copy](shapes-and-consent.md#secrets), and a guess of `a` fitted that copy.

## Options

| Option | Why not |
|---|---|
| Refuse any page that has a secret | Most HTML has one |
| Require the blanked copy to pass too | A guess can fit the filler, and `a` breaks a link's pattern or a bare number |
| Read only a copy with a filler that nothing matches | Ids and cursors must be passed on and compared, so each would have to be traced back. The filler can also break the page's syntax |

**Chosen:** the prover's interpreter reads the real page, and knows which ranges spell a secret. It compares nothing of the template's with them. Picks, paging, errors and reports all come from that one reading, so the blanked copy and its second reading are deleted. The verifier, the readers and the format are untouched.

A seeded test gives two logins of one form to 25 kinds of guess, in five spellings. All 375 pairs fare alike. With the veil taken off, every kind tells some pair apart.

**The cost** is a search of every page, where only a failure had one. For 195 KB of HTML with all three kinds of escape, that took 14 to 26 ms in three runs, optimised, on a very busy machine. A page is searched when it comes, and again after each session that may have added a secret, if it is read again. WebAssembly wasn't measured.

## What that rule missed at first

- **A match that only the real page has.** A hole ends at the first occurrence of its constant, and a heading opens a list. The proof's readers have no veil, so they would fail if the secret held that constant. A secret's letter therefore stands for any letter when a constant is sought, and a constant that lands there is refused.
- **A cookie that is one of the page's words,** such as `tab=accounts-overview`. It isn't veiled if the template spells it out and it is no code. Our first version judged each piece of 12 characters by itself, and none of those is a code. The property test found that at once.
- **Names that made a login no secret.** A hole in an address was exempt if a field had its name, and any hole was if a cursor had. Now a code is exempt only if a page has it without being sent it, and a cursor only if no other request sends that hole.
- **Alphabets.** `A-Za-y0-9` asks whether the login has a `z`, with no page at all. `vet_template` refuses an alphabet that splits a kind of character, wherever the value could be a secret. The parser can't, since stored templates must open.

## The last review's own fixes

| Code | Tried | Found |
|---|---|---|
| `IdPattern::spells` | Labels, single sets and ranges | A label could have many words, so `correct-horse-[a-z0-9]+` could be extended word by word. It now ends at the first mark |
| `could_be_met` | 14,400 random pages for 24 arrangements of lists in JSON and HTML, each under four sets of bounds and words | It held. But on 282 pages a bound decided whether fetching went on. Without tests, a row that should be skipped was taken, and its inner list failed. Only the reading with tests could then pass. Such a row is now skipped, and no page differs |
| The blanking | Read | It overwrote all of a string that had a respelled secret, even a tag's name. The search now gives ranges |

## What stays

[A review](reviews/veiled-secrets.md) has since taken the veil off cookies of plain words.

- A secret's form shows, and a refusal confirms a guess at all of it: see [the threats](../docs/spec/threats.md#the-search-for-logins). Every search for secrets has the second limit, since a template can have the bank echo its guess.
- A value that the borrower never sent, and that no cookie sets, is a text of the page like any other.
- A row whose amount or date happens to spell a declared PIN can't be taken. If the other rows fall short, the borrower is told only that.
- If two scripts of a page differ only in what is tested, the tests still decide which is read, and so whether fetching goes on.
