// The entries of a batch of version 2. Each gives an operation as its difference from an earlier one, its base.
import { decode, encodeBytes, encodeInt64, encodeString8, encodeUnsigned, Reader } from "./codec.js";
import { requireFormat } from "./errors.js";
import {
  encodeAlias,
  encodeCheckedThrough,
  encodeKeys,
  GENERATED_ID_PATTERN,
  isLowerCaseUuid,
  readIdentitySections,
  type IdentitySections,
} from "./identity.js";
import {
  encodeOperation,
  FLAG_APPROVED,
  FLAG_CONDITIONAL,
  FLAG_ENCRYPTED,
  getAccountOwner,
  getLayout,
  readOperation,
  type Operation,
} from "./operation.js";

const FORM_KEY_COUNT = 0x03;
const FORM_ALIAS = 0x04;
const FORM_CHECKED_THROUGH = 0x08;
const FORM_CURRENCY = 0x10;
const FORM_SHARED_DETAILS = 0x20;
const FORM_DISTANCE = 0x40;

const IDENTIFIER_UUID = 0x40;
const IDENTIFIER_GENERATED = 0x41;
const IDENTIFIER_DERIVED = 0x42;
const IDENTIFIER_OWN_ID = 0x43;

const SHARED_DETAILS_BYTES = 32;
/** How many bytes an entry can have beyond the plain form of its operation. */
export const MAX_ENTRY_EXCESS_BYTES = 12;

/** What an entry can take from its base. */
type Base = Pick<IdentitySections, "checkedThroughMs"> & {
  createdAtMs: bigint;
  debit?: string;
  credit?: string;
  currency?: string;
  encryptedDetails?: Uint8Array;
};

function buildInitialBase(signer: string, deadlineMs: bigint): Base {
  return { createdAtMs: deadlineMs, debit: `${signer}/`, credit: `${signer}/` };
}

export function encodeVarint(value: bigint | number): Buffer {
  const bytes = [];
  let rest = BigInt(value);
  for (; rest > 0x7fn; rest >>= 7n) bytes.push(Number(rest & 0x7fn) | 0x80);
  return Buffer.of(...bytes, Number(rest));
}

export function readVarint(reader: Reader): bigint {
  for (let [value, shift] = [0n, 0n]; ; shift += 7n) {
    const byte = reader.readUnsigned(1);
    value |= BigInt(byte & 0x7f) << shift;
    requireFormat(shift < 64n && value >> 64n === 0n, `varint before byte ${reader.offset} exceeds 64 bits`);
    if (byte < 0x80) return value;
  }
}

function encodeDelta(value: bigint, baseValue: bigint): Buffer {
  const difference = BigInt.asIntN(64, value - baseValue);
  return encodeVarint(difference < 0n ? -2n * difference - 1n : 2n * difference);
}

function readDelta(reader: Reader, baseValue: bigint): bigint {
  const value = readVarint(reader);
  return BigInt.asIntN(64, baseValue + ((value >> 1n) ^ -(value & 1n)));
}

function encodeIdentifier(text: string, createdAtMs: bigint): Buffer {
  const encodeDigits = (form: number, digits: string) => Buffer.concat([Buffer.of(form), Buffer.from(digits, "hex")]);
  if (isLowerCaseUuid(text)) return encodeDigits(IDENTIFIER_UUID, text.replaceAll("-", ""));
  if (/^key-[0-9a-f]{32}$/.test(text)) return encodeDigits(IDENTIFIER_DERIVED, text.slice(4));
  const timeDigits = GENERATED_ID_PATTERN.exec(text)?.[1];
  const hasOwnTime = timeDigits !== undefined && BigInt(`0x${timeDigits}`) === createdAtMs;
  return hasOwnTime ? encodeDigits(IDENTIFIER_GENERATED, `${text.slice(-19)}0`) : encodeString8(text);
}

function readIdentifier(reader: Reader, createdAtMs: bigint, id = ""): string {
  const form = reader.readUnsigned(1);
  const readDigits = (byteCount: number) => reader.readFixed(byteCount).toString("hex");
  switch (form) {
    case IDENTIFIER_UUID:
      return [4, 2, 2, 2, 6].map(readDigits).join("-");
    case IDENTIFIER_GENERATED:
      return `wl.${createdAtMs.toString(16).padStart(12, "0")}.${readDigits(10).slice(0, 19)}`;
    case IDENTIFIER_DERIVED:
      return `key-${readDigits(16)}`;
    case IDENTIFIER_OWN_ID:
      return id;
    default:
      return reader.readFixed(form).toString("latin1");
  }
}

