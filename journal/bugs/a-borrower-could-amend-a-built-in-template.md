# A borrower could amend a template that was built into the lender's page

**Found by** a model that tested the lender's page in a browser.

**How it showed.** A proof had the verdict `changed`. With a copy of the lender's template and an amendment, both signed with the borrower's own key, the page showed a green "Met".

**Cause.** The page knew a built-in template by its hash, which leaves out the signature. An amendment counts if the template's signer signed it, and the copy's signer was the borrower.

**Fix.** The page carries the built-in file itself, and uses it in place of any copy that no built-in key signed. The command, the service and the packages were not affected: they check an amendment against the lender's own file, and against `--template-key` if that is given. `readTemplate` now gives the `signer`, for other programs that know templates by their hash.

**Test.** "a built-in template can be amended by its own signer, and not by whoever signs a copy".
