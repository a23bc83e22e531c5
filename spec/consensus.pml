/*
 * The voting rules of internal/validator/consensus, with heights in flight and crash recovery, under
 * arbitrary delay. Precommits follow height order here; chained.pml covers chained ones. README.md lists
 * the abstractions. Line numbers refer to Algorithm 1 of arXiv 1807.04938. Each BUG_ macro enables a
 * known bug that must give a counterexample.
 *
 * Properties:
 *   agreement          at most one block per height has a commit certificate
 *   parent_is_certified a certificate proves its block alone: the block's parent has one too
 *   signs_once         no validator signs twice at one height, round and step
 *   can_progress       if the Byzantine validator falls silent, some honest rule is enabled
 */

#ifndef HEIGHTS
#define HEIGHTS 1
#endif
#ifndef DEPTH /* Genesis.PipelineDepth. */
#define DEPTH HEIGHTS
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef HONEST /* There is one Byzantine validator besides these; all stakes are equal. */
#define HONEST 3
#endif

/* The Byzantine validator signs everything, so a quorum exists once this many honest votes do. */
#ifdef BUG_QUORUM_OF_TWO_THIRDS
#define QUORUM ((2 * (HONEST + 1) + 2) / 3 - 1)
#else
#define QUORUM (2 * (HONEST + 1) / 3)
#endif

/* Blocks form a binary tree: genesis is 1, and the children of b are 2b and 2b + 1. */
#define NIL 0
#define GENESIS 1
#if HEIGHTS == 1 /* An array size cannot use a shift. */
#define BLOCKS 4
#elif HEIGHTS == 2
#define BLOCKS 8
#else
#define BLOCKS 16
#endif

#define PROPOSE 0
#define PREVOTE 1
#define PRECOMMIT 2
#define POSITION(round, step) (3 * (round) + (step))

typedef Validator {
	byte tip = GENESIS; /* The last decided block. The height after it is active. */
	byte height;        /* The number of decided blocks. */
	byte position;      /* The round and step at the active height. A restart loses it. */
	byte logged;        /* The position of the last vote in the signing log. */
	byte lockedBlock;
	byte lockedRound;
	byte early;         /* Bit d: prevoted in round 0, d heights above the active one. */
	bit isJustified     /* Holds the precommits that ended its previous round. */
}

Validator validators[HONEST];
/* Honest votes sent, by round and block, counted up to QUORUM. Any of them may arrive at any time. */
byte prevotes[ROUNDS * BLOCKS];
byte precommits[ROUNDS * BLOCKS];
bit isCertified[BLOCKS];
#ifdef BUG_TIMERS_IGNORE_LATER_ROUNDS
byte voteCounts[3 * ROUNDS]; /* By position; this variant needs HEIGHTS = 1. */
#endif

hidden byte i, j, count;
hidden byte agreement, parent_is_certified, signs_once, can_progress;
hidden Validator swapped;

#define self validators[index]
#define ROUND (self.position / 3)
#define STEP (self.position % 3)
#define HAS_PREVOTE_QUORUM(round, block) (prevotes[(round) * BLOCKS + (block)] >= QUORUM)
/* Validator v has voted at or after position p of height h. */
#define HAS_VOTED(v, h, p) (v < HONEST && (validators[v % HONEST].height > (h) || \
	validators[v % HONEST].height == (h) && validators[v % HONEST].logged >= (p)))
#define COUNT_REACHED(p) (HAS_VOTED(0, self.height, p) + HAS_VOTED(1, self.height, p) + HAS_VOTED(2, self.height, p))

/* The locking rule for a proposal of block whose valid round is validRound, or ROUND for a new block. */
#if defined(BUG_IGNORE_LOCK)
#define IS_ACCEPTABLE(block, validRound) true
#elif defined(BUG_NO_VALID_ROUND_CHECK)
#define IS_ACCEPTABLE(block, validRound) (self.lockedBlock == NIL || self.lockedBlock == (block) || HAS_PREVOTE_QUORUM(validRound, block))
#else
#define IS_ACCEPTABLE(block, validRound) (self.lockedBlock == NIL || self.lockedBlock == (block) || \
	self.lockedRound <= (validRound) && HAS_PREVOTE_QUORUM(validRound, block))
#endif

#define COUNT_VOTE(counter) counter = counter + (counter < QUORUM)