function encodeAccount(account: string, baseAccount = ""): Buffer {
  let length = 0;
  while (length < account.length && account[length] === baseAccount[length]) length++;
  return Buffer.concat([Buffer.of(length), encodeString8(account.slice(length))]);
}

function readAccount(reader: Reader, baseAccount = ""): string {
  const length = reader.readUnsigned(1);
  requireFormat(length <= baseAccount.length, `entry takes ${length} bytes of the account "${baseAccount}"`);
  return baseAccount.slice(0, length) + reader.readString();
}

function getSharedDetails({ encryptedDetails }: Base): Uint8Array | undefined {
  const shared = encryptedDetails?.subarray(0, SHARED_DETAILS_BYTES);
  return shared?.length === SHARED_DETAILS_BYTES ? shared : undefined;
}

function selectForm(operation: Base & IdentitySections, base: Base, distance: number): number {
  const [shared, baseShared] = [operation, base].map(getSharedDetails);
  return (
    (operation.keys?.length ?? 0) |
    (operation.alias ? FORM_ALIAS : 0) |
    (operation.checkedThroughMs !== base.checkedThroughMs ? FORM_CHECKED_THROUGH : 0) |
    (operation.currency !== undefined && operation.currency !== base.currency ? FORM_CURRENCY : 0) |
    (shared && baseShared && Buffer.compare(shared, baseShared) === 0 ? FORM_SHARED_DETAILS : 0) |
    (distance > 1 ? FORM_DISTANCE : 0)
  );
}

/** Converts the plain form of an operation. Returns its entry, its data, and what it gives as a base. */
function encodeEntry(plain: Reader, selectBase: (payee: string) => [Base, number]): [Buffer, Buffer[], Base] {
  const { sections, flaggedKind } = readIdentitySections(plain);
  const id = plain.readString();
  const own: Base & IdentitySections = { ...sections, createdAtMs: plain.readInt64() };
  const { fields } = getLayout(flaggedKind);
  for (const field of ["debit", "credit", "currency"] as const) {
    if (fields.includes(field)) own[field] = plain.readString();
  }
  const amount = fields.includes("amount") ? plain.readInt64() : undefined;
  const memo = fields.includes("memo") ? plain.readBytes(2) : undefined;
  if (flaggedKind & FLAG_ENCRYPTED) own.encryptedDetails = memo;

  const [base, distance] = selectBase(getAccountOwner(own.credit ?? ""));
  const form = selectForm(own, base, distance);
  const { createdAtMs, alias, keys = [] } = own;
  const entry: Buffer[] = [Buffer.of(flaggedKind, form)];
  const data: Buffer[] = [];
  const addData = (bytes: Buffer) => {
    entry.push(encodeVarint(bytes.length));
    data.push(bytes);
  };
  if (form & FORM_DISTANCE) entry.push(encodeVarint(distance));
  entry.push(encodeDelta(createdAtMs, base.createdAtMs), encodeIdentifier(id, createdAtMs));
  if (form & FORM_CHECKED_THROUGH) entry.push(encodeDelta(own.checkedThroughMs ?? 0n, createdAtMs));
  if (alias) entry.push(encodeIdentifier(alias.key, createdAtMs), encodeUnsigned(4, alias.blindingKeyPrefix));
  entry.push(...keys.map((key) => (key === id ? Buffer.of(IDENTIFIER_OWN_ID) : encodeIdentifier(key, createdAtMs))));
  for (const field of fields) {
    if (field === "debit" || field === "credit") entry.push(encodeAccount(own[field]!, base[field]));
    else if (field === "currency") entry.push(Buffer.from(form & FORM_CURRENCY ? own.currency! : ""));
    else if (field === "amount") entry.push(encodeVarint(amount!));
    else if (field === "memo") addData(memo!.subarray(form & FORM_SHARED_DETAILS ? SHARED_DETAILS_BYTES : 0));
    else if (field === "expiresAtMs") entry.push(encodeDelta(plain.readInt64(), createdAtMs));
    else addData(plain.readBytes(4));
  }
  entry.push(plain.readFixed(plain.remainingBytes)); // The approvals and the precondition.
  return [Buffer.concat(entry), data, own];
}

