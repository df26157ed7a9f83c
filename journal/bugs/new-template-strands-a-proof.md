# Replacing a template stranded the proofs that waited for an amendment

**Found by** a model that tested the example marketplace.

**How it showed.** After the author had both amended and replaced a template, the waiting proof was never decided. The officer had no button, and the applicant no form.

**Cause.** Amendments and waiting proofs were found only through today's list of templates.

**Fix.** Amendments are matched by the hash that they name, and for a replaced template are looked for beside every current one. The officer's button shows while any proof waits. The applicant can start again. We also found that an old amendment in the new template's folder made every new proof fail with a 500, which the same match ends.

**Tests.** The last two of `web/test/applications.test.ts`.
