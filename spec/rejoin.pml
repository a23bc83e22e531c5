/*
 * The height fence of internal/validator/rejoin and the lost mark of internal/storage/signinglog. With WIPES, three
 * honest validators lose their disks, and the Byzantine one precommits everything and answers with height 0.
 * With ROLLBACKS, all four are honest and validator 0 returns to any earlier disk without noticing. Each BUG_
 * macro enables a known bug, and each LIMIT_ macro a case outside the guarantee; both must give a counterexample.
 *
 * Property: log_is_complete, the fence covers every height at which the log may lack a vote, and a lost log
 * signs only above it. round_fence.pml covers the votes of other logs at and below their fence.
 */

#ifndef DEPTH /* W, Genesis.PipelineDepth. */
#define DEPTH 2
#endif
#ifndef HEIGHTS /* The highest height that gets a precommit. */
#define HEIGHTS 4
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#if WIPES > 0 || defined(LIMIT_BYZANTINE_AND_ROLLBACK)
#define HONEST 3
#define BYZANTINE_SET 8
#else
#define HONEST 4
#define BYZANTINE_SET 0
#endif

/* A set of validators is a bit mask. From height EPOCH_START, validator 2 holds more than two thirds of stake. */
#ifndef EPOCH_START
#define EPOCH_START 255
#endif
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_QUORUM(set, height) ((height) >= EPOCH_START -> ((set) & 4) != 0 : COUNT(set) >= 3)

/* How far above its last synced certificate a validator precommits. */
#if defined(VERSION_1)
#define PRECOMMIT_DISTANCE 1
#elif defined(BUG_CERTIFICATE_NOT_SYNCED)
#define PRECOMMIT_DISTANCE (DEPTH + 1)
#else
#define PRECOMMIT_DISTANCE DEPTH
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/*
 * The highest height that the responder may have precommitted. An answer of version 1 holds only its tip. With
 * UNSYNCED_TIPS, that is any certified height from its last synced one.
 */
#ifdef UNSYNCED_TIPS
#define HIGHEST_TIP(v) certified
#else
#define HIGHEST_TIP(v) validators[v].committed
#endif
#if defined(VERSION_1) || defined(BUG_FENCE_OF_VERSION_1)
#define ANSWER(v) (tip + 1)
#elif defined(VERSION_1_ANSWERS)
#define ANSWER(v) (tip + DEPTH)
#elif defined(BUG_ANSWER_NAMES_SYNCED_HEIGHT) /* Its passed rounds still count from the tip. */
#define ANSWER(v) (validators[v].committed + MAX(tip, MIN(validators[v].precommitted, tip + DEPTH)) - tip)
#else
#define ANSWER(v) MAX(tip, MIN(validators[v].precommitted, tip + DEPTH))
#endif
#define NO_ANSWER 255

typedef Validator {
	byte committed;       /* The last synced certificate. */
	byte precommitted;    /* The highest precommit in the log. */
	byte sent;            /* The highest precommit that peers may have received. */
	byte highestUnlogged; /* History variable: the highest height with a vote that the log may lack. */
	byte fence;
	byte answers[HONEST]; /* By responder, for the current nonce. */
	bit isLost;
	bit isRejoining       /* It has no fence yet. */
}

Validator validators[HONEST];
byte certified; /* The highest height that has a certificate, as do all below it. */
byte wipes, rollbacks;
hidden byte log_is_complete, i, set;

#define self validators[index]
#define HAS_SENT(v) ((validators[v].sent > certified) << (v))
#define PRECOMMITTERS (BYZANTINE_SET | HAS_SENT(0) | HAS_SENT(1) | HAS_SENT(2) | HAS_SENT(HONEST - 1))

