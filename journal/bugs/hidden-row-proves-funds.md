# A hidden or struck-out row proved funds

**Found by** a model that reproduced the known bugs.

**How it showed.** An example row of $99,999.99 in `<div hidden>`, `<template>` or `<del>` gave a customer with $12 a valid proof. Rows in `xmp`, `iframe` or after `<script/>` counted too.

**Cause.** The reader followed only named ancestors.

**Fix.** [A second reader](../reading-a-page-twice.md) follows hidden elements. Making `iframe` and its kin raw text was the first plan, but that adds states to every context, so they count as hidden.

**Test.** `markup/hidden.rs`, and `html_proves_only_what_html5ever_shows`.

**Cost.** One more scan. Streamed parts and hidden tabs must be named in `inside`. Style sheets stay unread.
