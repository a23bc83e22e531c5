/*
 * The round fence of internal/validator/rejoin at one height. Any validator restarts at any time, so a
 * power loss on all of them is included. With ROLLBACKS, all four are honest and validator 0 returns,
 * any number of times, to any earlier signing log. Otherwise the fourth validator is Byzantine: it has
 * signed everything and answers that it has passed no round. Each BUG_ macro enables a known bug, and
 * each LIMIT_ macro a case outside the guarantee; both must give a counterexample.
 *
 * No rule asks whether the previous height is decided, so the model covers every height in flight. Before that
 * decision the code enables fewer rules: those of round 0, and the proposal and prevote of round 1.
 *
 * Properties:
 *   signs_once    no validator signs twice at one round and step
 *   can_progress  if the faulty validator falls silent, or with ROLLBACKS any other one stops, some rule
 *                 is enabled below the last round. A fence is fixed, so the rounds reach it, and
 *                 termination.pml applies from there.
 */

#ifndef ROUNDS
#define ROUNDS 4
#endif
#if defined(ROLLBACKS) && !defined(LIMIT_BYZANTINE_AND_ROLLBACK)
#define HONEST 4
#else
#define HONEST 3
#endif
#define BYZANTINE (4 - HONEST)

#define PREVOTE 1
#define PRECOMMIT 2 /* An abstention is logged and counted at this step too. */
#define POSITION(round, step) (2 * (round) + (step))
#define NO_ANSWERS 255

typedef Validator {
	byte round;
	byte logged;    /* The position of the last record in the signing log. */
	byte sent;      /* The highest position that peers may have received. */
	byte firstRound /* The fence: the validator votes from this round. */
}

Validator validators[HONEST];
byte lastSigned; /* History variable: the position of validator 0's highest vote. */
hidden byte signs_once, can_progress, i, j, stoppedIndex;
hidden Validator swapped;

#define self validators[index]
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SUM(TERM, argument) (TERM(0, argument) + TERM(1, argument) + TERM(2, argument) + (HONEST == 4 && TERM(HONEST - 1, argument)))
#define HAS_SENT(v, position) (validators[v].sent >= (position))
/* A running validator repeats only what its log holds. */
#define REPEATS(v, position) (v != stoppedIndex && validators[v].logged >= (position))

/* An answer holds the number of rounds that the responder has passed, by a precommit or by a later record. */
#ifdef BUG_ANSWER_IGNORES_LATER_PREVOTE
#define PASSED_ROUNDS(v) (validators[v].logged % 2 -> 0 : validators[v].logged / 2)
#else
#define PASSED_ROUNDS(v) (validators[v].logged / 2)
#endif
#define ANSWERS_AT_MOST(v, rounds) (v != index && PASSED_ROUNDS(v) <= (rounds))

#if defined(BUG_THIRD_OF_ANSWERS)
#define REQUIRED_ANSWERS 1
#elif defined(BUG_FENCE_EXCLUDES_SELF)
#define REQUIRED_ANSWERS 3
#else
#define REQUIRED_ANSWERS 2 /* The validator's own stake completes the quorum. */
#endif

inline choose(variable, lowest, highest) {
	variable = lowest;
	do
	:: variable < highest -> variable++
	:: break
	od
}

/* Answers follow the start. Those given at once yield the lowest fence; later ones may yield any higher one. */
inline start() {
	self.round = (self.logged > 0 -> (self.logged - 1) / 2 : 0);
	round = 0;
#ifndef BUG_STALE_ANSWERS
	do
	:: SUM(ANSWERS_AT_MOST, round) + BYZANTINE < REQUIRED_ANSWERS -> round++
	:: else -> break
	od;
#endif
#if defined(BUG_NO_ROUND_FENCE)
	self.firstRound = 0;
#elif defined(BUG_FENCE_ONE_LOWER)
	self.firstRound = round;
#elif defined(BUG_FENCE_EXCLUDES_SELF)
	self.firstRound = NO_ANSWERS; /* Only two others run. */
#else
	choose(self.firstRound, round + 1, ROUNDS);
#endif
#ifdef BUG_ENTER_ROUND_BY_FENCE
	self.round = (self.firstRound < ROUNDS -> MAX(self.round, self.firstRound) : self.round)
#endif
}