#ifdef BUG_LOST_VALIDATOR_ANSWERS
#define CAN_ANSWER(responder) true
#else
#define CAN_ANSWER(responder) !validators[responder].isLost
#endif
#ifdef BUG_LOST_VALIDATOR_COUNTS_SELF
#define OWN_SET (1 << index)
#else
#define OWN_SET (self.isLost -> 0 : 1 << index)
#endif
#ifdef BUG_LOST_VALIDATOR_RESUMES
#define CAN_PRECOMMIT(height) true
#else
#define CAN_PRECOMMIT(height) (!self.isLost || !self.isRejoining && (height) > self.fence)
#endif

inline choose(variable, lowest, highest) {
	variable = lowest;
	do
	:: variable < highest -> variable++
	:: break
	od
}

inline reset_answers(value) {
	for (i : 0 .. HONEST - 1) {
		self.answers[i] = value
	}
}

/* A proposal or prevote follows a decision at most DEPTH heights below. A stored fence may come from a backup. */
inline start_with_old_disk() {
	self.highestUnlogged = certified + DEPTH;
	self.fence = 0;
	self.isRejoining = true;
	reset_answers(NO_ANSWER)
}

inline precommit(height) {
	log_is_complete = !self.isLost || height > self.highestUnlogged;
	assert(log_is_complete);
	self.precommitted = height;
	self.sent = MAX(self.sent, height);
	do
	:: IS_QUORUM(PRECOMMITTERS, certified + 1) -> certified++
	:: else -> break
	od
}

/* If a quorum of the epoch of height had not precommitted there, that height had no certificate at the start. */
inline find_fence(height) {
	set = BYZANTINE_SET | OWN_SET;
	for (i : 0 .. HONEST - 1) {
		set = set | (self.answers[i] < height) << i
	}
	if
#ifdef BUG_QUORUM_OF_EARLIER_EPOCH
	:: IS_QUORUM(set, height - 1) ->
#else
	:: IS_QUORUM(set, height) ->
#endif
#ifdef BUG_FENCE_ONE_LOWER
		self.fence = height + DEPTH - 2;
#else
		self.fence = height + DEPTH - 1;
#endif
		log_is_complete = self.fence >= self.highestUnlogged;
		assert(log_is_complete);
		self.isRejoining = false;
		reset_answers(0)
	:: else
	fi
}

inline apply_rule() {
	if
	:: self.committed < certified -> self.committed++
	:: other = MAX(self.precommitted, certified) + 1; /* The parent is decided, or precommitted in this epoch. */
		if
		:: other <= MIN(HEIGHTS, self.committed + PRECOMMIT_DISTANCE) && CAN_PRECOMMIT(other) &&
		   (other != EPOCH_START || other == certified + 1) -> precommit(other)
		:: else
		fi
	:: self.isRejoining ->
		choose(other, 0, HONEST - 1);
		if
		:: other != index && self.answers[other] == NO_ANSWER && CAN_ANSWER(other) ->
			choose(tip, validators[other].committed, HIGHEST_TIP(other));
			self.answers[other] = ANSWER(other);
			tip = 0
		:: else
		fi
	:: self.isRejoining ->
		choose(other, 1, self.committed + DEPTH); /* The heights whose epoch it knows. */
		find_fence(other)
	:: !self.isRejoining && self.fence > 0 && self.committed >= self.fence ->
		self.isLost = false;
		self.fence = 0;
		self.highestUnlogged = 0
	:: wipes < WIPES && index < 2 ->
		wipes++;
		self.committed = 0;
		self.precommitted = 0;
		self.isLost = true;
		start_with_old_disk()
	:: rollbacks < ROLLBACKS && index == 0 ->
		rollbacks++;
		choose(other, 0, self.committed);
		self.committed = other;
		choose(other, 0, self.precommitted);
		self.precommitted = other;
		start_with_old_disk()
	fi
}

active proctype network() {
	byte index, other, tip;
	do
	:: atomic {
		choose(index, 0, HONEST - 1);
		apply_rule();
		index = 0;
		other = 0
	}
	od
}
