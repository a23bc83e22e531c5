import { computeHash, decode, encodeTag, Reader } from "./codec.js";
import { readEpoch, type Epoch } from "./epoch.js";
import { requireFormat, requireProof } from "./errors.js";
import { verifySignature } from "./keys.js";

const STEP_PROPOSE = 1;
const STEP_PRECOMMIT = 3;
const ANCESTRY_MARKER = 0x80;
const MAX_ROUND = 2 ** 30;

export type Header = ReturnType<typeof readHeader>;
/** One with ancestry has no votes. */
export type Certificate = ReturnType<typeof readCertificate> & { ancestry?: AncestryProof };

/** Leads from a block to descendant: by the headers between them, or else by a path in its mountain range. */
export interface AncestryProof {
  descendant: Commit;
  headers: Header[];
  stateProof: Buffer;
  path: Buffer[];
}

/** A header with the precommits that decided it. */
export interface Commit {
  header: Header;
  certificate: Certificate;
  encoded: Buffer;
}

/** Returns the validator indexes in increasing order. */
export function readBitmap(reader: Reader): number[] {
  const bytes = reader.readBytes(1);
  requireFormat(bytes.at(-1) !== 0, "bitmap ends with a zero byte");
  return [...Array(bytes.length * 8).keys()].filter((index) => bytes[index >> 3]! & (1 << (index % 8)));
}

function readRound(reader: Reader): number {
  const round = reader.readInt32();
  requireFormat(round >= 0 && round <= MAX_ROUND, `round ${round} must be from 0 to ${MAX_ROUND}`);
  return round;
}

export function readHeader(reader: Reader) {
  const start = reader.offset;
  reader.readVersion("header");
  return {
    chainId: reader.readHash(),
    height: reader.readUint64(),
    round: readRound(reader),
    proposer: reader.readUnsigned(2),
    timeMs: reader.readInt64(),
    parentHash: reader.readHash(),
    dataHash: reader.readHash(),
    operationCount: reader.readUnsigned(4),
    resultsRoot: reader.readHash(),
    stateHash: reader.readHash(),
    epochHash: reader.readHash(),
    nextEpochHash: reader.readHash(),
    absent: readBitmap(reader),
    hash: computeHash(encodeTag("header"), reader.sliceFrom(start)),
  };
}

export function readCertificate(reader: Reader) {
  const start = reader.offset;
  const ballot = {
    step: reader.readUnsigned(1),
    height: reader.readUint64(),
    round: readRound(reader),
    blockHash: reader.readHash(),
  };
  requireFormat(
    ballot.step > STEP_PROPOSE && ballot.step <= STEP_PRECOMMIT && ballot.height > 0n,
    `certificate has step ${ballot.step} and height ${ballot.height}`,
  );
  const encodedBallot = reader.sliceFrom(start);
  const votes = readBitmap(reader).map((validatorIndex) => ({ validatorIndex, signature: reader.readFixed(64) }));
  return { ...ballot, encodedBallot, votes };
}

/** Reads the certificate of a decided block, which may have an ancestry proof. */
export function readCommitCertificate(reader: Reader): Certificate {
  if (reader.peekByte() !== ANCESTRY_MARKER) return readCertificate(reader);
  reader.readUnsigned(1);
  const ballot = { step: STEP_PRECOMMIT, height: reader.readUint64(), round: 0, blockHash: reader.readHash() };
  const ancestry = {
    descendant: readCommitWith(reader, readCertificate),
    headers: reader.readList(readHeader),
    stateProof: reader.readBytes(4),
    path: reader.readList(() => reader.readHash()),
  };
  return { ...ballot, encodedBallot: Buffer.alloc(0), votes: [], ancestry };
}

function readCommitWith(reader: Reader, readProof: (reader: Reader) => Certificate): Commit {
  const start = reader.offset;
  return { header: readHeader(reader), certificate: readProof(reader), encoded: reader.sliceFrom(start) };
}

export function readCommit(reader: Reader): Commit {
  return readCommitWith(reader, readCommitCertificate);
}

/** Returns commit with the encoded certificate in place of its own. */
export function replaceCertificate(commit: Commit, certificate: Buffer): Commit {
  const reader = new Reader(commit.encoded);
  readHeader(reader);
  return decode(Buffer.concat([reader.sliceFrom(0), certificate]), readCommit);
}

export function readEpochChange(reader: Reader): { commit: Commit; epoch: Epoch } {
  return { commit: readCommitWith(reader, readCertificate), epoch: readEpoch(reader) };
}

/** Checks that more than two thirds of epoch's stake precommitted the header. */
export function verifyCertificate({ header, certificate }: Commit, epoch: Epoch, incarnationId: Buffer): void {
  const isForHeader =
    certificate.step === STEP_PRECOMMIT &&
    certificate.height === header.height &&
    certificate.blockHash.equals(header.hash);
  requireProof(isForHeader, `certificate does not hold precommits for block ${header.height}`);
  const message = Buffer.concat([encodeTag("vote"), incarnationId, certificate.encodedBallot]);
  let signedStake = 0n;
  for (const { validatorIndex, signature } of certificate.votes) {
    const validator = epoch.validators[validatorIndex];
    requireProof(validator, `certificate has signer ${validatorIndex}, which is outside epoch ${epoch.number}`);
    requireProof(
      verifySignature(validator.consensusKey, message, signature),
      `certificate has an invalid signature of ${validator.name}; after a fork, that can also mean an orphaned ` +
        "branch, or a genesis file without the latest restart record",
    );
    signedStake += validator.stake;
  }
  const totalStake = epoch.validators.reduce((sum, { stake }) => sum + stake, 0n);
  requireProof(
    3n * signedStake > 2n * totalStake,
    `certificate has stake ${signedStake} of ${totalStake}; more than two thirds is required`,
  );
}
