/*
 * What one party can work out from all that TLS 1.3's split key schedule opens to it.
 *
 * Each secret has an inner and an outer state. The inner one gives the inner hash of any message, and the outer one
 * turns an inner hash into the next secret. Nothing runs backwards. A chained schedule opens the same.
 * `OFF` names the guard to leave out.
 */

#define SPLIT_STATES 1    /* the handshake secret's states go to different parties */
#define HIDE_DERIVED 2    /* the notary doesn't open the inner hash of "derived" */
#define BORROWER_FINISHES 3 /* the notary gets neither handshake traffic secret */
#define HIDE_KEY_HASH 4   /* the borrower doesn't open the inner hash of "key" */
#define CLIENT_LABEL 5    /* the borrower proves the inner hash of "c ap traffic" */
#define SERVER_LABEL 6    /* and that of "s ap traffic" */
#define IV_LABEL 7        /* and that of "iv", which the notary finishes for it */
#define MASTER_WAITS 8    /* the master secret's outer state opens only with the release */
#define ONLY_FINGERPRINT 9 /* the borrower's last proof opens the server key's fingerprint, and no state */
#define TOLD_IV 10        /* the borrower waits to be told the IV, and never gets the outer state that gives it */
#define guard(name, condition) (OFF == name || (condition))

#define HS 0
#define CHTS 1
#define SHTS 2
#define DHS 3
#define MS 4
#define CATS 5
#define SATS 6
#define CLIENT_KEY 7
#define CLIENT_IV 8
#define SERVER_KEY 9
#define SERVER_IV 10
#define SECRETS 11

byte parent[SECRETS] = { HS, HS, HS, HS, DHS, MS, MS, CATS, CATS, SATS, SATS };
/* What the cheater has. `hash[s]` is the inner hash from which secret s comes. */
bool secret[SECRETS], inner[SECRETS], outer[SECRETS], hash[SECRETS];

/* Parents come first, so one pass finds everything. */
inline deduce() {
    for (s : CHTS .. SECRETS - 1) {
        hash[s] = hash[s] || inner[parent[s]];
        secret[s] = secret[s] || (hash[s] && outer[parent[s]]);
        inner[s] = inner[s] || secret[s];
        outer[s] = outer[s] || secret[s]
    }
}

inline borrower() {
    outer[HS] = true;
    inner[HS] = OFF == SPLIT_STATES;
    hash[CHTS] = true;
    hash[SHTS] = true;
    hash[DHS] = OFF == HIDE_DERIVED;
    inner[DHS] = true;
    inner[MS] = true;
    outer[MS] = OFF == MASTER_WAITS;
    /* The secrets that the session takes for the client's and the server's, and what the notary takes for the IV. */
    if :: client = CATS :: OFF == CLIENT_LABEL -> client = SATS fi;
    if :: server = SATS :: OFF == SERVER_LABEL -> server = CATS fi;
    inner[client] = true;
    outer[client] = OFF == TOLD_IV;
    if :: secret[CLIENT_IV] = true :: OFF == IV_LABEL -> secret[CLIENT_KEY] = true fi;
    deduce();
    /* Up to the commitment. It has keystream and a tag under the client's key, so that must not be the server's. */
    assert(!secret[CLIENT_KEY] && !secret[SERVER_KEY] && client != server);
    outer[MS] = true;
    deduce();
#ifdef WITNESS
    assert(!(secret[CHTS] && secret[SHTS] && secret[SERVER_KEY]))
#endif
}

inline notary() {
    inner[HS] = true;
    secret[CHTS] = OFF == BORROWER_FINISHES;
    outer[CATS] = true;
    hash[CLIENT_IV] = true;
    hash[CLIENT_KEY] = OFF == HIDE_KEY_HASH;
    secret[SERVER_IV] = true;
    inner[MS] = OFF == ONLY_FINGERPRINT;
    outer[MS] = OFF == ONLY_FINGERPRINT;
    deduce();
    for (s : HS .. SECRETS - 1) {
        assert(!secret[s] || s == CLIENT_IV || s == SERVER_IV)
    }
}

init {
    byte s, client, server;
    if
    :: borrower()
    :: notary()
    fi
}