/* The record is synced before the vote leaves, so a vote that a crash drops was never seen. */
inline sign_vote(step) {
	self.position = POSITION(ROUND, step);
	signs_once = self.position > self.logged;
	assert(signs_once);
	self.logged = self.position;
#ifdef BUG_TIMERS_IGNORE_LATER_ROUNDS
	voteCounts[self.position]++
#endif
}

inline count_precommit(round, block) {
	COUNT_VOTE(precommits[round * BLOCKS + block]);
	if
	:: precommits[round * BLOCKS + block] >= QUORUM ->
		isCertified[block] = true;
		parent_is_certified = block / 2 == GENESIS || isCertified[block / 2];
		assert(parent_is_certified);
		agreement = !isCertified[block ^ 1]; /* Other parents are excluded by induction. */
		assert(agreement)
	:: else
	fi
}

inline start_round(round, hasPrecommits) {
	self.position = POSITION(round, PROPOSE);
#ifdef BUG_TIMERS_IGNORE_LATER_ROUNDS
	self.isJustified = hasPrecommits
#endif
}

/* EnableSigning: the round, the step and the lock come from the signing log. */
inline restart() {
	self.position = self.logged;
	self.isJustified = false;
#ifdef BUG_SEND_BEFORE_SYNC
	self.position = (self.logged > 0 -> self.logged - 1 : 0);
#endif
#ifdef BUG_FORGET_LOCK
	self.lockedBlock = NIL;
	self.lockedRound = 0;
#endif
}

inline decide(block) {
	self.tip = block;
	self.height++;
	self.early = self.early >> 1;
	self.position = (self.early & 1 -> PREVOTE : PROPOSE);
#ifdef BUG_EARLY_PRECOMMIT
	self.position = (self.early & 16 -> PRECOMMIT : self.position);
#endif
	self.logged = self.position;
	self.early = self.early & ~17;
	self.lockedBlock = NIL;
	self.lockedRound = 0;
	self.isJustified = false
}

/* Sets count to the honest stake that starts the timer of votePosition without Byzantine help. */
inline count_timer_votes(votePosition) {
#ifdef BUG_TIMERS_IGNORE_LATER_ROUNDS
	count = voteCounts[votePosition];
#else
	count = COUNT_REACHED(votePosition);
#endif
#ifdef BUG_TIMER_IGNORES_ORPHAN_PREVOTES
	for (j : (2 << self.height) .. (4 << self.height) - 1) {
		count = count - (votePosition == PREVOTE && j / 2 != self.tip -> prevotes[j] : 0)
	}
#endif
}

/*
 * A validator at a lower height gets the certificate. At one height, retransmission delivers all
 * honest votes, and the precommits that a validator holds from its previous round.
 */
inline check_progress() {
	can_progress = HONEST < 3;
	for (index : 0 .. HONEST - 1) {
		can_progress = can_progress || self.height != validators[0].height || self.height == HEIGHTS || STEP == PROPOSE;
		if
		:: !can_progress ->
			count_timer_votes(POSITION(ROUND, PREVOTE));
			can_progress = STEP == PREVOTE && count > QUORUM;
			count_timer_votes(POSITION(ROUND, PRECOMMIT));
			can_progress = can_progress || count > QUORUM || COUNT_REACHED(POSITION(ROUND + 1, PREVOTE)) > 1;
			for (j : 0 .. HONEST - 1) {
				can_progress = can_progress || validators[j].isJustified && validators[j].position / 3 > ROUND
			}
		:: else
		fi
	}
	assert(can_progress)
}

inline copy_validator(to, from) {
	to.tip = from.tip; to.height = from.height; to.position = from.position; to.logged = from.logged;
	to.lockedBlock = from.lockedBlock; to.lockedRound = from.lockedRound; to.early = from.early;
	to.isJustified = from.isJustified
}

#define SORT_KEY(v) (((((v.tip * 32 + v.position) * 32 + v.logged) * 16 + v.lockedBlock) * 8 + v.lockedRound) * 8 + v.early % 8)

#define CLEAR_IF(counter, condition) counter = ((condition) -> 0 : counter)
#define IS_CLOSED(h, p) (HAS_VOTED(0, h, p) + HAS_VOTED(1, h, p) + HAS_VOTED(2, h, p) == HONEST)

