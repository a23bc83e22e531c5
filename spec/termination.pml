/*
 * Termination of one height once delay is below the timeouts. Three honest validators start in one
 * round (can_progress in consensus.pml) with arbitrary locks, as after a power loss, and run in
 * lock step. The Byzantine validator proposes in turn, equivocates, and shows its prevote to any
 * subset at the last moment. Each BUG_ macro enables a known bug that must give a counterexample.
 *
 * Property: terminates, a decision within ROUND_LIMIT rounds.
 */

#ifndef ROUND_LIMIT
#define ROUND_LIMIT 10
#endif
#define SHORTCUT_ROUNDS 8 /* The rounds that any quorum of nil precommits ends at once. */

#define BYZANTINE 3
#define NIL 0
#define ORPHAN 3 /* A block whose parent lost. All other blocks are valid. */

/* A prevote quorum. Rounds are numbered from 1, and 0 means none. */
typedef Quorum {
	byte round;
	byte block
}

Quorum locks[3];
Quorum validValues[3];
Quorum delayed; /* The last round's quorum, if it arrives only after the next proposal. */
byte prevotes[3];
byte proposer, round, elapsedRounds;
hidden byte terminates;

#define COUNT_PREVOTES(block) ((prevotes[0] == block) + (prevotes[1] == block) + (prevotes[2] == block))
#define COUNT_LOCKED ((locks[0].round == round) + (locks[1].round == round) + (locks[2].round == round))

/* The valid value is the highest known prevote quorum for a valid block. */
inline learn_quorum(validator, quorumRound, quorumBlock) {
	if
#ifdef BUG_ORPHAN_VALID_VALUE
	:: quorumRound > validValues[validator].round ->
#else
	:: quorumRound > validValues[validator].round && quorumBlock != ORPHAN ->
#endif
		validValues[validator].round = quorumRound;
		validValues[validator].block = quorumBlock
	:: else
	fi
}

inline broadcast_quorum(quorumRound, quorumBlock) {
#ifndef BUG_QUORUM_NOT_FORWARDED
	learn_quorum(0, quorumRound, quorumBlock);
	learn_quorum(1, quorumRound, quorumBlock);
	learn_quorum(2, quorumRound, quorumBlock);
#endif
	skip
}

/* Up to three earlier rounds each had a quorum, which any subset locked on or merely saw. */
inline choose_history() {
	do
	:: round < 3 ->
		round++;
		select(block : 1 .. 3);
		for (index : 0 .. 2) {
			if
#ifdef BUG_ORPHAN_LOCK_KEPT /* The lock of a chained precommit, in memory or from the log, outlasts its parent's loss. */
			:: block == ORPHAN && round == 1 -> locks[index].round = round; locks[index].block = block
#endif
			:: block != ORPHAN ->
				locks[index].round = round;
				locks[index].block = block;
#ifndef BUG_LOCK_WITHOUT_QUORUM
				learn_quorum(index, round, block)
#endif
			:: block != ORPHAN || round == 1 -> learn_quorum(index, round, block)
			:: skip
			fi
		}
	:: break
	od
}

#define IS_ACCEPTABLE(validator) (block != ORPHAN && (locks[validator].round <= validRound || locks[validator].block == block))

/* Lines 14-33. Only the one block that can get two honest prevotes in this round matters. */
inline prevote() {
	if
	:: proposer == BYZANTINE -> select(index : 0 .. 2) /* It re-proposes any validator's valid value. */
	:: else -> index = proposer
	fi;
	validRound = validValues[index].round;
#ifdef BUG_NO_VALID_VALUE
	validRound = 0;
#endif
	block = (validRound > 0 -> validValues[index].block : ORPHAN + round);
#ifndef NO_HIDDEN_QUORUMS /* More than a proposer can do, so the bug variants run without it. */
	if
	:: proposer == BYZANTINE -> validRound = round; select(block : 1 .. 2)
	:: skip
	fi;
#endif
	for (index : 0 .. 2) {
		if
		:: IS_ACCEPTABLE(index) -> prevotes[index] = block
		:: !IS_ACCEPTABLE(index) || proposer == BYZANTINE
		fi
	}
	validRound = 0
}

/* Lines 36-43 and 61. Three honest prevotes arrive in time; two need the Byzantine one. */
inline precommit() {
	for (index : 0 .. 2) {
		if
		:: COUNT_PREVOTES(block) >= 2 ->
			locks[index].round = round;
			locks[index].block = block;
			learn_quorum(index, round, block)
		:: COUNT_PREVOTES(block) < 3
		fi
	}
}

/*
 * Validators forward the quorum behind a lock, and the precommit timeout lets it reach the next
 * proposer. With one lock, two honest nil precommits and a Byzantine one can cut that wait short.
 */
inline end_round() {
	broadcast_quorum(delayed.round, delayed.block);
	delayed.round = 0;
	delayed.block = NIL;
	if
#ifdef BUG_NIL_SHORTCUT_IN_EVERY_ROUND
	:: COUNT_LOCKED == 1 ->
#else
	:: COUNT_LOCKED == 1 && round <= SHORTCUT_ROUNDS ->
#endif
		delayed.round = round;
		delayed.block = block
	:: COUNT_LOCKED > 0 -> broadcast_quorum(round, block)
	:: COUNT_LOCKED == 0
	fi;
	for (index : 0 .. 2) { /* Retransmission. */
		if
		:: validValues[index].round < round -> broadcast_quorum(validValues[index].round, validValues[index].block)
		:: else
		fi;
		prevotes[index] = NIL
	}
}

active proctype network() {
	byte index, block, validRound;
	atomic {
		choose_history();
		select(proposer : 0 .. 3)
	}
	do
	:: atomic {
		terminates = elapsedRounds < ROUND_LIMIT;
		assert(terminates);
		round++;
		elapsedRounds++;
		prevote();
		precommit();
		if
		:: COUNT_LOCKED == 3 -> break
		:: else
		fi;
		end_round();
		proposer = (proposer + 1) % 4;
		block = NIL
	}
	od
}
