# The key that a refusal asked for made another template

**Found by** a model that tested [the verifier's new rules](only-a-draft-guarded-a-claim.md) on proofs of 0.6.0.

**How it showed.** An honest proof under one of 0.6.0's own drafts was only genuine, and the refusal said to add `no_skipped_debts` or `allow_moved_funds`. With the key, the proof was "made from another template". No flag helped, and the capture was of no use either.

**Cause.** The verifier compared the hashes of whole templates, though those two keys change nothing that is sent or proved.

**Fix.** It compares templates without them, and takes them from the lender's copy alone. A borrower who adds one gains nothing. Sessions and signatures still bind the whole template. An amendment of the template without the keys amends the one with them.

**Test.** `an_assurance_counts_only_in_the_lenders_copy_and_needs_no_new_proof`.

**What we left.** `prove` still runs a template that lacks the key. A lender on 0.6.0 finds that proof valid and can't read the key, and any other can add it afterwards.
