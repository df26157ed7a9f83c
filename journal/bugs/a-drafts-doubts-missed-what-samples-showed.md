# A draft's doubts missed what the samples showed

Found by models that tested drafts of JSON and of markup.

| How it showed | Cause | Fix |
|---|---|---|
| A limit never asked about a second column, a whole number, or a list inside its row | Each format had its own search, with exceptions, and the question was cut at twelve rows | The question lists every freedom of the finished template that takes a figure |
| An overdrawn deposit met a limit | Slots took both signs | They are `unsigned` unless a sample has a minus there |
| Debts below zero met an upper limit | Only the first sample's signs were added up | Any such amount in any sample is doubted |
| A total or a deposit on page 2 went unasked | Doubts saw first pages only | They see all pages |
| A mortgage counted as savings, or under another's name | Only words and dates of one request were doubted | Any field that is picked apart from the amounts is, and the report says so of a name |
| One account's two days were added up | The total went to the innermost list | The draft asks which list it adds |

**Tests.** `crates/draft/tests/drafts/whole.rs`.
