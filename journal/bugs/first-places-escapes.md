# A text in two formats was decoded by the first one's rules

**Found by** a model that tested the protocol, by reading.

**How it showed.** A name that an HTML page and a JSON page both spell `A&amp;B` was reported as `A&B`, which the JSON page doesn't say.

**Cause.** Texts are compared as they are spelled, and a field remembered only its first place's escapes.

**Fix.** It remembers them all. Prover and verifier refuse a shown text that doesn't decode alike in each. Ids, amounts and dates were already compared by their meaning, and a report claims no equality for a hidden text.

**Test.** `a_shown_text_must_mean_the_same_in_each_format_that_has_it`.

**Cost.** At a bank that puts HTML's escapes into JSON, such a customer needs a template that takes the name from one page.

**Its kin.** A reference inside XML's CDATA was decoded too. The readers of format 6 refuse one: `no_reference_inside_cdata_is_decoded`. A stored proof of format 5 can't show that it had any.
