# A draft that a script ran published shared text unasked

**Found by** a model that read what a template publishes.

**How it showed.** Three colleagues' pages all said "Payroll account at Acme", and the template had that text with no question.

**Cause.** A script was asked only about texts that exactly two samples shared. Three were taken to show that a text is the bank's own, though the author chooses the samples.

**Fix.** The author confirms every text of an outline, at a terminal or with `--free texts`. The distinction is gone.

**Cost.** A script that drafts from three samples or more needs that flag.

**Test.** `the_author_confirms_the_texts_that_samples_share`, which replaces an expected failure.