/** Validates operations. The base of each is the latest that credits the same member. */
export function encodeEntries(
  signer: string,
  deadlineMs: bigint,
  operations: readonly Operation[],
): { entries: Buffer; data: Buffer } {
  const bases = [buildInitialBase(signer, deadlineMs)];
  const latestByPayee = new Map<string, number>();
  const selectBase = (payee: string): [Base, number] => {
    const baseIndex = latestByPayee.get(payee) ?? bases.length - 1;
    latestByPayee.set(payee, bases.length);
    return [bases[baseIndex]!, bases.length - baseIndex];
  };
  const [entries, data]: [Buffer[], Buffer[]] = [[], []];
  for (const operation of operations) {
    const [entry, entryData, base] = encodeEntry(new Reader(encodeOperation(operation)), selectBase);
    entries.push(entry);
    data.push(...entryData);
    bases.push(base);
  }
  return { entries: Buffer.concat(entries), data: Buffer.concat(data) };
}

/** Returns the plain form of an entry. earlier starts with the initial base. */
function expandEntry(reader: Reader, data: Reader, earlier: readonly Base[]): Buffer {
  const [flaggedKind, form] = [reader.readUnsigned(1), reader.readUnsigned(1)];
  const base = earlier[earlier.length - (form & FORM_DISTANCE ? Number(readVarint(reader)) : 1)];
  requireFormat(base, `entry before byte ${reader.offset} has no base`);
  const createdAtMs = readDelta(reader, base.createdAtMs);
  const id = readIdentifier(reader, createdAtMs);
  const readKey = () => readIdentifier(reader, createdAtMs, id);
  const readData = () => data.readFixed(Number(readVarint(reader)));
  const checkedThroughMs = form & FORM_CHECKED_THROUGH ? readDelta(reader, createdAtMs) : base.checkedThroughMs;
  const alias = form & FORM_ALIAS ? { key: readKey(), blindingKeyPrefix: reader.readUnsigned(4) } : undefined;
  const keys = form & FORM_KEY_COUNT ? Array.from({ length: form & FORM_KEY_COUNT }, readKey) : undefined;
  const { kind, fields } = getLayout(flaggedKind);
  const plain = [
    ...encodeCheckedThrough(checkedThroughMs || undefined),
    ...encodeAlias({ kind, id, keys, alias }),
    ...encodeKeys(keys),
    Buffer.of(flaggedKind),
    encodeString8(id),
    encodeInt64(createdAtMs),
  ];
  for (const field of fields) {
    if (field === "debit" || field === "credit") plain.push(encodeString8(readAccount(reader, base[field])));
    else if (field === "currency")
      plain.push(encodeBytes(1, form & FORM_CURRENCY ? reader.readFixed(3) : (base.currency ?? "")));
    else if (field === "amount") plain.push(encodeInt64(readVarint(reader)));
    else if (field === "memo") {
      const shared = form & FORM_SHARED_DETAILS ? getSharedDetails(base) : Buffer.of();
      requireFormat(shared, `the base of operation ${JSON.stringify(id)} has no encrypted details to share`);
      plain.push(encodeBytes(2, Buffer.concat([shared, readData()])));
    } else if (field === "expiresAtMs") plain.push(encodeInt64(readDelta(reader, createdAtMs)));
    else plain.push(encodeBytes(4, readData()));
  }
  for (const flag of [FLAG_APPROVED, FLAG_CONDITIONAL]) {
    if (flaggedKind & flag) plain.push(encodeBytes(2, reader.readBytes(2)));
  }
  return Buffer.concat(plain);
}

/** Reads the data and the count entries of a batch. */
export function readEntries(reader: Reader, signer: string, deadlineMs: bigint, count: number): Operation[] {
  const bases = [buildInitialBase(signer, deadlineMs)];
  return decode(reader.readFixed(Number(readVarint(reader))), (data) =>
    Array.from({ length: count }, () => {
      const operation = decode(expandEntry(reader, data, bases), readOperation);
      bases.push(operation);
      return operation;
    }),
  );
}
