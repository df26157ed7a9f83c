# Safe defaults for templates that no draft of this release wrote

## The problem

`depth` and `other_amounts` stopped two wrong answers, but only drafts added them. A template of 0.4.0, or one written by hand, still gave a valid verdict that could be false. So did a stored proof whose link was a placeholder.

## Options

| Option | Why not, or why |
|---|---|
| A caution in the verdict | Programs read only "valid" |
| Require both keys | Every older template of markup would stop, and its stored proofs would be only genuine, even a plain name and bound |
| **Make the missing key mean the strict reading** | Chosen. A template whose pages have nothing doubtful keeps working unchanged. Any other refuses the page, and names the key to add. `"any"` states the old reading |

An absolute depth has no default, so the default is relative: directly in the last ancestor. It binds only amounts, since names commonly stand in wrappers, and not `html`, `body` or `main`, which say no more than no ancestor does.

## Stored proofs

A verifier can't read a stored proof's page again, so it can judge only the template.

- A list of all in markup was already only genuine.
- A hidden link may have been a placeholder, and the demo's pattern fits `c-0000000000` too. But a proof establishes that each hole has one value, so only requests with different logins can be two people's. Just those became only genuine.
- A picked row may have stood at any depth. That is so for every name and bound in markup, and those stay valid: 0.4.0 documented that reading, and the report says that the borrower picked the row.
