# A list's later pages were sent unshown

**Found by** a model that tested [approval by name](allowing-reads-sent-gets-that-act.md).

**How it showed.** Approving `GET bank.test/tx` also sent `/tx?close_account=1`, which neither the refusal nor the extension's consent showed. For a pasted list, the first refusal advised flags that didn't suffice.

**Cause.** A later page may add any key with a number, and both lists left such pages out. The rules for sending advised each later page's own name, while approval asks for the first page's.

**Fix.** The refusal and the consent show a list's second and last page, which have the form of all between. Both refusals advise the first page's name.

**Cost.** The consent has up to two more addresses for each list. The name still covers such a key, so a program that allows names without showing the template's requests sends it.

**Test.** `a_refusal_shows_a_lists_later_pages_and_advises_the_name_that_covers_them`.
