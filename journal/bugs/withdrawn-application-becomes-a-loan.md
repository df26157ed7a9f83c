# An application that was given up still became a loan

**Found by** a model that used the example in a browser.

**How it showed.** The borrower pressed "Start again" on the phone, to correct their name, and then Share on the computer. The loan was approved under the wrong name.

**Cause.** Starting again only ended the link. The computer had its ask already, and the upload didn't look at the link.

**Fix.** An application can be withdrawn, and no proof decides it then. "Start again" withdraws all of a customer's undecided ones. Opening another withdraws one that was handed over. A new link for the same name and bank keeps the application, so a computer that is logging in loses nothing.

**Tests.** `web/test/applications.test.ts`: "an application that was given up on the phone becomes no loan", and the next.

**Cost.** One more optional key in the example's files.
