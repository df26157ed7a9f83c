# A link that was masked with letters paired strangers' pages

**Symptom.** `4111XXXX1111` passed for a customer's id.

**Cause.** The reader guessed what a mask looks like: a `*`, or three leading `X`s or marks. No such list is whole, and it also refused real ids such as `XXX12345`.

**Fix.** The guess and `digits` are deleted. A link declares a `pattern`, such as `[0-9]{12}`, and the reader holds the id to it. There is no default, and a draft always asks. A set of allowed characters alone would have passed `4111--------1111` for an id with hyphens.

**Tests.** `a_mask_or_a_placeholder_links_no_pages`, with a lying prover for each mask, and `an_id_keeps_to_its_pattern`.
