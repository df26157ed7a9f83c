# The flow's module outgrew its 2.5 MB

**Found by** `web/phone/test/module.test.ts`.

**Cause.** Format 6's readers beside format 5's, and the wider guards on logins, took it from 2.40 to 2.82 MB of gzip. Nobody has measured each one's share.

**Still open.** The fixes stay, and so does the target. Its test is `known_issue_the_module_takes_over_two_and_a_half_megabytes`, which also fails from 3.0 MB. That ceiling was 2.8, and we raised it when the readers for leads and safe defaults passed it. We raised it again at 2.93 MB, after charsets, public suffixes, closed JSON and outlines came in together; their shares are unmeasured too. The frozen readers of markup can leave the module once outlines replace them. More passes of `wasm-opt` and another setting of gzip reached only 2.798 MB, so we left them out.