inline send(position) {
	self.sent = MAX(self.sent, position)
}

inline sign_vote(step) {
	self.logged = POSITION(self.round, step);
	send(self.logged);
#ifdef ROLLBACKS
	signs_once = index != 0 || self.logged > lastSigned;
	assert(signs_once);
	lastSigned = (index == 0 -> self.logged : lastSigned)
#endif
}

#define CAN_VOTE(step) (self.round >= self.firstRound && self.logged < POSITION(self.round, step))
#define HAS_PREVOTED (self.logged == POSITION(self.round, PREVOTE))
#ifdef BUG_NO_ABSTENTION
#define CAN_ABSTAIN false
#else
#define CAN_ABSTAIN (self.round < self.firstRound && self.firstRound != NO_ANSWERS && self.logged < POSITION(self.round, PRECOMMIT))
#endif

#ifdef BUG_PREVOTE_TIMER_IGNORES_ABSTENTIONS
#define STARTS_PREVOTE_TIMER(v, position) (REPEATS(v, position) && validators[v].firstRound <= self.round)
#else
#define STARTS_PREVOTE_TIMER(v, position) REPEATS(v, position)
#endif

inline check_progress() {
	for (stoppedIndex : BYZANTINE * 2 + 1 .. 3) {
		can_progress = false;
		for (index : 0 .. HONEST - 1) {
			can_progress = can_progress || index != stoppedIndex && (self.round == ROUNDS - 1 || CAN_VOTE(PREVOTE) || CAN_ABSTAIN ||
				CAN_VOTE(PRECOMMIT) && SUM(STARTS_PREVOTE_TIMER, POSITION(self.round, PREVOTE)) >= 3 ||
				SUM(REPEATS, POSITION(self.round, PRECOMMIT)) >= 3 || SUM(REPEATS, POSITION(self.round + 1, PREVOTE)) >= 2)
		}
#ifndef BUG_ABSTENTION_NOT_SYNCED
		assert(can_progress)
#endif
	}
}

inline copy_validator(to, from) {
	to.round = from.round; to.logged = from.logged; to.sent = from.sent; to.firstRound = from.firstRound
}

#define SORT_KEY(v) (((v.round * 16 + v.logged) * 16 + v.sent) * 256 + v.firstRound)

/* Sorts validators 1 and above, which are interchangeable, and clears a fence that has been reached. */
inline reduce_state() {
	for (index : 0 .. HONEST - 1) {
		self.firstRound = (self.firstRound <= self.round -> 0 : self.firstRound)
	}
	for (i : 2 .. HONEST - 1) {
		for (j : 2 .. HONEST - 1) {
			if
			:: SORT_KEY(validators[j - 1]) > SORT_KEY(validators[j]) ->
				copy_validator(swapped, validators[j]);
				copy_validator(validators[j], validators[j - 1]);
				copy_validator(validators[j - 1], swapped)
			:: else
			fi
		}
	}
}

inline apply_rule() {
	if
	:: CAN_VOTE(PREVOTE) -> sign_vote(PREVOTE) /* A proposal is signed under the same condition. */
	:: CAN_VOTE(PRECOMMIT) && HAS_PREVOTED -> sign_vote(PRECOMMIT)
	:: CAN_ABSTAIN ->
#ifndef BUG_ABSTENTION_NOT_SYNCED
		self.logged = POSITION(self.round, PRECOMMIT);
#endif
		send(POSITION(self.round, PRECOMMIT))
	:: self.round + 1 < ROUNDS && SUM(HAS_SENT, POSITION(self.round, PRECOMMIT)) + BYZANTINE >= 3 -> self.round++
	:: self.round + 1 < ROUNDS -> /* More than one third of stake is in a later round. */
		choose(round, self.round + 1, ROUNDS - 1);
		self.round = (SUM(HAS_SENT, POSITION(round, PREVOTE)) + BYZANTINE >= 2 -> round : self.round)
	:: start()
#ifdef ROLLBACKS
	:: index == 0 ->
		choose(round, 0, self.sent);
		self.logged = round;
		start()
#endif
	fi
}

active proctype network() {
	byte index, round;
	do
	:: atomic {
		choose(index, 0, HONEST - 1);
		apply_rule();
		d_step {
			check_progress();
			reduce_state();
			index = 0; round = 0
		}
	}
	od
}
