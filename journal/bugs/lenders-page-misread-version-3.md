# The lender's page misread proofs of format 5

It drew fields from the report's maps of bounds. So a total read as a bound on one amount, and tests of dates and words weren't shown. Its inspection looked for fields under each request, where version 3 has none. A proof of another template was called "changed or damaged", since the verifier refuses it before it knows that it is genuine.

The page now draws each finding's `claim`, which is the verifier's own sentence, and says when a proof is of another template. `web/test/lender.test.ts` had only used older templates.
