# A borrower with old files accepted a revoked notary

**Found by** a model that read how a borrower learns of a revocation.

**How it showed.** A thief with a revoked key, at a listed address, got tickets, sessions and guesses from any borrower whose `client.toml`, extension and ask were older than the revocation.

**Cause.** Certificates never expire, and only those files told of a revocation.

**Fix.** A notary [shows a dated receipt of the log](../../docs/spec/notary.md#showing-that-it-stands), which a revoked key can't renew. [The design](../revoked-notaries.md) has the other options.

**Cost.** No round trip. Each greeting has a receipt more, and the borrower checks a quorum's signatures. A notary's start waits for one more append. After an outage of the log, a notary whose entry is over 7 hours old needs one append before it admits anybody. It first [cost honest borrowers more](a-missing-word-was-a-failed-dial.md).

**Tests.** `crates/cli/tests/prove/standing.rs`, and `a_notary_renews_the_logs_word_once_log_time_has_moved_on`.