/* Sorts the honest validators, which are interchangeable, and clears votes that can no longer matter. */
inline reduce_state() {
	for (i : 1 .. HONEST - 1) {
		for (j : 1 .. HONEST - 1) {
			if
			:: SORT_KEY(validators[j - 1]) > SORT_KEY(validators[j]) ->
				copy_validator(swapped, validators[j]);
				copy_validator(validators[j], validators[j - 1]);
				copy_validator(validators[j - 1], swapped)
			:: else
			fi
		}
	}
	for (j : 2 .. BLOCKS - 1) {
		count = (j > 3) + (j > 7); /* The height of block j. */
		for (i : 0 .. ROUNDS - 1) {
#ifndef BUG_TIMER_IGNORES_ORPHAN_PREVOTES
			CLEAR_IF(prevotes[i * BLOCKS + j], count < validators[0].height ||
				!HAS_PREVOTE_QUORUM(i, j) && IS_CLOSED(count, POSITION(i, PREVOTE)));
#endif
			CLEAR_IF(precommits[i * BLOCKS + j], isCertified[j] || IS_CLOSED(count, POSITION(i, PRECOMMIT)))
		}
	}
}

/* Sets variable to any value from lowest to highest. */
inline choose(variable, lowest, highest) {
	variable = lowest;
	do
	:: variable < highest -> variable++
	:: break
	od
}

/* The rules at the active height. Every proposer may be Byzantine, so any proposal may arrive. */
inline apply_active_rule() {
	choose(block, 2 * self.tip, 2 * self.tip + 1);
	if
	:: STEP == PROPOSE -> /* Lines 26, 32 and 57, or a proposer known to be down. */
		d_step { sign_vote(PREVOTE) }
	:: STEP == PROPOSE -> /* Lines 24 and 30; with round == ROUND, the round's own quorum. */
		choose(round, 0, ROUND);
		if
		:: IS_ACCEPTABLE(block, round) -> d_step { sign_vote(PREVOTE); COUNT_VOTE(prevotes[ROUND * BLOCKS + block]) }
		:: else
		fi
	:: STEP == PREVOTE -> /* Lines 44 and 61, or a quorum for a block whose parent lost. */
		d_step { sign_vote(PRECOMMIT) }
	:: STEP == PREVOTE && HAS_PREVOTE_QUORUM(ROUND, block) -> /* Line 36. */
		self.lockedBlock = block;
		self.lockedRound = ROUND;
		if
		:: d_step { sign_vote(PRECOMMIT); count_precommit(ROUND, block) }
		:: restart() /* A torn write keeps the lock and drops the precommit. */
		fi
	:: ROUND + 1 < ROUNDS && COUNT_REACHED(POSITION(ROUND, PRECOMMIT)) >= QUORUM -> /* Line 65, or nil precommits. */
		start_round(ROUND + 1, true)
	:: ROUND + 1 < ROUNDS -> /* Line 55, by each validator's highest round. */
		choose(round, ROUND + 1, ROUNDS - 1);
		if
		:: COUNT_REACHED(POSITION(round, PREVOTE)) > 0 -> start_round(round, false)
		:: else
		fi
	:: isCertified[block] -> d_step { decide(block) } /* Line 49, with a certificate from any round. */
	:: restart()
	fi
}

/* An inactive height has one rule: prevote in round 0, for nil or a descendant of the tip. */
inline apply_early_rule() {
	choose(distance, 1, DEPTH - 1);
	choose(block, (self.tip << (distance + 1)), (((self.tip + 1) << (distance + 1)) - 1));
	if
	:: self.height + distance < HEIGHTS && !(self.early & (1 << distance)) ->
		self.early = self.early | (1 << distance);
		if
		:: COUNT_VOTE(prevotes[block])
		:: skip
		fi
#ifdef BUG_EARLY_PRECOMMIT
	:: self.height + distance < HEIGHTS && (self.early >> distance) % 32 == 1 && HAS_PREVOTE_QUORUM(0, block) ->
		self.early = self.early | (16 << distance);
		count_precommit(0, block)
#endif
	:: else
	fi
}

active proctype network() {
	byte index, block, round, distance;
	do
	:: atomic {
		choose(index, 0, HONEST - 1);
		if
		:: self.height < HEIGHTS -> apply_active_rule()
		:: self.height + 1 < HEIGHTS && DEPTH > 1 -> apply_early_rule()
		:: else
		fi;
		d_step {
			check_progress();
			reduce_state();
			index = 0; block = 0; round = 0; distance = 0
		}
	}
	od
}
