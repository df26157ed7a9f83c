# The lender's page mishandled tables, and another tab's withdrawal

**Found by** a model that tested the screens in a browser.

**How it showed.** A table's card was 232 px wide, with one letter of a description to a line. A bank's CSV was saved with a payer's formula in it, and every file was called `document`. A second tab stayed green for a while after a withdrawal. In the extension, the buttons covered the consent's last paragraph.

**Cause.** A table had a card like any field's, and its pages were saved as they came. Tabs told each other of files, but not of amendments. The buttons stuck to the window's edge.

**Fix.** A table takes the whole row, and has every cell and each uncounted row. A page in CSV is saved as `.txt`, and each file under its label. A tab verifies again when the stored amendments change. The buttons scroll with the page.

**Cost.** For a spreadsheet, an officer needs `verify --save-to`, whose CSV guards formulas.

**Tests.** `web/test/tables.test.ts`, and "an officer accepts edits in turn…" in `web/test/lender.test.ts`.
