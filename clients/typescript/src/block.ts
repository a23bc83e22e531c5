// Whole blocks, which prove that no operation is omitted.
import { readBatch } from "./batch.js";
import { decode, type Reader } from "./codec.js";
import { readCommit, readHeader, type Commit } from "./commit.js";
import { requireProof } from "./errors.js";
import type { Attempt } from "./failover.js";
import { buildTree } from "./merkle.js";
import { decodeBase64, type GetBlockResponse } from "./messages.js";
import type { Network } from "./network.js";
import { getContent, type Operation } from "./operation.js";
import { computeLeaf, readResult, type Receipt } from "./receipt.js";

/** A key and two votes. The results root does not cover evidence. */
const EVIDENCE_BYTES = 32 + 2 * 111;

export type ReceiptFilter = (receipt: Receipt) => boolean;

export interface VerifiedBlock {
  commit: Commit;
  /** The selected receipts, in order. */
  receipts: Receipt[];
}

/** Returns the operations of a block. */
function readOperations(reader: Reader, operationCount: number): { signer: string; operation: Operation }[] {
  readHeader(reader);
  reader.readFixed(reader.readUnsigned(4) * EVIDENCE_BYTES);
  return readBatches(reader, operationCount);
}

/** Returns the operations of a list of batches, and throws as soon as they exceed operationCount. */
export function readBatches(reader: Reader, operationCount: number): { signer: string; operation: Operation }[] {
  const operations: { signer: string; operation: Operation }[] = [];
  for (let batchCount = reader.readUnsigned(4); batchCount > 0; batchCount--) {
    const { signer, operations: next } = readBatch(reader, operationCount - operations.length);
    for (const operation of next) operations.push({ signer, operation: getContent(operation) });
  }
  requireProof(operations.length === operationCount, `block has fewer than ${operationCount} operations`);
  return operations;
}

/** Verifies the whole block at height, with the receipts for which isSelected holds. */
export async function verifyBlock(
  network: Network,
  attempt: Attempt,
  { block = {} }: GetBlockResponse,
  height: bigint,
  isSelected: ReceiptFilter,
): Promise<VerifiedBlock> {
  const header = await network.verifyCommit(attempt, block.commit, height);
  requireProof(header.height === height, `received block ${header.height}; expected block ${height}`);
  const commit = decode(decodeBase64(block.commit), readCommit);
  if (header.operationCount === 0) return { commit, receipts: [] };
  const operations = decode(decodeBase64(block.block), (reader) => readOperations(reader, header.operationCount));
  const receipts = decode(decodeBase64(block.results), (reader) =>
    operations.map((fields, index) => ({
      ...fields,
      result: readResult(reader, fields.operation.kind),
      index,
      path: [],
      commit,
    })),
  );
  const { root, getPath } = buildTree(receipts.map(computeLeaf));
  requireProof(root.equals(header.resultsRoot), `operations or results of block ${height} do not match its commit`);
  const selected = receipts.filter(isSelected).map((receipt) => ({ ...receipt, path: getPath(receipt.index) }));
  await network.verifyReceipts(attempt, selected);
  return { commit, receipts: selected };
}
