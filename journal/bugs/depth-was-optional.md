# Without `depth`, a loan deeper in the ancestor still counted

**Found by** the model that added `depth`.

**How it showed.** A template that was written by hand, or drafted by 0.4.0, took a row in `<accounts><loans>` for one of `<accounts>`. It also took a row after `<section><div id=a></section>`, where a browser has ended the `div`.

**Cause.** `inside` allowed any depth unless the author knew of the key.

**Fix.** By default, a row with an amount must stand directly in its last ancestor. A further reader counts from that ancestor's start, and gives up at an end tag of an element around it. The error names the `depth` that would allow the row.

**Tests.** `without_a_depth_an_amount_of_xml_must_stand_directly_in_its_ancestor` and `without_a_depth_an_amount_of_html_may_stand_only_in_its_ancestors_own_list`.

**Cost.** One more scan, so such HTML may have 1.3 MiB and not 2. An older template with wrappers between its ancestor and its row needs a `depth`.
