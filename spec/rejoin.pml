/*
 * The fence of internal/validator/rejoin and the lost mark of internal/storage/signer. Three honest validators
 * restart with intact, empty or restored disks. The Byzantine one precommits everything and answers
 * with height 0. Each BUG_ macro enables a known bug, and each LIMIT_ macro a case outside the
 * guarantee; both must give a counterexample.
 *
 * Property: log_is_complete, no validator signs at a height where its log may lack a vote.
 */

#ifndef DEPTH /* W, Genesis.PipelineDepth. */
#define DEPTH 2
#endif
#ifndef HEIGHTS /* The highest height that gets a certificate. */
#define HEIGHTS 4
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef RESTORES
#define RESTORES 0
#endif
#ifndef RESTARTS /* With an intact disk. */
#define RESTARTS 1
#endif

#ifdef BUG_FENCE_ONE_LOWER
#define FENCE(height) ((height) + DEPTH)
#else
#define FENCE(height) ((height) + DEPTH + 1)
#endif

#define NO_ANSWER 255

typedef Validator {
	byte committed;       /* The last synced commit. */
	byte highestUnlogged; /* History variable: the highest height with a vote that the log lacks. */
	byte fence;
	byte answers[3];      /* By responder, for the current boot nonce. */
	bit isLost;
	bit isRejoining;      /* Collects answers. It signs meanwhile only above a fence. */
	bit hasFence
}

Validator validators[3];
byte certified;    /* The highest height with a commit certificate. */
byte precommitter; /* 1 + the honest validator that has precommitted the next height, or 0. */
byte wipes, restores, restarts;
hidden byte log_is_complete, i;

#define self validators[index]
#define FIRST_ANSWER self.answers[(index + 1) % 3]
#define SECOND_ANSWER self.answers[(index + 2) % 3]
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* With the Byzantine answer, two honest ones are more than two thirds of stake among the others. */
#ifdef BUG_FENCE_COUNTS_SELF
#define QUORUM_HEIGHT MIN(FIRST_ANSWER, SECOND_ANSWER)
#else
#define QUORUM_HEIGHT MAX(FIRST_ANSWER, SECOND_ANSWER)
#endif

/* A proposal or prevote follows a decision, synced or not, at most DEPTH heights below. */
#define HIGHEST_SIGNABLE (certified + DEPTH)
#define CAN_SIGN(height) (self.hasFence -> (height) > self.fence : !self.isRejoining)

inline sign(height) {
	log_is_complete = height > self.highestUnlogged;
	assert(log_is_complete)
}

inline reset_answers(value) {
	for (i : 0 .. 2) {
		self.answers[i] = value
	}
}

inline start() {
#ifndef BUG_NO_FENCE
	self.isRejoining = true;
	reset_answers(NO_ANSWER);
#endif
	self.hasFence = false;
	self.fence = 0 /* A stored fence may come from a backup, so it is not relied on. */
}

inline finish_rejoin() {
	self.isRejoining = false;
	self.isLost = false;
	self.hasFence = false;
	self.fence = 0;
	reset_answers(0)
}

/* An answer holds the responder's height and the votes of this key that it has above that height. */
inline receive_answer(responder) {
	self.answers[responder] = validators[responder].committed;
#ifndef LIMIT_NO_RESPONDER_HOLDS_THE_VOTE
	self.isLost = self.isLost || self.highestUnlogged > MAX(self.committed, validators[responder].committed)
#endif
}

#ifdef BUG_LOST_VALIDATOR_ANSWERS
#define CAN_ANSWER(responder) true
#else
#define CAN_ANSWER(responder) !validators[responder].isLost
#endif

#ifdef BUG_LOST_VALIDATOR_RESUMES
#define CAN_RESUME true
#else
#define CAN_RESUME !self.isLost
#endif

inline apply_rule() {
	if
	:: self.committed < certified -> self.committed++
	:: self.committed == certified && certified < HEIGHTS && precommitter != index + 1 && CAN_SIGN(certified + 1) ->
		sign(certified + 1); /* A precommit follows the sync of the previous commit. */
		certified = certified + (precommitter != 0);
		precommitter = (precommitter == 0 -> index + 1 : 0)
	:: other = MAX(self.committed, self.fence) + 1; /* The lowest height is the one at risk. */
		if
		:: other <= HIGHEST_SIGNABLE && CAN_SIGN(other) -> sign(other)
		:: else
		fi
	:: self.isRejoining ->
		if
		:: other = (index + 1) % 3
		:: other = (index + 2) % 3
		fi;
		if
		:: self.answers[other] == NO_ANSWER && CAN_ANSWER(other) -> receive_answer(other)
		:: else
		fi
	:: self.isRejoining && !self.hasFence && QUORUM_HEIGHT <= self.committed -> /* FindFence. */
		self.fence = FENCE(QUORUM_HEIGHT);
		self.hasFence = true
	:: self.hasFence && self.committed >= self.fence -> finish_rejoin()
	:: self.isRejoining && CAN_RESUME && MIN(FIRST_ANSWER, SECOND_ANSWER) <= self.committed ->
		finish_rejoin() /* CanResume, at any time: a stall cannot be told from delay. */
	:: restarts < RESTARTS -> restarts++; start()
	:: wipes < WIPES ->
		wipes++;
		self.committed = 0;
		self.highestUnlogged = HIGHEST_SIGNABLE;
		self.isLost = true;
		start()
	:: restores < RESTORES -> /* The backup is of any age and looks intact. */
		restores++;
		do
		:: self.committed > 0 -> self.committed--
		:: break
		od;
		self.highestUnlogged = HIGHEST_SIGNABLE;
		do
		:: self.highestUnlogged > self.committed -> self.highestUnlogged--
		:: break
		od;
		self.isLost = false;
		start()
	fi
}

active proctype network() {
	byte index, other;
	do
	:: atomic {
		select(index : 0 .. 2);
		apply_rule();
		self.highestUnlogged = (self.highestUnlogged > self.committed -> self.highestUnlogged : 0);
		index = 0;
		other = 0
	}
	od
}
