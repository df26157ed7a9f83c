# The strikes missed their steps

**Found by** `.ci/run`, which failed with "only 1 runs were struck" in `strikes::python::lost_log`, and later in `strikes::python::dead_notary`. Every run had made its proof.

**Cause.** The test follows only the first notary, through a tap. The command and npm take their notaries in order, but the Python package has no such option: it dials both at once and takes the first to answer. The tap cost the first notary that race. In the failing run it had no message at all, even with no fault, so only the step at the bank was struck. The product was right, and the test had depended on a race since it was written.

A second fault came to light in tracing that. The borrower's proof has 60 bytes on the wire, and the test took anything under 70 for a heartbeat's answer. So a native borrower's last step, between the share and the attestation, was never struck.

**Fix.** The second notary has a tap too, which is silent until the first has been asked or the fault is due. The proof is known by the share that comes before it. No limit, fault or seed changed, and a model that didn't write this found it at least as strict. It noted that the test still asks only for two struck runs of seven, so it wouldn't notice if one step went unreached again.

| The 13 tests of the command and Python | Runs struck, of 91 |
|---|--:|
| With the second tap | 72 |
| And the proof's step, three times on a loaded machine | 86, 86, 87 |

The rest are steps just before the request, whose number varies with how messages fall into turns.

**Wrong guesses.** We blamed the client's longer [wait for the bank's mode](../far-banks.md), but that begins only once a notary is chosen. We also tried repeating unreached steps (17a08591), which a model that reviewed it found looser.
