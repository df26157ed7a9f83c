# A declared silence lost its proof if the bank ignored the half-close

**Found by** a model that tested [the half-close](../a-half-close-ends-a-post.md), which caused it.

**How it showed.** A POST that declared 1 s of silence took 63 s, so its proof's pages lay over a minute apart.

**Cause.** After the half-close, the client waited the full 60 s for the server's close.

**Fix.** It waits for the declared silence once more.

**Test.** `a_post_ends_after_the_silence_that_its_template_declares_and_no_sooner`, whose bank now never hears of the half-close.

**Still open,** from the same model, and worse than before:

- A later model found that waiting twice has its own cost: six POSTs that declare 10 s each miss their minute at such a bank. The test now allows twice the declared time, which is weaker than before.
- Six POSTs with no declared silence at such a bank miss their minute, since the first ones take all 55 s. The wait after a half-close should leave the later sessions their shares.
- Accented CSV or XML is refused at a server that stays open, though a half-close would fetch the close_notify that it lacks.
