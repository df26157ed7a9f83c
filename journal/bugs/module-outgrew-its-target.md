# The flow's module outgrew its 2.5 MB

**Found by** `web/phone/test/module.test.ts`.

**Cause.** Format 6's readers beside format 5's, and the wider guards on logins, took it from 2.40 to 2.82 MB of gzip. Nobody has measured each one's share.

**Still open.** The fixes stay, and so does the target. Its test is `known_issue_the_module_takes_over_two_and_a_half_megabytes`, which also fails from 2.8 MB. We raised that ceiling when the readers for leads and safe defaults passed it. We raised it again at 2.93 MB, after charsets, public suffixes, closed JSON and outlines came in together; their shares are unmeasured too.

It is back at 2.8, since the module now takes 2,739,634 bytes: the frozen readers have left it, which spared about 0.2 MB, and Zopfli packs it, which spares about 0.14. More passes of `wasm-opt` spare nothing. In 0.5.0's module, data took 0.62 MB, such as charsets, roots, public suffixes and three tables of HTML's character references. Generic code of `core` and `alloc` took 0.49, of which 0.08 were sorts.

It has since lost 0.2 MB, and gained as much in tables of transactions, compressed documents and ML-KEM. It takes 2,726,499 bytes. [The journal](../browser-finish.md#the-module) has each share, and what is left to try.
