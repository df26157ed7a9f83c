# Reading pages in their own charset

**Problem.** A template could name windows-1251 or GBK, but the drafter and the readers took every page for UTF-8. A model that tested the product found three results. A heading in such a charset was freed without a word, so a loan proved funds. A borrower called José was refused with a message about the field's type. And the GBK name 郑伟, whose bytes happen to be valid UTF-8, was shown as a Hebrew accent and a Greek letter. `&#138;` was shown as it is spelled.

| Option | Result |
|---|---|
| Refuse any byte beyond ASCII outside UTF-8, and name the cause | Safe, but no Russian or Chinese page could hold a title. Not built |
| Decode the page inside the proof | A second scan of every byte. Not built |
| **Compile the readers for the charset** | Chosen. A constant becomes its bytes in the charset, and a page in UTF-8 keeps its readers, but for the references from 128 to 159 |

A reader needs the set of valid characters, and of letters, as bytes. We get both by decoding every byte and pair with `encoding_rs`, and grouping first bytes that allow the same second ones. So no table is ours. A character counts only if it encodes back to the same bytes, since a proof states a shown value as text and the verifier encodes it. That leaves out Big5's Hong Kong characters, and the characters of three or four bytes in EUC-JP and GB18030. A value with one is refused with the fault `charset`.

The readers of format 6 are frozen, so this is format 7. A stored proof's shown bytes are decoded anew by its `content_type`, and it is only genuine if they are no text there.

The drafter decodes each sample once, works on the text, and then reads the real bytes with the finished shape. That deleted its rule of turning undecodable bytes into `{any}`.

**Secrets.** In GBK a character's second byte can be an ASCII letter. A hostile template could hold a character whose second byte lies on a login's first letter, and so test it. The interpreter therefore treats a secret's bytes as wildcards byte by byte, and no longer character by character.

**What a proof doesn't show.** The `meta` element and a byte order mark stay hidden, so the template's `charset` is its author's word. A stored proof of a page that names its charset only in `meta` is still shown as UTF-8.
