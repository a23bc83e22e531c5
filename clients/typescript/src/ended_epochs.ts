// The keys of an ended epoch may have been disclosed, and can then certify any block of its time. Before protocol 5 no
// ancestry proof refutes that.
import { PrunedError, requireProof } from "./errors.js";
import type { Network } from "./network.js";
import { PendingError } from "./pending_error.js";
import type { Receipt } from "./receipt.js";

const MAX_CONCURRENT_READS = 8;

/**
 * Compares each verified receipt of an ended epoch with the block that two validators have at its height. If no
 * validator keeps that block, the certificate alone decides.
 */
export async function confirmEndedEpochs(
  network: Network,
  receipts: readonly Pick<Receipt, "commit">[],
  deadlineMs = performance.now() + 3 * network.attemptTimeoutMs,
): Promise<void> {
  const { verifier } = network;
  const { startHeight } = verifier.getEpochAt(verifier.getLatestHeight());
  const headers = receipts
    .filter(({ commit }) => commit.header.height < startHeight && verifier.isBeforeMountainRange(commit))
    .map(({ commit }) => commit.header);
  const policy = { deadlineMs, needsConfirmation: true };
  const heights = [...new Set(headers.map(({ height }) => height))];
  const confirmHeights = async () => {
    for (let height; (height = heights.pop()) !== undefined;) {
      const blockHeight = height;
      const others = await network
        .collectAnswers(policy, (attempt) => network.fetchHeader(attempt, blockHeight))
        .catch((error: unknown) => {
          if (error instanceof PendingError && error.cause instanceof PrunedError) return [];
          throw new Error(`confirm block ${blockHeight} of an ended epoch: ${String(error)}`, { cause: error });
        });
      const versions = [...headers.filter((header) => header.height === blockHeight), ...others];
      requireProof(
        versions.every(({ hash }) => hash.equals(versions[0]!.hash)),
        `the keys of an ended epoch have certified two blocks at height ${blockHeight}`,
      );
    }
  };
  await Promise.all(Array.from({ length: Math.min(heights.length, MAX_CONCURRENT_READS) }, confirmHeights));
}
