// Whole blocks, which prove that no operation is omitted.
import { decode, type Reader } from "./codec.js";
import { readCommit, readHeader, type Commit } from "./commit.js";
import { requireFormat, requireProof } from "./errors.js";
import type { Attempt } from "./failover.js";
import { buildTree } from "./merkle.js";
import { decodeBase64, type GetBlockResponse } from "./messages.js";
import type { Network } from "./network.js";
import { BATCH_NONCE_BYTES, getContent, readOperation, type Operation } from "./operation.js";
import { computeLeaf, readResult, type Receipt } from "./receipt.js";

/** A key and two votes. The results root does not cover evidence. */
const EVIDENCE_BYTES = 32 + 2 * 111;
const SIGNATURE_BYTES = 64;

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
  const operations = [];
  for (let batchCount = reader.readUnsigned(4); batchCount > 0; batchCount--) {
    const version = reader.readUnsigned(1);
    requireFormat(version === 1 || version === 2, `batch has format version ${version}; expected 1 or 2`);
    reader.readHash(); // The chain ID.
    const signer = reader.readString();
    reader.readFixed(32 + 8); // The key and the deadline.
    if (version === 2) reader.readFixed(BATCH_NONCE_BYTES);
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
