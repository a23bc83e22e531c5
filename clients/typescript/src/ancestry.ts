// The ancestry proofs of docs/reference/formats.md, which replace precommits that are lost or whose keys are retired.
import { decode } from "./codec.js";
import type { AncestryProof, Commit } from "./commit.js";
import type { Epoch } from "./epoch.js";
import { requireProof } from "./errors.js";
import { computeRoot, hashInterior } from "./merkle.js";
import { verifyRecordProof } from "./state_proof.js";

/** The first protocol whose state commits to the hashes of its blocks. */
export const MOUNTAIN_RANGE_PROTOCOL = 5;

/** Returns the commit whose precommits commit has or refers to. It verifies nothing. */
export function getSignedCommit(commit: Commit): Commit {
  return commit.certificate.ancestry?.descendant ?? commit;
}

/** Is getSignedCommit, once that commit is shown to descend from commit's header. The caller verifies the result. */
export function resolveAncestry(commit: Commit): Commit {
  const { header, certificate } = commit;
  const proof = certificate.ancestry;
  if (!proof) return commit;
  const isForHeader = certificate.height === header.height && certificate.blockHash.equals(header.hash);
  requireProof(isForHeader, `block ${header.height} is not the one that its ancestry proof shows in the chain`);
  const isAncestor = proof.stateProof.length === 0 ? hasHeaderChain(commit, proof) : hasPath(commit, proof);
  requireProof(isAncestor, `block ${header.height} is not shown as an ancestor of ${proof.descendant.header.height}`);
  return proof.descendant;
}

function hasHeaderChain({ header }: Commit, { headers, descendant, path }: AncestryProof): boolean {
  const parents = [header, ...headers];
  const isChild = ({ height, parentHash }: Commit["header"], index: number) =>
    height === parents[index]!.height + 1n && parentHash.equals(parents[index]!.hash);
  return path.length === 0 && [...headers, descendant.header].every(isChild);
}

function hasPath({ header }: Commit, { headers, descendant, stateProof, path }: AncestryProof): boolean {
  const record = verifyRecordProof(descendant.header.stateHash, stateProof, (records) =>
    records.readRecord("mountain-range"),
  );
  if (!record || headers.length > 0) return false;
  return decode(record, (reader) => {
    const index = Number(header.height - reader.readUint64());
    const leafCount = reader.readUint64();
    const peaks = [...leafCount.toString(2).replaceAll("0", "")].map(() => reader.readHash());
    const root = peaks.reduceRight((right, left) => hashInterior(left, right));
    return computeRoot(header.hash, index, Number(leafCount), path).equals(root);
  });
}

/**
 * Reports whether the precommits of signed, which are of epoch, still prove their block although retired keys and one
 * third of the stake of current may sign anything. The other signers were locked on the block, so the rest of epoch
 * must be no quorum.
 */
export function excludesOtherBlocks(signed: Commit, epoch: Epoch, current: Epoch): boolean {
  const sumStake = ({ validators }: Epoch) => validators.reduce((sum, { stake }) => sum + stake, 0n);
  const stakes = new Map(current.validators.map(({ consensusKey, stake }) => [consensusKey.toString("hex"), stake]));
  let honestStake = -(sumStake(current) / 3n);
  for (const { validatorIndex } of signed.certificate.votes) {
    const signer = epoch.validators[validatorIndex];
    if (!signer) continue;
    const currentStake = stakes.get(signer.consensusKey.toString("hex")) ?? 0n;
    honestStake += currentStake < signer.stake ? currentStake : signer.stake;
  }
  return 3n * honestStake >= sumStake(epoch);
}
