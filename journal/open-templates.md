# A template that leaves part of a page unread is no longer valid by default

**The problem.** The readers of version 3 pass over whatever they don't know. A model that tested release 0.5.0 wrote twelve new layouts, and each gave a false `valid`: a footer with another currency, a banner that named another owner, a `null` that became the terms of a loan. With the known ones, 24 cases did. Each earlier release had answered such cases with further guards in the drafter, which had tripled.

| Option | Cases that stay valid | Cost |
|---|--:|---|
| A guard for each case. Not tried again | Any new layout | More honest borrowers refused. A total with an account's markup has the bytes of an account that is nicknamed "Total", so no guard can refuse it |
| A caution, and still `valid` | 24 | Programs test only `valid` |
| Refuse to make such proofs | 0 | No proof from HTML at all, and stored proofs would still pass |
| **Only genuine, unless the lender gives `--allow-open-template`** | 0 of the 20 that rest on an unread part | Nearly every present lender must add the flag, or close its JSON |

The other four cases are a cache's header, a shared link, and [two under `--url`](what-url-cannot-prove.md).

**What counts as open.** The template decides, and not the proof's format, so the rule holds for stored proofs and for new formats alike. Markup and CSV are always open, with any JSON in a script. JSON is open if a value or a row's key is `{any}`, also inside a string. A key counts because `{"loan": {…}}` tells a row's kind by it. Versions 1 and 2 are open unless they only show whole bodies. `--allow-v1-template` already said that nothing describes the page, so it covers version 1.

These don't count: a list's `count`, which is read; a header, since every proxy adds some; a name that an amendment frees, which the author has seen; and rows that aren't picked or are skipped, since the claim names the rows that it is about.

**The order of refusals.** `open_template` comes after every doubt that no flag lifts, and before `changed`. So the flag is offered only where it helps, and `changed` still means that an amendment is all that is missing.

**Links.** No rule can tell a customer's number from a placeholder such as `12345678`, so the author must say `unique`. The old test for one login compared the sets of secrets that requests send. That passes two requests that both send a cookie and a token, though each server may heed another, and it passes a `fresh` secret, which may differ between sessions. Both now need `unique` too. That test also feeds the frozen readers, so it stays, and the new one is a check of the policy. One cost: `unique` switches off those readers' rule against links such as `c-9999-9999`, and changing that needs new readers.

**Holders.** A name in each row of a list of debts has no value for a customer with no debts, so anybody's empty page proved a limit. A template doesn't say which field is the holder. Every shown `name` must therefore have a value, or without one, some shown text or id. A list of creditors should be of the type `text`.
