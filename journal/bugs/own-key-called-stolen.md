# After a network cut, a notary called its own key stolen

**Found by** a model that tested the notary.

**How it showed.** A registration timed out during a cut, and TCP delivered it afterwards. `status` then advised revoking the notary as
compromised, which voids honest proofs, and the key was never retired.

**Cause.** A registration with no answer was given up, though it could still land. An allowance for such keys was reset at the next count.
Failed tries also raised that allowance, which could hide a thief's keys.

**Fix.** The same registration is sent until it has a receipt, so no outcome stays unknown, and the allowance is gone.

**Test.** `a_registration_without_an_answer_is_sent_again_and_never_taken_for_a_thiefs`.

## If the notary was killed during the cut

**How it showed.** In a network namespace, a notary's packets were dropped just before a rotation, and it was killed and started again.
Its old socket stayed in `FIN-WAIT-1` with 791 bytes unsent. The kernel delivered them once the cut had ended, and `status` called the key stolen.

**Fix.** Connections to replicas have a linger time of zero, so the kernel drops what is unsent when the process closes them or dies.

**Cost.** A replica sees such a connection end with a reset.

**Test.** `what_a_caller_left_unsent_never_arrives` in `crates/log/src/rpc.rs`.

## Through a proxy

A proxy, or a frozen replica that passes requests on, may hold the registration and deliver it later. The log then sees what it sees of a
thief: another process with the same identity. Overlooking a key that signs nothing would weaken the alarm.

**Fix.** A registration names how many keys its notary has registered, and the leader refuses it if the log has more. A late one then finds its
successor's key there. A live notary that is refused asks for the count and tries again, and still raises the alarm for keys that aren't its own.

**Cost.** Two more requests when an enrolled notary starts.

**Test.** `a_registration_that_a_proxy_delivers_after_a_restart_is_refused` in `crates/cli/tests/notary/keys.rs`.
