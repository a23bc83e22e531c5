// Whole blocks, which prove that no operation is omitted.
import { decode, type Reader } from "./codec.js";
import { readCommit, readHeader, type Commit } from "./commit.js";
import { confirmEndedEpochs } from "./ended_epochs.js";
import { PendingError, requireProof } from "./errors.js";
import type { Attempt } from "./failover.js";
import { buildTree } from "./merkle.js";
import { decodeBase64, type GetBlockResponse } from "./messages.js";
import type { Network } from "./network.js";
import { getContent, readOperation, type Operation } from "./operation.js";
import { computeLeaf, readResult, type Receipt } from "./receipt.js";

/** A key and two votes. The results root does not cover evidence. */
const EVIDENCE_BYTES = 32 + 2 * 111;
const SIGNATURE_BYTES = 64;
/** Half of the block reads that a validator admits for one signer by default. */
const MAX_CONCURRENT_BLOCKS = 8;
/** Concurrent reads request about this many operations, going by the blocks before them. */
const MAX_CONCURRENT_OPERATIONS = 8192;
/** A validator that takes longer for a block is asked last for the next ones. */
const SLOW_BLOCK_MS = 500;
/** A block is far larger than other answers, so its request gets this multiple of attemptTimeoutMs. */
const BLOCK_TIMEOUT_FACTOR = 6;

interface VerifiedBlock {
  commit: Commit;
  /** The selected receipts, in order. */
  receipts: Receipt[];
}

/** Returns the operations of a block, and throws as soon as they exceed operationCount. */
function readOperations(reader: Reader, operationCount: number): { signer: string; operation: Operation }[] {
  readHeader(reader);
  reader.readFixed(reader.readUnsigned(4) * EVIDENCE_BYTES);
  const operations = [];
  for (let batchCount = reader.readUnsigned(4); batchCount > 0; batchCount--) {
    reader.readVersion("batch");
    reader.readHash(); // The chain ID.
    const signer = reader.readString();
    reader.readFixed(32 + 8); // The key and the deadline.
    const count = reader.readUnsigned(4);
    requireProof(
      count > 0 && operations.length + count <= operationCount,
      `batch of ${count} operations does not fit a block of ${operationCount}`,
    );
    for (let index = 0; index < count; index++)
      operations.push({ signer, operation: getContent(readOperation(reader)) });
    reader.readFixed(SIGNATURE_BYTES);
  }
  requireProof(operations.length === operationCount, `block has fewer than ${operationCount} operations`);
  return operations;
}

/** Verifies the whole block at height, with the receipts for which isSelected holds. */
async function fetchBlock(
  network: Network,
  attempt: Attempt,
  height: bigint,
  isSelected: (receipt: Receipt) => boolean,
): Promise<VerifiedBlock> {
  const startMs = performance.now();
  const request = { height: String(height), min_height: String(height) };
  const { block = {} } = await network.callMethod<GetBlockResponse>(attempt, "GetBlock", request);
  if (performance.now() - startMs > SLOW_BLOCK_MS) attempt.endpoint.recordFailure();
  const header = await network.verifyCommit(attempt, block.commit, height);
  requireProof(header.height === height, `received block ${header.height}; expected block ${height}`);
  const commit = decode(decodeBase64(block.commit), readCommit);
  if (header.operationCount === 0) return { commit, receipts: [] };
  const operations = decode(decodeBase64(block.block), (reader) => readOperations(reader, header.operationCount));
  const receipts = decode(decodeBase64(block.results), (reader) =>
    operations.map((fields, index) => ({ ...fields, result: readResult(reader), index, path: [], commit })),
  );
  const { root, getPath } = buildTree(receipts.map(computeLeaf));
  requireProof(root.equals(header.resultsRoot), `operations or results of block ${height} do not match its commit`);
  const selected = receipts.filter(isSelected).map((receipt) => ({ ...receipt, path: getPath(receipt.index) }));
  await network.verifyReceipts(attempt, selected);
  return { commit, receipts: selected };
}

/** Returns the receipt at index of the block at height, which it reads whole. */
export async function fetchReceiptAt(network: Network, deadlineMs: number, height: bigint, index: number) {
  const reader = new BlockReader(network, deadlineMs, (receipt) => receipt.index === index);
  const [receipt] = (await reader.fetchBlocks(height, height))[0]!.receipts;
  requireProof(receipt, `block ${height} has no operation ${index}`);
  return receipt;
}

/** Reads consecutive blocks, several at a time. */
export class BlockReader {
  #concurrentCount = 2;

  constructor(
    private readonly network: Network,
    private readonly deadlineMs: number,
    private readonly isSelected: (receipt: Receipt) => boolean,
  ) {}

  /** Returns at least one block from firstHeight on, and none after lastHeight. */
  async fetchBlocks(firstHeight: bigint, lastHeight: bigint): Promise<VerifiedBlock[]> {
    const { network, deadlineMs, isSelected } = this;
    const policy = { deadlineMs, attemptTimeoutMs: BLOCK_TIMEOUT_FACTOR * network.attemptTimeoutMs };
    const length = Math.min(this.#concurrentCount, Number(lastHeight - firstHeight) + 1);
    const blocks = await Promise.all(
      Array.from({ length }, async (_, offset) => {
        const height = firstHeight + BigInt(offset);
        const fetchOnce = (attempt: Attempt) => fetchBlock(network, attempt, height, isSelected);
        return (await network.collectAnswers(policy, fetchOnce))[0]!;
      }),
    );
    await this.#checkBranch(blocks).catch((cause: unknown) => {
      throw new PendingError([], cause);
    });
    const largestCount = Math.max(1, ...blocks.map(({ commit }) => commit.header.operationCount));
    const affordableCount = Math.ceil(MAX_CONCURRENT_OPERATIONS / largestCount);
    this.#concurrentCount = Math.min(2 * this.#concurrentCount, affordableCount, MAX_CONCURRENT_BLOCKS);
    return blocks;
  }

  /** The disclosed keys of an ended epoch can certify any block. Through its parents, the last confirms them all. */
  async #checkBranch(blocks: readonly VerifiedBlock[]): Promise<void> {
    for (const [index, { commit }] of blocks.slice(1).entries()) {
      const { height, parentHash } = commit.header;
      const isChild = parentHash.equals(blocks[index]!.commit.header.hash);
      requireProof(isChild, `block ${height} is not a child of the block that was received before it`);
    }
    await confirmEndedEpochs(this.network, blocks.slice(-1), this.deadlineMs);
  }
}
