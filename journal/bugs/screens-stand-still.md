# The fleet's page didn't fit, and a proof's age stood still

**Found by** a model that used the pages as an operator and an officer.

| How it showed | Cause | Fix |
|---|---|---|
| "Log time" was cut off | Tiles had one width | They take what they need |
| Each refresh reset a table's sideways scroll | The page has no script, and reloads whole | Nothing scrolls sideways: rows wrap in a small window |
| A dead relay had only its address | `fleet.toml` has no names | They come from the certificates, so the file is unchanged |
| "Made 9 minutes ago" never moved on the lender's page | It was drawn again only for a new verdict | Each check replaces the age |

**Tests.** `fleet-page.test.ts`, `the_fleets_page_is_green_only_while_every_enrolled_node_is_well`, and "a proof's age moves on…".
