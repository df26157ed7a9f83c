# `log recover` refused an honest proof whose notary had retired since

**Found by** a model that tested the operator's tools.

**How it showed.** A proof was lost unnoticed, its notary was retired, and then the log was restored. No flag got the proof's entries back.

**Cause.** A signer that the log had shut out before a noted loss can't have signed in the lost history. But this proof was of an earlier loss, and the noted interval, which reaches back 15 minutes, overruled the one that the operator declared.

**Fix.** Under `--since`, a retirement bars only sessions that lenders would refuse for it.

**What was rejected.** Letting the declared interval overrule the noted one would have had `--since 2020-01-01` admit a forger with any old key, and move that key's date for lenders.

**Cost.** Under `--since`, a proof that was forged within the hour after its key retired can be logged. Lenders accept such a proof in any case.

**Test.** `a_proof_whose_notary_retired_after_an_unnoticed_loss_is_taken_if_the_root_declares_its_time`.
