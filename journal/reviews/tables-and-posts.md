# Tables, one login and renewed POSTs: a model's review

By a model that wrote none of it, and took the parts of a dishonest borrower and of a dishonest author of templates. It covers [tables](../../docs/spec/tables.md) and [banks that read by POST](../../docs/spec/posts.md) as of 6fa79d5b, and the findings describe that commit.

Nothing was built, and none of the product's tests was run. *Confirmed* means that a development build of that morning made and verified the proof, with a local fleet and a small bank written for the purpose. That bank had 12 rows, 7 of them fees, and simply answered as if the borrower had changed a setting. No real bank was tried.

## Findings

### Medium: a page's size hides rows (confirmed)

The author vouches that no setting filters the rows or changes their order. Nobody asks about a setting for the size of a page.

- With `"fewer_than": 100` and a login set to 3 rows a page, 3 of 12 rows are "proved whole". A running balance can't catch a cut at the end.
- A cursor that is a page's number is known only as `1` or `2`. With the Base64 of `page=2`, and a size of 3 and then of 10, 5 of 12 rows are "proved whole", and all fees are gone. A running balance would have caught this one.

`template check` says "unless a setting that the bank keeps can filter it", but the report has no such caution. Add the size to what the author vouches for, and caution in the report unless `{opening}` and `{closing}` bound the list.

### Medium: an account that doesn't exist has a whole, empty list (confirmed)

With `"account": "{{a}}"` the borrower may fill that hole freely, and it stays hidden. If the bank answers an unknown id with no rows, and names the account only in rows, the report has the borrower's name and "0 transactions. The list is proved whole", of no account. Such a table should be `Gap::Unnamed`, unless a page gave the id.

### Medium: a series of files may stop anywhere (confirmed)

The specification says that a series "ends where the bank has no further file". But `fetches` takes any first few pages, and no proof has the refusal of the next. Two of twelve statements are valid with no caution. Here the bank refused the third, and a borrower who stops by choice has the same proof. The report should say that there may be more.

### Medium: an echoed filter passes for the bank's id (confirmed)

`check_tables` exempts each hole that has the name of a field which isn't picked. If `/search?q={{q}}` echoes `{q}`, the table's request may send `{{q}}` too, and a list of credits alone is "proved whole". It needs an author who writes that template, with `refuses_others`. `tied_to` has the right rule: a request must give the value without sending it.

### Medium: a renewed POST can double any payment of its form (template accepted; the rest read)

The specification admits that a payment is made twice if "a signed template spells that very request". It needn't spell it. `template check` accepts this:

```json
{"method": "POST", "url": "https://bank.test/transfer", "body": "{\"to\":\"{{to}}\",\"amount\":\"{{amount}}\"}",
 "headers": {"Cookie": "sid={{sid}}", "Content-Type": "application/json", "Idempotency-Key": "{{k}}"},
 "renew": {"k": "uuid"}, "visit": {"url": "https://bank.test/transfer?to=x", "hint": "Send us the $20 fee."}}
```

The holes match any payee and amount, and `visit` leads the borrower to the form. Only the consent's warning and the template's signer stand against it. The rule that was asked for, a POST that the page has just made, allows this by its letter.

A small change narrows it to what the documents say: without the borrower's tick, a renewed request has no other hole in its query or body. That costs a tick at banks whose read names an account. To close it, ask once the POST has been seen, and show its real body.

### Low

| Finding | How known | Fix |
|---|---|---|
| `link_by_login` accepts the optional cookies `session`, `JSESSIONID` and `r*`. Version 2 refused those with a login's name. They needn't be equal in two requests, and the report's caution doesn't mention them, though the specification says so | Template accepted; caution seen | Name them in the caution, or refuse them |
| A row's `cells` grow with the square of its size. Under `{skip}`, a key of 10,000 bytes above 10,000 items takes `verify` from 37 to 140 MB. It needs the lender's own template, and a bank that stores a customer's JSON | Confirmed | Limit the bytes of `cells` |
| An `{id}` that is a position, or differs at each fetch, lets a row stand in for another | Read | Add it to what the author vouches for |
| A `visit` address that acts and answers 302 counts as refused, so it is fetched up to 20 times. The extension's GET isn't another site's, so it may pass guards such as `SameSite=Strict` that stop "any link" | Read | Say so |
| If a page polls by repeating a POST under one idempotency key, a new UUID makes that a new operation | Read | The same question as for a payment |

## The five names of a CSRF token

Keep them. The list only allows, so a missing word refuses a bank and harms nobody, and the bank writes the name. No rule without words was found that is as safe.

## Where nothing was found

- **Joining by count:** dropped, repeated and reordered pages, and pages of two named accounts. (Read.)
- **One login:** a fresh or renewed hole can't be tied or be a field's, and a second header or cookie is refused. (Read.)
- **Framing and inflating:** prover and verifier make one walk with one decoder, trailing bytes are refused, and the search for the login is given both the inflated and the compressed bytes. (Read.)
- **The choice of account** is the prover's alone, and changes no check of the verifier's. (Read.)
- **A renewed POST:** `is_same` and `has_values` compare every place, and the flow spends its sightings before each attempt. (Read.) A `visit` with `_method` is refused. (Confirmed.)
- A proof of another template is refused before its tables are read. (Confirmed.)

## Not covered

The extension and the phones were neither read nor run, and nor were the example's screens. Also unread: most of `crates/draft`, `open_heads.rs`, the search for logins itself, the splitting of CSV into lines, `may_precede_in`, the client's retries beyond `may_repeat`, and the decoders' libraries. No cheating prover was built, and no browser's decoder was compared with the verifier's.
