// The optional sections that precede an operation's kind from protocol 5 on.
import { encodeInt64, encodeString8, type Reader } from "./codec.js";
import { requireFormat } from "./errors.js";

const MARKER_CHECKED_THROUGH = 0x1e;
const MARKER_KEYS = 0x1f;
const MAX_IDEMPOTENCY_KEYS = 2;

export interface IdentitySections {
  /** One or two further identifiers, which the ledger consumes with the ID. They are part of the digest. */
  keys?: readonly string[];
  /** The block time through which the sender has searched its own history. It is not part of the digest. */
  checkedThroughMs?: bigint;
}

export function validateId(id: string): string {
  const isValid = typeof id === "string" && /^[ -~]{1,36}$/.test(id);
  requireFormat(isValid, `id ${JSON.stringify(id)} must be 1 to 36 printable ASCII characters`);
  return id;
}

export function encodeKeys(keys: readonly string[] | undefined): Buffer[] {
  if (!keys) return [];
  requireFormat(
    keys.length > 0 && keys.length <= MAX_IDEMPOTENCY_KEYS && keys[0] !== keys[1],
    `keys must have 1 to ${MAX_IDEMPOTENCY_KEYS} distinct elements`,
  );
  return [Buffer.of(MARKER_KEYS, keys.length), ...keys.map((key) => encodeString8(validateId(key)))];
}

export function encodeCheckedThrough(checkedThroughMs: bigint | undefined): Buffer[] {
  if (checkedThroughMs === undefined) return [];
  requireFormat(checkedThroughMs > 0n, `checkedThroughMs ${checkedThroughMs} must be positive`);
  return [Buffer.of(MARKER_CHECKED_THROUGH), encodeInt64(checkedThroughMs)];
}

/** Reads the sections at the start of an operation, and the kind byte after them. */
export function readIdentitySections(reader: Reader): { sections: IdentitySections; flaggedKind: number } {
  const sections: IdentitySections = {};
  let nextByte = reader.readUnsigned(1);
  if (nextByte === MARKER_CHECKED_THROUGH) {
    sections.checkedThroughMs = reader.readInt64();
    nextByte = reader.readUnsigned(1);
  }
  if (nextByte === MARKER_KEYS) {
    sections.keys = Array.from({ length: reader.readUnsigned(1) }, () => reader.readString());
    nextByte = reader.readUnsigned(1);
  }
  return { sections, flaggedKind: nextByte };
}
