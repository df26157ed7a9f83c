# A spare end tag let a hidden row be picked

**Found by** the model that wrote the readers of format 6. Another found the cases in tables and templates by reading.

**How it showed.** In `<x-card hidden></a>ROW</x-card>` the row counted, though a browser ignores `</a>`. So did a row after a spare `</div>` in a table's cell, one in a `template` inside a hidden `tr`, and one in a `dialog`. In the other direction, a heading didn't end `<p hidden>`, so every later row was refused.

**Cause.** A finite reader has no stack. It counted whole groups of elements together, so any of their end tags ended a hidden one.

**Fix.** Each name that often has a spare end tag is counted by itself. Inside a table, a `template` or a `noscript`, no tag ends the hidden `div` or the element with an optional end tag around it. Headings and lists end a paragraph. At first `dialog` was counted with the rare elements, and a model that tested this found that a deep one hid every later row. It now has its own count.

**What we rejected.** Each remembered name costs about 450 states, and HTML allows any name, so rare and custom elements still share one count. A hash of the name would only make collisions rarer. Copying both names into slots would be exact, but needs a pick and two slots for each hidden element of the page, and a proof has 255 picks.

**What is left.** On 60,000 generated pages, html5ever showed the row on 25,895, and the readers took it on 25,526. They took 3 that it hides, each after a spare end tag of an element that is counted with the hidden one or could be its parent. The interpreter has a stack, so an honest prover now waits for a rare element's own end tag (`an_honest_prover_takes_no_row_before_a_hidden_elements_own_end_tag`). A cheating one needn't. A finite reader is in one state after some two names, so it treats `<x-a hidden></x-b>` like the well-formed `<x-b hidden></x-b>`. It could only refuse both, and so every row after a hidden custom element. We didn't build the slots above.

**Tests.** `a_spare_end_tag_of_another_element_ends_no_hidden_one`, `no_tag_in_a_table_or_a_template_ends_the_hidden_element_around_that`, `a_heading_ends_a_hidden_paragraph` and `html_proves_only_what_html5ever_shows`.

**Cost.** The reader of hidden rows has about 28,000 states, not 11,004. Compiling a small shape of HTML now takes about 0.35 s on a busy machine, for prover and verifier alike. So that no shape stops fitting, a proof's readers may now have 131,072 states together. The limit on their edges is unchanged.
