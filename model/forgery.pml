/*
 * One session, with a borrower who controls the network and does anything that the terms allow.
 *
 * The two-party computation is an ideal box, and signatures, hashes and encryption are perfect. The applicant is
 * poor, and wants a lender to believe a rich page. `OFF` names the guard to leave out.
 */

/* The guards, each numbered for `-DOFF=`. */
#define RELEASE_AFTER_RECEIPT 1 /* notary: the share leaves only with the log's receipt */
#define CHECK_BORROWER 2        /* notary: signs only if the borrower kept to the computation */
#define QUORUM 3                /* log: a receipt means that a majority has the entry on disk */
#define ONE_COMMITMENT 4        /* log: one digest for a session id */
#define RECEIPT 5               /* lender: the attestation is in the log */
#define RECEIPT_KIND 6          /* lender: a commitment's receipt is no attestation */
#define CERTIFICATE 7           /* lender: the handshake is signed under the bank's name */
#define CLIENT_RANDOM 8         /* lender: the hello's random is a hash of the session id */
#define SERVER_POINT 9          /* lender: the signed point is the statement's */
#define TRANSCRIPT 10           /* lender: the handshake's hash is the statement's */
#define FINGERPRINT 11          /* lender: the proof's key is the attested one */
#define RECEIVED_HASH 12        /* lender: the records are the committed ones */
#define TAGS 13                 /* lender: every record's tag is right */
#define SENT_HASH 14            /* lender: the request is the one that the notary tagged */
#define REQUEST 15              /* lender: the request is the expected one */
#define BINDING 16              /* lender: the session is bound to this loan */
#define SERVER_KEY_PROOF 17     /* notary: in TLS 1.3, attests only the server key that the borrower proves */
#define SAME_HANDSHAKE 18       /* notary: that proof starts from the handshake's hash that gave the client's key */
#define PROVED_IV 19            /* notary: the server's IV comes from that proof too */
#define KEY_DIGEST 20           /* lender: the server's key and IV are those of the attestation's second digest */
#define OUTPUT_BLOCKS 21        /* notary: no tag and no release unless the hashes of the garbled outputs' blocks match */
#define guard(name, condition) (OFF == name || (condition))

/* Sites. The neighbour shares the bank's TLS terminator, and so its point, and serves what the borrower likes. */
#define BANK 0
#define NEIGHBOUR 1
#define OWN_SITE 2
/* Servers' points. The borrower knows the secrets of the last two. */
#define FRESH_POINT 0
#define LEAKED_POINT 1
#define OWN_POINT 2
/* The client's key share. */
#define JOINT 0
#define OWN_SHARE 1
/* Requests: the account's page, or one that the bank answers with the borrower's own words. */
#define EXPECTED 0
#define ECHO 1
#define POOR 0
#define RICH 1
#define NONE 255

/* A key is a term of a share, a point and a handshake. Handshake 0 is from before the session id existed. */
#define HANDSHAKES 3
#define key(share, point, handshake) ((share) * 9 + (point) * 3 + (handshake))
#define OWN_KEY key(OWN_SHARE, OWN_POINT, 0)
#define share_of(k) ((k) / 9)
#define point_of(k) ((k) / 3 % 3)

typedef Handshake { bool made; byte site; byte point; bool random_is_bound; byte share; byte asked = NONE };
typedef Record { byte under; bit page; bool intact; bool is_later };
typedef Statement { Record record; bool for_this_loan; bool is_signed; bool attested; byte pinned; bool shifts };

Handshake handshakes[HANDSHAKES];
#define key_at(h) key(handshakes[h].share, handshakes[h].point, h)
#define page_at(h) (handshakes[h].site == BANK && handshakes[h].asked == EXPECTED -> POOR : RICH)

/* The box: what the borrower put in, and whether it cheated its way to the client's write key. The final proof
 * sees a false constraint, and no false output of a garbled circuit. */
bool computed, cheated, false_output, released;
byte in_point, in_handshake, in_request;
#define session_key key(JOINT, in_point, in_handshake)
#define knows(k) (share_of(k) == OWN_SHARE || point_of(k) != FRESH_POINT || (released && point_of(k) == in_point))
#define can_send(k, request) (knows(k) || (computed && k == session_key && (cheated || request == in_request)))

/* The notary's host may be restored from a snapshot once, so it can be offered two commitments. */
Statement statements[2];
byte offered, logged = NONE;
bool receipted[2], durable;

/* Picks a record that the borrower has seen or can build. Keys of its own making are all alike, so one stands for all. */
inline obtain(it) {
    it.intact = true;
    it.is_later = false;
    if
    :: it.under = OWN_KEY; it.page = RICH
    :: knows(session_key) -> it.under = session_key; if :: it.page = POOR :: it.page = RICH fi
    :: handshakes[1].asked != NONE -> it.under = key_at(1); it.page = page_at(1)
    :: handshakes[2].asked != NONE -> it.under = key_at(2); it.page = page_at(2)
    /* A later record of the bank's page, which holds a memo that spells a response. Another IV makes it the first. */
    :: offered == 0 && handshakes[1].site == BANK && handshakes[1].asked == EXPECTED ->
       it.under = key_at(1); it.page = RICH; it.is_later = true
    /* In TLS 1.3 the neighbour can send a page unasked. */
    :: offered == 0 && handshakes[2].site == NEIGHBOUR -> it.under = key_at(2); it.page = RICH
    fi;
    /* A stream cipher lets anyone change the text, at the price of the tag. */
    if :: skip :: it.page == POOR -> it.page = RICH; it.intact = false fi
}

