# An older `--crl` file forgot a revocation

`verify --serve` replaced its revocation lists at each reload. A stale mirror, or a deployment that was rolled back, made a revoked bank certificate valid again until the old list expired. So did swapping a root's list for another issuer's, for a revoked intermediate.

The service now keeps each list until it reads one that is no older, of the same issuer and distribution point. Dates decide, and then the lists' numbers. A newer list can still lift a hold. All templates share the lists, so none can miss an edition that another has seen.

Answering 503 for an older file would have turned a stale mirror into an outage. Keeping every edition would have grown without bound, and each list costs a validation of the chain.

A list's signature is checked only against a proof's chain. So a damaged list with a later date refuses that issuer's proofs until a newer one comes, or the service restarts.

Test: `a_revoked_certificate_stays_revoked_when_an_older_list_or_another_issuers_is_put_back`.
