# Saying that nothing else stands before a row

If no sample has a loan, nothing shows how the bank would title one. Holding what the samples have can't keep out what they lack.

| Option | Why not |
|---|---|
| Ask the author every time | A warning by another name |
| Match all markup from the section's start | Every icon and link would refuse borrowers |
| Check every open element, with `depth`'s reader | Two counts multiply, to an estimated 30,000 states and more |
| Read every element as a row, as a list of all does | One row with a badge would refuse all later ones |
| **Count titles from one tag, and know the attributes of the elements that open there** | Chosen |

A count needs no list of words or tags. A subheading, a caption, a second table's title and a new sibling in XML are each one title too many. The draft tries the outermost start at which all samples' rows have one count, and moves inwards if they differ.

On 300 generated banks it refused no further honest borrower. Those banks show no notices, though, and a notice can't be told from a title. It costs one more scan of the page, which we didn't time.

At first it missed [a new outer heading](bugs/new-outer-heading-went-unseen.md), and [a subheading with a picture or a figure](bugs/subheading-passed-for-a-row.md).

Its first version named an item by the first customer's own class. The test that plants a text in one sample caught that, and a second sample must now have each such tag.
