# A cap missed a debt in a sentence, or with anything beside it

**Found by** a model that tested verdicts.

**How it showed.** "At most 1,000" was valid beside `($90,000.00)`, `&nbsp;$90,000.00` or "You owe $90,000". A template without `other_amounts` missed every debt in other markup.

**Cause.** A whole text had to be spelled like the list's own amounts, and the check was optional.

**Fix.** One small automaton, which the interpreter and the reader share, finds a digit beside a currency or a number with decimals or groups anywhere in a text or an attribute of XML. It is on by default. An entry of `other_amounts` may hold its text, so that a draft can allow "Insured up to $250,000" without allowing every `<p>`.

**A wrong guess.** We first wrote the search as a regular expression. Its states times the lexer's passed a proof's 4 million transitions on the smallest shape. The written automaton forgets a number at each reference and comment. Drafts also held whole sentences at first. A model that tested this found that those have dates, so only their first words are held (`no_date_and_no_number_of_a_sentence_is_held`).

**What has no fix.** A bare `90000` can't be told from an account's number, and refusing every digit would refuse every page.

**Tests.** `an_amount_is_found_whatever_stands_around_it`, `other_amounts_refuse_the_page_by_default`, `a_named_sentence_excuses_no_other_after_its_tag` and `in_xml_an_attribute_may_have_another_amount`.

**Cost.** An older template whose page has a total or an offer refuses it until the author lists that. [The decision](../safe-defaults-for-shapes.md) says why.
