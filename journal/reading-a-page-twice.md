# Reading a page twice

## The problem

Two fixes need to follow the whole page: that no taken row is hidden, and that no row of a list of all stands elsewhere. A reader is one automaton, of at most 65,536 states for a whole proof. Whatever it follows outside rows is copied for each ancestor's depth and each letter of a title.

## Options

The search for rows elsewhere was first built into the page's reader. The guess was a few thousand more states.

| List of all, with a name | Format 5 | In one reader | In two |
|---|--:|--:|--:|
| In a `ul` under a heading | 9,931 | 49,930 | 16,125 + 2,348 |
| In a `div` under a heading | 17,236 | Over the limit | 24,392 + 2,406 |
| Under a heading and four titles | 29,314 | Over the limit | 37,152 + 2,568 |

Counting `<html>` tags has since tripled the second reader. The rest of the growth comes from closed containers. Hidden elements were never tried in one reader: by themselves they take 9,317 states.

So each has a reader of its own, which scans a copy of the page. The new check `Twinned` ties a value of the first reader to a pick at the same place in the copy. For hidden rows, that value is the row's amount, and the second reader lets only shown bytes be picked. For rows elsewhere, the first reader marks where a list's place starts and ends, and the second must be given just those picks.

Counting start and end tags with `Counted` would need no copy, but only totals can be compared, so a prover could end one hidden element early and another late.

## Cost

HTML is scanned twice, or three times with a list of all and a picked row. It is still decrypted once. Compiling a plain shape of HTML went from 50 to 140 ms in the test profile, on a busy machine. The scan's limit was doubled to 4 MiB, which adds one to the highest degree. A shape that had over about 50,000 states may now need a lower `nesting`.
