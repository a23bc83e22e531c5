// The optional sections that precede an operation's kind from protocol 5 on.
import { encodeInt64, encodeString8, encodeUnsigned, type Reader } from "./codec.js";
import { requireFormat } from "./errors.js";

const MARKER_CHECKED_THROUGH = 0x1e;
const MARKER_ALIAS = 0x1d;
const MARKER_KEYS = 0x1f;
const MAX_IDEMPOTENCY_KEYS = 2;
/** The matchIndex of a result whose alias led to the original. */
export const MATCH_INDEX_ALIAS = MAX_IDEMPOTENCY_KEYS + 1;
export const GENERATED_ID_PATTERN = /^wl\.([0-9a-f]{12})\.[0-9a-f]{19}$/;
export const DERIVED_KEY_PATTERN = /^(key|ref)-.{32}$/;
export const LINK_KEY_PATTERN = /^ref-.{32}$/;
/** The kinds that pay, or cancel a payment. A hold is answered at most once, and the other kinds set a state. */
export const PAYMENT_KINDS = ["transfer", "hold", "return", "group", "issue", "redeem", "cancel"];

/** The key under which an import consumes the text of an operation's ID. */
export interface IdAlias {
  key: string;
  /** The first four bytes of the declaration's blinding key, in big-endian order, or 0 if key is a UUID. */
  blindingKeyPrefix: number;
}

export interface IdentitySections {
  /** The client sets it for a chosen ID. The ledger consumes it like a key, but it is not part of the digest. */
  alias?: IdAlias;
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

export function isUuid(text: string): boolean {
  return /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i.test(text);
}

/**
 * Returns the identifier that every interface consumes for the text of a reference: without its padding, a UUID in
 * lower case, or else the result of blindText.
 */
export function deriveReferenceKey<T>(text: string, blindText: (text: string) => T): string | T {
  text = removePadding(text);
  return isUuid(text) ? text.toLowerCase() : blindText(text);
}

function removePadding(text: string): string {
  return text.replace(/^ +| +$/g, "") || text;
}

/**
 * Reports whether the ledger derives identifier from the ID of operation, from protocol 6 on: it is that ID without its
 * padding or, if that spells a UUID, the UUID with hyphens in lower case.
 */
export function hasFoldedId(operation: { kind: string; id: string }, identifier: string): boolean {
  if (identifier === operation.id || !needsIdAlias(operation) || GENERATED_ID_PATTERN.test(identifier)) return false;
  return identifier === foldSpelling(operation.id);
}

function foldSpelling(text: string): string {
  text = removePadding(text);
  const hyphenated = text.replace(/^(.{8})(.{4})(.{4})(.{4})(.{12})$/, "$1-$2-$3-$4-$5");
  return isUuid(hyphenated) ? hyphenated.toLowerCase() : text;
}

/** Returns, in lower case and with hyphens, the UUID of version 4 or 7 that text spells. 32 decimal digits are none. */
export function parseRandomUuid(text: string): string | undefined {
  const uuid = foldSpelling(text);
  return isUuid(uuid) && /^.{14}[47].{4}[89ab]/.test(uuid) && /[a-f]/.test(uuid) ? uuid : undefined;
}

export function isLowerCaseUuid(text: string): boolean {
  return isUuid(text) && text === text.toLowerCase();
}

/** Reports whether an import can consume the text of id under another identifier. */
export function needsIdAlias({ kind, id }: { kind: string; id: string }): boolean {
  const isOwnKey = isLowerCaseUuid(id) || DERIVED_KEY_PATTERN.test(id) || GENERATED_ID_PATTERN.test(id);
  return PAYMENT_KINDS.includes(kind) && typeof id === "string" && !isOwnKey;
}

/**
 * Reports whether operation is a cancel of several identifiers, one of which is a link key. An import sends that for a
 * payment that has paid or can pay under another one, so its outcome cancelled proves no failure.
 */
export function isLinkingCancel({ kind, id, keys = [] }: IdentitySections & { kind: string; id: string }): boolean {
  return kind === "cancel" && keys.length > 0 && [id, ...keys].some((identifier) => LINK_KEY_PATTERN.test(identifier));
}

export function encodeAlias(operation: IdentitySections & { kind: string; id: string }): Buffer[] {
  if (!operation.alias) return [];
  const { key, blindingKeyPrefix } = operation.alias;
  requireFormat(needsIdAlias(operation), `${operation.kind} ${JSON.stringify(operation.id)} cannot have an alias`);
  requireFormat(
    (/^key-.{32}$/.test(validateId(key)) || isLowerCaseUuid(key)) && !operation.keys?.includes(key),
    `alias ${JSON.stringify(key)} must be a derived key or a UUID in lower case, and none of keys`,
  );
  requireFormat(
    blindingKeyPrefix === blindingKeyPrefix >>> 0,
    `blindingKeyPrefix ${blindingKeyPrefix} must be an integer of 32 bits without a sign`,
  );
  return [Buffer.of(MARKER_ALIAS), encodeString8(key), encodeUnsigned(4, blindingKeyPrefix)];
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
  if (nextByte === MARKER_ALIAS) {
    sections.alias = { key: reader.readString(), blindingKeyPrefix: reader.readUnsigned(4) };
    nextByte = reader.readUnsigned(1);
  }
  if (nextByte === MARKER_KEYS) {
    sections.keys = Array.from({ length: reader.readUnsigned(1) }, () => reader.readString());
    nextByte = reader.readUnsigned(1);
  }
  return { sections, flaggedKind: nextByte };
}
