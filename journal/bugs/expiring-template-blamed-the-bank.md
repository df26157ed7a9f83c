# A busy fleet was reported as a bank that gave no token

**Found by** a model that tested the clients.

**How it showed.** Under a template with `expires`, a renewed POST failed after 10 s as the server's fault, though the bank was never asked.

**Cause.** The token's fetch waited only 10 s for a notary's date, and took none for a failed connection.

**Fix.** It waits as long as a session would, and its failure names the notaries, or the template's expiry.

**Test.** `a_token_under_an_expiring_template_waits_for_the_fleet_and_never_blames_the_bank`.
