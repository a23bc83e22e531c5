import { computeHash, decode, encodeTag, type Reader } from "./codec.js";
import type { Validator } from "./epoch.js";
import { requireFormat, requireProof } from "./errors.js";
import { verifySignature } from "./keys.js";

const MAX_NONCE_PATH_LENGTH = 48;

function readStatement(reader: Reader) {
  const key = reader.readFixed(32);
  const heightOffset = reader.offset;
  const height = reader.readUint64();
  return { key, height, encodedHeight: reader.sliceFrom(heightOffset), signature: reader.readFixed(64) };
}

function readStatementGroup(reader: Reader) {
  const path = reader.readList(() => reader.readHash());
  const statements = reader.readList(readStatement);
  requireFormat(
    path.length <= MAX_NONCE_PATH_LENGTH && statements.length > 0,
    `group has a path of ${path.length} hashes and ${statements.length} read statements`,
  );
  return { path, statements };
}

function hashNoncePair(first: Buffer, second: Buffer): Buffer {
  return computeHash(encodeTag("nonce-node", 5), ...[first, second].sort(Buffer.compare));
}

/**
 * Checks that no block above height had a certificate when nonce was chosen. validators must be those of the epoch of
 * height + 1: a certificate at that height would share an honest signer with the statements of their quorum.
 */
export function verifyFreshnessProof(
  encoded: Uint8Array,
  incarnationId: Buffer,
  nonce: Buffer,
  height: bigint,
  validators: readonly Pick<Validator, "consensusKey" | "stake">[],
): void {
  const uncountedStakes = new Map(validators.map(({ consensusKey, stake }) => [consensusKey.toString("hex"), stake]));
  let signedStake = 0n;
  for (const { path, statements } of decode(encoded, (reader) => reader.readList(readStatementGroup))) {
    const prefix = Buffer.concat([encodeTag("read-statement", 5), incarnationId, path.reduce(hashNoncePair, nonce)]);
    for (const statement of statements) {
      const key = statement.key.toString("hex");
      const stake = uncountedStakes.get(key);
      requireProof(stake, `read statement of key ${key} is repeated or of no validator`);
      requireProof(
        statement.height <= height,
        `read statement has height ${statement.height}, above the proven height ${height}`,
      );
      requireProof(
        verifySignature(statement.key, Buffer.concat([prefix, statement.encodedHeight]), statement.signature),
        `read statement of key ${key} has an invalid signature, or answers another nonce`,
      );
      uncountedStakes.delete(key);
      signedStake += stake;
    }
  }
  const totalStake = validators.reduce((sum, { stake }) => sum + stake, 0n);
  requireProof(
    3n * signedStake > 2n * totalStake,
    `read statements have stake ${signedStake} of ${totalStake}; more than two thirds is required`,
  );
}
