/*
 * The challenges that travel beside other work. The honest party takes its steps in order, and the cheater sends
 * each part of its own at any time, true or false. Errors that are chosen after their challenge cancel, and pass.
 * `OFF` names the guard to leave out.
 */

#define ALL_TREES 1      /* notary: its challenge waits for the borrower's last trees, though its response doesn't */
#define RESPONSE_FIRST 2 /* notary: no MAC is used until the borrower's response has passed */
#define POWERS_FIRST 3   /* borrower: the first circuit's seed waits for the commitment to the powers */
#define NEXT_ROUND 4     /* borrower: a round's seed is a hash that covers the next round's announcement */
#define DIFFERENCES_WAIT 5 /* borrower: its question may precede the notary's response, and nothing else may */
#define guard(name, condition) (OFF == name || (condition))

#define ROUNDS 3
/* The cheater's parts. The flight after the last round commits the outputs. */
#define FIRST_TREES 0
#define LAST_TREES 1
#define POWERS 2
#define CIRCUIT 3
#define FLIGHT 4
#define PARTS (FLIGHT + ROUNDS + 1)

bool sent[PARTS], is_false[PARTS], challenged[PARTS], doomed;

proctype cheater(byte part) {
    atomic {
        if :: skip :: is_false[part] = true fi;
        doomed = doomed || (is_false[part] && !challenged[part]);
        sent[part] = true
    }
}

inline notary() {
    /* It has responded to the borrower's challenge, and answered the key exchange. Neither takes a MAC. */
    sent[FIRST_TREES] && guard(ALL_TREES, sent[LAST_TREES]);
    atomic { challenged[FIRST_TREES] = true; challenged[LAST_TREES] = true };
    sent[LAST_TREES] && guard(RESPONSE_FIRST, !doomed)
}

inline question() {
    sent[FIRST_TREES] && sent[LAST_TREES];
    /* The question, which takes no MAC, goes with this challenge. */
    atomic { challenged[FIRST_TREES] = true; challenged[LAST_TREES] = true };
    guard(DIFFERENCES_WAIT, !doomed)
}

inline borrower() {
    sent[CIRCUIT] && guard(POWERS_FIRST, sent[POWERS]);
    atomic { challenged[CIRCUIT] = true; challenged[POWERS] = true };
    for (i : FLIGHT .. FLIGHT + ROUNDS - 1) {
        sent[i] && guard(NEXT_ROUND, sent[i + 1]);
        challenged[i + 1] = true
    };
    sent[POWERS] && sent[FLIGHT + ROUNDS] && !doomed
}

init {
    byte i;
    if
    :: atomic { run cheater(FIRST_TREES); run cheater(LAST_TREES) }; notary()
    :: atomic { run cheater(FIRST_TREES); run cheater(LAST_TREES) }; question()
    :: atomic { for (i : POWERS .. PARTS - 1) { run cheater(i) } }; borrower()
    fi;
#ifdef WITNESS
    assert(false);
#endif
    /* A party now uses its MACs, or the borrower sends its request. */
    for (i : 0 .. PARTS - 1) {
        assert(!is_false[i])
    }
}
