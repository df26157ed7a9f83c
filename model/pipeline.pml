/*
 * One session that forgery.pml has made genuine, in which two pages are asked for at once: a name, then a balance.
 * Or the name alone, with the marker behind it.
 *
 * The bank answers in order, and may stop after any answer. The borrower writes memos that the pages repeat, may put
 * a request of her own into a hole, and commits to as much of the stream as she likes. A response is a head and the
 * units that it declares. `OFF` names the guard to leave out.
 */

#define FRAMING 1      /* a response starts where the one before it ends, and is never searched for */
#define EXACT_RECORD 2 /* the record is the template's requests and the marker, and no hole can hold a request */
#define OWN_END 3      /* a page that another follows shows its own end, which no memo can spell */
#define ALL_ANSWERED 4 /* every request has a whole answer, the marker too */
#define WINDOW 5       /* the session lasts a minute at most */
#define guard(name, condition) (OFF == name || (condition))

mtype = { head, text, end_tag, name, balance, marker, friend, memo };
typedef Unit { mtype kind; mtype answers; byte declares };
Unit stream[12];
byte written;

inline choose(value) { if :: value = 0 :: value = 1 fi }
inline put(k, o, d) { stream[written].kind = k; stream[written].answers = o; stream[written].declares = d; written++ }
#define past(at) (at + 1 + stream[at].declares)

init {
    bool has_marker, smuggles, spells, miscounts, is_short, stalls;
    byte committed, second;
    /* The borrower. */
    choose(has_marker); choose(smuggles); choose(spells); choose(stalls);
    /* The bank's faults: a length that a memo can make too small, or a page that stops early before the marker. */
    choose(miscounts);
    if :: is_short = has_marker && !miscounts :: is_short = false fi;

    put(head, name, (miscounts -> 1 : 4));
    put(text, name, 0);
    if
    :: spells -> put(head, memo, 1); put(text, memo, 0)
    :: else -> put(text, name, 0); put(text, name, 0)
    fi;
    if :: is_short :: else -> put(end_tag, name, 0) fi;
    if :: smuggles -> put(head, friend, 1); put(text, friend, 0) :: else fi;
    if :: has_marker -> put(head, marker, 0) :: else -> put(head, balance, 1); put(text, balance, 0) fi;
    select(committed : 1 .. 9);

    /* The lender. */
    if :: second = past(0) :: OFF == FRAMING -> select(second : 1 .. 8) fi;
    bool is_answered = stream[second].kind == head && past(second) == committed;
    if
    :: (committed <= written && past(0) <= written && guard(EXACT_RECORD, !smuggles) && guard(WINDOW, !stalls)
        && (is_answered || (OFF == ALL_ANSWERED && has_marker && past(0) == committed))
        && (has_marker || guard(OWN_END, stream[past(0) - 1].kind == end_tag))) ->
#ifdef WITNESS
       assert(false);
#endif
       /* The first page holds nothing of a later answer. The second answers its own request, from the same minute. */
       assert(stream[past(0) - 1].answers == name || stream[past(0) - 1].answers == memo);
       assert(has_marker || (stream[second].answers == balance && !stalls))
    :: else
    fi
}