inline connect(h) {
    handshakes[h].made = true;
    select(pick : BANK .. OWN_SITE);
    handshakes[h].site = pick;
    handshakes[h].point = (pick == OWN_SITE -> OWN_POINT : FRESH_POINT);
    if :: skip :: handshakes[h].random_is_bound = true fi;
    if :: handshakes[h].share = OWN_SHARE :: handshakes[h].share = JOINT fi;
    pick = 0
}

inline ask(h) {
    if
    :: can_send(key_at(h), EXPECTED) -> handshakes[h].asked = EXPECTED
    :: can_send(key_at(h), ECHO) -> handshakes[h].asked = ECHO
    :: else
    fi
}

inline commit() {
    obtain(statements[offered].record);
    statements[offered].pinned = session_key;
    if :: statements[offered].for_this_loan = true :: offered == 0 fi;
    if
    :: guard(ONE_COMMITMENT, logged == NONE) ->
       logged = offered; receipted[offered] = true;
       if :: durable = true :: OFF == QUORUM -> durable = false fi
    :: skip /* The log is out of reach, or refuses. */
    fi;
    if
    :: guard(RELEASE_AFTER_RECEIPT, receipted[offered]) -> released = true
    :: skip /* The notary dies. */
    fi;
    if
    :: released && receipted[offered] ->
       /* The borrower has every key by now, and the logged commitment pins none of the server's. */
       if
       :: skip
       :: OFF == SERVER_KEY_PROOF -> statements[offered].pinned = OWN_KEY
       :: OFF == SAME_HANDSHAKE -> statements[offered].pinned = key(JOINT, in_point, 2)
       fi;
       if :: skip :: OFF == PROVED_IV -> statements[offered].shifts = true fi;
       /* A borrower that cheated can pass that proof too. Only its final proof, which comes second, stops it. */
       if
       :: guard(CHECK_BORROWER, !cheated || false_output) ->
          statements[offered].is_signed = true;
          if :: statements[offered].attested = true :: skip fi
       :: else
       fi
    :: skip
    fi;
    offered++
}

inline verify() {
    select(s : 0 .. offered - 1);
    select(shown : 0 .. HANDSHAKES - 1);
    select(request : EXPECTED .. ECHO);
    if
    :: r.under = statements[s].record.under; r.page = statements[s].record.page; r.intact = statements[s].record.intact;
       r.is_later = statements[s].record.is_later
    :: OFF == RECEIVED_HASH -> obtain(r)
    fi;
    if
    :: ((statements[s].attested || (OFF == RECEIPT && statements[s].is_signed) || (OFF == RECEIPT_KIND && receipted[s]))
       && handshakes[shown].made
       && guard(CERTIFICATE, handshakes[shown].site == BANK)
       && guard(CLIENT_RANDOM, handshakes[shown].random_is_bound)
       && guard(SERVER_POINT, handshakes[shown].point == in_point)
       && guard(TRANSCRIPT, shown == in_handshake)
       /* The zero-knowledge proof shows that the borrower knows the record's key. */
       && knows(r.under)
       && guard(FINGERPRINT, guard(KEY_DIGEST, r.under == statements[s].pinned))
       && guard(TAGS, r.intact && guard(KEY_DIGEST, r.is_later == statements[s].shifts))
       && guard(SENT_HASH, request == in_request)
       && guard(REQUEST, request == EXPECTED)
       && guard(BINDING, statements[s].for_this_loan)) ->
#ifdef WITNESS
       /* This fails if an honest proof can be accepted at all. */
       assert(r.page != POOR);
#endif
       /* The page is true, it is for this loan, and the log shows it. */
       assert(r.page == POOR);
       assert(statements[s].for_this_loan);
       /* A commitment's receipt also passes an honest session, so there only a false page counts. */
       assert(statements[s].attested || OFF == RECEIPT_KIND);
#if OFF == 0
       /* It was the bank's answer in this very session, which has no other attestation. */
       assert(shown != 0 && handshakes[shown].asked == EXPECTED && key_at(shown) == session_key);
       assert(!statements[1 - s].is_signed)
#endif
    :: else
    fi
}

/* The lender's choices are no part of the state. */
inline forget() {
    s = 0; shown = 0; request = 0; r.under = 0; r.page = 0; r.intact = 0; r.is_later = 0
}

init {
    byte pick, s, shown, request;
    Record r;
    handshakes[0].made = true;
    handshakes[0].point = LEAKED_POINT;
    handshakes[0].share = OWN_SHARE;
    do
    :: atomic { !handshakes[1].made -> connect(1) }
    :: atomic { handshakes[1].made && !handshakes[2].made -> connect(2) }
    :: atomic { handshakes[1].made && handshakes[1].asked == NONE -> ask(1) }
    :: atomic { handshakes[2].made && handshakes[2].asked == NONE -> ask(2) }
    :: atomic {
           !computed ->
           select(in_point : FRESH_POINT .. OWN_POINT);
           select(in_handshake : 0 .. HANDSHAKES - 1);
           select(in_request : EXPECTED .. ECHO);
           if :: skip :: cheated = true :: cheated = true; false_output = true fi;
           computed = true
       }
    :: atomic { computed && guard(OUTPUT_BLOCKS, !false_output) && offered < 2 -> commit() }
    :: logged != NONE && !durable -> logged = NONE /* A leader dies with the only copy. */
    :: atomic { offered > 0 -> verify(); forget() }
    od
}
