# A POST that was answered by a redirect kept nothing

**Found by** a model that tested the clients.

**How it showed.** With `-L`, a redirect to another host or an interrupt left no capture, and npm's abort looked as if nothing had been sent.

**Cause.** A redirect that was to be followed was neither attested nor kept.

**Fix.** An unrepeatable request's redirect is attested, and kept until a later page takes its place. An abort's advice goes by what has left.

**Test.** `a_posts_redirect_is_kept_if_it_cannot_be_followed_or_leads_to_a_refusal`.

**Cost.** One round trip and one entry in the log for such a redirect.
