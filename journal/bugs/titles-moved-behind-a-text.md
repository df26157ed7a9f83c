# An amendment swapped titles that a text parted from their rows

**Found by** a model that tested amendments.

**How it showed.** The titles stood in their own table, above a paragraph and then the rows. The bank swapped Balance and Limit, the author accepted both true changes, and a limit passed for the balance.

**Cause.** Only the like elements around the last text before the rows counted as titles.

**Fix.** Beside a row with two figures, any edit counts as one of the titles unless it is known to be something else. Beside a row with one, so does any edit in a run of like elements, wherever that stands.

**Cost.** If such rows have no titles in their own table, a reworded paragraph of the page's content needs a new template. We didn't measure the share of changes that this takes.

**Test.** `no_amendment_moves_titles_wherever_they_stand_and_whatever_their_markup`.

**Wrong guess.** We first spared all of a `footer`, an `aside` or a `nav`. A card's titles can stand in its own footer, so a run of like elements counts there too.

**Since then.** This rule missed other titles and refused harmless edits, so [another has replaced it](titles-were-guessed-by-place.md).
