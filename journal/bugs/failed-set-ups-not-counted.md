# Failed set-ups aren't counted against a login

**Found** in [the security argument](../../docs/spec/argument.md#what-doesnt-go-through), which lists it.

**How it shows.** A notary can stake a set-up on a guess at some bits of the borrower's offset, punctures or choices. With
s set-ups it can expect one in which it knows about log₂ s of them.

**Why counting is no fix.** Each set-up draws those values anew, so nothing adds up from one to the next. A notary that is
allowed a single set-up still learns k bits with chance 2⁻ᵏ, so the argument needs the same assumption at any limit: that
the code stays hard to decode after such guesses. A count would only spend a login's few sessions on links that fail
before any secret of the login is in use. Removing the assumption takes checks of the OTs that leak nothing, which is
another protocol. We didn't try that.

**What limits it.** A notary that fails one of the borrower's checks gets no other session of that client.

**Tests.** None is new. `a_cheating_keeper_passes_only_by_guessing_the_puncture_and_then_knows_the_keys` shows the guess.
