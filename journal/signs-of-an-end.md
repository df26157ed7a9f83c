# Which signs end a list

A list was whole on its author's word: a page size, a count, a cursor, an id, a period. Each word was wrong in some ordinary case. Now a sign counts only once the samples have shown it to work.

| Question | Chosen | Not chosen |
|---|---|---|
| A table with neither a count nor balances | It is `partial`, and 0.6.0's template gives only genuine proofs | `valid` with `"whole": false`. Lenders' programs were told that a valid proof's table is whole unless its template says otherwise |
| A page size that no sample reached | The longest sample's length takes its place | A question. The author who is wrong about the size answers it wrongly too |
| A count that never passed its page | The same | Trusting it at a bank that shows no paging. The samples can't tell such a bank from one that cuts at 50 |
| An id that counts up from 1 | The draft asks | A rule in the verifier, which would refuse a new account at a bank that numbers each account's payments |
| What an amount means | Every meaning is tried with the verifier's reader, against two payments that the author knows | Inferring it from the balances, which vouched for the wrong sign on a card |

The checks of samples are the draft's, since a verifier sees neither a hidden list nor a second customer. A template that is written without a draft still rests on its author's word for them.

## The cost

`layouts --seed 5000 --count 200 --insertions 0` drafts from ten customers, none of whom is chosen for a long list. Of 830 honest borrowers under a limit on debts, these got a proof:

| Program | Proofs |
|---|---|
| 0.6.0 | 805 |
| With these rules | 774 |

A sample that fills a page takes that cost away.

A table of 16 MiB, under a cap of 8 GiB, in a test build on a busy machine:

| Page | `prove` | `verify` |
|---|---|---|
| 190,000 ordinary rows of CSV | 365 MiB | 284 MiB |
| 1.2 million rows of 14 bytes | 1,535 MiB | 1,208 MiB |
| One row with 16 million commas | 533 MiB | 449 MiB |
| 8 million zeros under a key of 180 bytes | 1,399 MiB, and refused | |

At 4 MiB each took about a quarter of the time, and of the memory above the program's own.
