/*
 * An honest borrower, and a notary that also controls the link to the server.
 *
 * The notary wants the login, which is in the request, or the page. `OFF` names the guard to leave out.
 */

#define CERTIFICATE 1    /* the borrower checks the server's chain and signature */
#define CHECK_NOTARY 2   /* the borrower checks the notary before the request leaves */
#define ONE_WAY_RELEASE 3 /* the borrower's proof after the release opens none of its shares */
#define GUESS_BUDGET 4   /* a login gets three sessions that fail once a guess was possible */
#define CHARGE_EARLY 5   /* a handshake that fails ahead of the login is counted against that login */
#define CHECK_BEFORE_PAUSE 6 /* only a session whose notary has passed may lapse at no cost */
#define ONE_QUESTION 7   /* a set-up serves one connection once the borrower has asked the conversion's question */
#define CHARGE_QUESTION 8 /* from that question on a failure counts, even in the check of the notary's trees */
#define CHECKED_VALUES 9 /* the borrower's proof takes its values from shares whose MACs it checked */
#define guard(name, condition) (OFF == name || (condition))

#define SESSIONS 5
#define BUDGET 3

bool has_login, has_page;
/* Wrong guesses about the keys, each of which also tells the notary something, and ends a session. */
byte guesses;

init {
    byte session, failed;
    bool own_server, cheated, has_keys, has_records, early;
    for (session : 1 .. SESSIONS) {
        if
        :: guard(GUESS_BUDGET, failed < BUDGET) ->
           /* It may put a point of its own in the server's place, and may cheat in the box to get the keys. */
           if :: own_server = true :: own_server = false fi;
           if :: cheated = true :: cheated = false fi;
           /* It sees the records only if it is on the link at that moment. */
           if :: has_records = true :: has_records = false fi;
           /* The handshake may be done ahead of the login. */
           if :: early = true :: early = false fi;
           /* Two questions give the borrower's point, with no false constraint. */
           has_keys = own_server || cheated || OFF == ONE_QUESTION;
           if
           :: !guard(CERTIFICATE, !own_server) /* The borrower stops before the box has any input. */
           :: else ->
              if
              :: !guard(CHECK_NOTARY, !cheated) -> failed++
              :: guard(CHECK_NOTARY, !cheated) ->
                 /* It makes a wrong guess look like a crash, or stalls until the session lapses. */
                 guesses++;
                 if
                 :: OFF == CHARGE_EARLY && early
                 :: OFF == CHARGE_QUESTION
                 :: OFF == CHECK_BEFORE_PAUSE && early
                 :: failed++
                 fi
              :: guard(CHECK_NOTARY, !cheated) && early /* It passes, and the session lapses with no request. */
              :: guard(CHECK_NOTARY, !cheated) ->
                 /* The request's ciphertext goes to the notary, for its tag. */
                 has_login = has_login || has_keys;
                 has_keys = has_keys || OFF == ONE_WAY_RELEASE || OFF == CHECKED_VALUES;
                 has_page = has_page || (has_keys && has_records);
#ifdef WITNESS
                 assert(false);
#endif
              fi
           fi
        :: else
        fi;
        assert(!has_login && !has_page && guesses <= BUDGET)
    }
}
