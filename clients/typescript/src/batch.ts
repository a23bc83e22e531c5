// Batches of both versions.
import {
  computeHash,
  encodeInt64,
  encodeList,
  encodeString8,
  encodeTag,
  FORMAT_VERSION,
  HASH_BYTES,
  validateName,
  type Reader,
} from "./codec.js";
import { encodeEntries, encodeVarint, readEntries, readVarint } from "./compact_batch.js";
import { requireFormat, requireProof } from "./errors.js";
import type { SigningKey } from "./keys.js";
import {
  computeOperationDigest,
  encodeOperation,
  readOperation,
  requiresBatchVersion2,
  type Operation,
} from "./operation.js";

export const BATCH_NONCE_BYTES = 16;
export const MAX_BATCH_OPERATIONS = 2048;
export const MAX_BATCH_BYTES = 256 << 10;
const CHAIN_PREFIX_BYTES = 4;
const SIGNATURE_BYTES = 64;

export interface Batch {
  id: Buffer;
  encoded: Buffer;
}

/**
 * Signs operations as they are, so a memo that Client.encryptDetails has not replaced is public. With a nonce of 16
 * random bytes the batch has version 2, which needs protocol 5.
 */
export function signBatch(
  chainId: Uint8Array,
  signer: string,
  key: SigningKey,
  deadlineMs: bigint,
  operations: readonly Operation[],
  nonce?: Uint8Array,
): Batch {
  const count = operations.length;
  requireFormat(
    count >= 1 && count <= MAX_BATCH_OPERATIONS,
    `batch has ${count} operations; expected 1 to ${MAX_BATCH_OPERATIONS}`,
  );
  requireFormat(
    nonce ? nonce.length === BATCH_NONCE_BYTES : !operations.some(requiresBatchVersion2),
    `a batch with keys, an alias, checkedThroughMs, a withdraw or a declaration needs a nonce of ${BATCH_NONCE_BYTES} bytes`,
  );
  const sender = Buffer.concat([encodeString8(validateName("signer", signer)), key.publicKey, encodeInt64(deadlineMs)]);
  let body: Buffer, bodyDigest: Buffer;
  if (nonce) {
    const { entries, data } = encodeEntries(signer, deadlineMs, operations);
    const sizes = [count, data.length].map(encodeVarint);
    const head = Buffer.concat([Buffer.of(2), chainId.subarray(0, CHAIN_PREFIX_BYTES), sender, nonce, ...sizes]);
    const digests = operations.map((operation) => computeOperationDigest(signer, operation));
    body = Buffer.concat([head, data, entries]);
    bodyDigest = computeHash(encodeTag("batch-body", 5), head, entries, ...digests);
  } else {
    body = Buffer.concat([Buffer.of(FORMAT_VERSION), chainId, sender, encodeList(operations.map(encodeOperation))]);
    bodyDigest = computeHash(encodeTag("batch-body"), body);
  }
  const signature = key.signMessage(
    Buffer.concat([encodeTag("batch-signature"), ...(nonce ? [chainId] : []), bodyDigest]),
  );
  const encoded = Buffer.concat([body, signature]);
  requireFormat(
    encoded.length <= MAX_BATCH_BYTES,
    `batch has ${encoded.length} bytes; the limit is ${MAX_BATCH_BYTES}`,
  );
  return { id: computeHash(encodeTag("batch-id"), bodyDigest, signature), encoded };
}

/** Reads a batch without checking its signature. Throws before it decodes more than maxCount operations. */
export function readBatch(reader: Reader, maxCount: number): { signer: string; operations: Operation[] } {
  const version = reader.readUnsigned(1);
  requireFormat(version === 1 || version === 2, `batch has format version ${version}; expected 1 or 2`);
  reader.readFixed(version === 2 ? CHAIN_PREFIX_BYTES : HASH_BYTES);
  const signer = reader.readString();
  reader.readFixed(32); // The key.
  const deadlineMs = reader.readInt64();
  if (version === 2) reader.readFixed(BATCH_NONCE_BYTES);
  const count = version === 2 ? Number(readVarint(reader)) : reader.readUnsigned(4);
  requireProof(
    count > 0 && count <= maxCount,
    `batch of ${count} operations does not fit the ${maxCount} that remain in its block`,
  );
  const operations =
    version === 2
      ? readEntries(reader, signer, deadlineMs, count)
      : Array.from({ length: count }, () => readOperation(reader));
  reader.readFixed(SIGNATURE_BYTES);
  return { signer, operations };
}
