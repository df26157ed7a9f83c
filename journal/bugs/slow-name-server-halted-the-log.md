# One silent name server kept replicas from dialling each other again

**Found by** a model that tested the operator's tools.

**How it showed.** Each lookup took 5 s. After two short freezes the log stayed halted, and `status` reached nobody.

**Cause.** The lookup ran inside a connection's 2 s, and each attempt began a new one. A name's addresses were tried in turn, so a silent one was as bad.

**Fix.** A lookup outlasts its caller, and the last addresses serve while the next is slow. Addresses are raced. Commands wait up to 7 s for their first lookup before their own deadlines begin.

**Test.** `a_lookup_outlasts_its_caller_and_its_addresses_serve_while_the_next_hangs`.
