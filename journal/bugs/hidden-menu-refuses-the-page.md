# A hidden menu refused every later row

**Found by** a model that tested the fix for hidden rows, which had caused it.

**How it showed.** A visible row was refused as hidden after a hidden menu of two levels with icons, an empty hidden `<svg/>`, a hidden `object` with a `param`, or `<section><p hidden>Error</section>`.

**Cause.** The reader lost the hidden element's end. Lists, blocks and `svg` shared one count of depth 3, `/>` didn't end an `svg`, `param` was taken to need an end tag, and only `p` and `div` ended a `p`.

**Fix.** Those three kinds are counted apart, `/>` ends an `svg`, `param` isn't counted, and the end tag of a block or an `li` ends a `p`.

**Left open.** Other tags that end a `p`, such as a heading's, still don't. They wouldn't inside a `button` or `template` in it, so adding them could show a hidden row. See `known_issue_a_heading_does_not_end_a_hidden_paragraph`. A page that nests too deep is still told that its row is hidden.

**Test.** `menus_icons_and_plugins_hide_only_what_is_in_them`.

**Cost.** With [the fix for hidden amounts](hidden-amount-still-counts.md), the reader grew from 9,473 to 11,004 of a proof's 65,536 states.
