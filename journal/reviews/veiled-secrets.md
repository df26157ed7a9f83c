# Review of the veil over secrets

A model that wrote none of [the veil](../veiled-secrets.md) asked two things of it. Can a template still guess at a login? Is a borrower refused who could prove before?

Each case ran through `prove`, a local cluster and a small TLS server, with the program from before the veil and with the new one. Each program verified the other's proofs. Where both gave a proof, the findings were equal.

## Honest borrowers

Seventeen cookies were each sent in a hole, sent as an optional cookie, and set by the response. Ten more cases had a JWT, a Basic credential, a CSRF token in the row, a PIN, other headers, or a page of 200 KB. Of those 61, the old program proved 50, and **the veil refused 25 of the 50.**

| Cookie | Page | Why it was refused |
|---|---|---|
| `Benjamin`, or an e-mail address | A greeting in a heading | A secret's letter stands for any, so it could have been the heading `Accounts` |
| `/accounts/12345678` | A link, held as `/accounts/{id}` | The held text lay on the secret. The error said that the page had changed |
| `checking-12345678`, `{"account":"12345678"}` | `Checking 12345678`, `Account: 12345678` | The same, since the search ignores marks |
| `100` | The amount `8,100.50` | Any value of a hole in a cookie is a secret |
| `line1` | The key `line1` | The same |

| Option | Verdict |
|---|---|
| Uncover each word of a secret that the template spells | No. A token in groups of four letters could be read group by group |
| Veil only codes | No. That uncovers a short random cookie, and one of 16 digits |
| Veil no cookie that reads as words and short numbers, and only the codes of a URL | **Chosen.** A passphrase in a cookie loses its veil, since no form tells it from a name |

Now 49 of the 50 prove. The last has `100` in a header of the bank's own, which can't be told from a PIN. A held text that lands on a secret now names it, with the remedy.

The first version of the fix took its list of a browser's own headers from `is_ordinary`, which has `Authorization`. An expected failure that began to pass caught that.

Ten cases fail before and after. In each, the template spells out a hole's value or 12 characters of it, as with `theme=dark` and the class `bg-dark`, or a tested date is a cookie. One more proves now: a hidden id with the pattern `[1-9][0-9]{7}` that is also a plain cookie. The verifier has no veil, so no verdict on a proof can change.

## Guesses

Twelve pairs of logins, in JSON, HTML and XML, differed only in the guessed letter. Seven pairs told right from wrong, or do now.

| Login | State |
|---|---|
| A password with `"`, or with `<` and `>` | Fixed. The search took those marks for the end of a text |
| A token that `<!-- -->` splits | Fixed, for the same reason |
| A random cookie of 12 characters that is optional, or only set | Open. Veiling it would refuse a shown id that equals a cookie, which consent allows today |
| A token that `<wbr>` cuts into pieces of 8 | Open, as for every search |
| A cookie of words | Opened by the fix above |

## A review of those fixes

Another model put random tokens into cookies, and counted those of which a page's copy lost any of its veil. Each figure is of 500, half in a hole and half set by the response.

| Cookie | Token | Before | Now |
|---|---|--:|--:|
| `/login?…&session_token=TOKEN&…` | 22 characters of Base64 | 137 | 8 |
| The same | 43 of Base64 | 154 | 2 |
| `/out/TOKEN` | 22 of Base64 | 48 | 48 |
| The same | 16 digits | 500 | Not changed |
| `customer_session_TOKEN` | 22 of Base64 | 33 | Not changed |
| `alexandra.archer@example.com\|TOKEN` | 12 letters and digits | 500 | Not changed |
| The token alone | 22 of Base64 | 7 | Not changed |

An address was cut at every slash before its codes were sought, and that cut Base64 in its query too. A query's value is now also judged whole, unless it is a path.

For the rest, we tried calling no cookie plain if it changes between letters and digits as often as Base64 does. That took the last row only from 7 to 6, so it was left out. One honest case is still refused: a held link `/accounts/{id}`, if a cookie has that path with a short random id.

No panic came of 30,000 cookies and pages made of broken escapes, marks and JSON. The shortcuts under Time had no test, and now have one against a search at every offset.

## Time

The search of 203 KB with all three kinds of escape, for 13 cookies, took 16 to 22 ms on a busy machine (best of 15, optimised). It scans the page about ten times.

| Change | Gain by itself |
|---|---|
| A table of the needles' first four bytes, before the automaton | 17 to 32% |
| Counting kept bytes by blocks, in place of an index of each | About 5%, which is within the noise |
| Dropping marks without a branch | None. That step took 0.27 ms and not 0.16 to 0.21, so it was taken out |

It now takes 10 to 18 ms. Old and new found the same 66,768 places in 5,000 random texts. A page is still searched anew after each session and for the proof. WebAssembly wasn't measured.
