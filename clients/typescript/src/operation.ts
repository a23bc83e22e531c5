import {
  computeHash,
  decode,
  decodeSequence,
  encodeBytes,
  encodeInt64,
  encodeString8,
  encodeTag,
  encodeText,
  encodeUnsigned,
  validateAccount,
  validateCurrency,
  validateName,
  type Reader,
} from "./codec.js";
import type { Details } from "./details.js";
import { requireFormat } from "./errors.js";
import {
  encodeAlias,
  encodeCheckedThrough,
  encodeKeys,
  readIdentitySections,
  validateId,
  type IdentitySections,
} from "./identity.js";
import type { SigningKey } from "./keys.js";

export { validateId };

export interface Identity {
  /** 1 to 36 printable ASCII characters, unique for the signer. */
  id: string;
  /** Unix milliseconds. A retry must repeat it, so store it with the ID. */
  createdAtMs: bigint;
}

/** A further key's signature over one operation: a second signature of the firm, or another firm's consent. */
export interface Approval {
  approver: string;
  key: Uint8Array;
  signature: Uint8Array;
}

/** The client replaces memo and details with encryptedDetails, which only the payer and the payee can read. */
export interface Remittance {
  memo?: string;
  details?: Details;
  encryptedDetails?: Uint8Array;
}

interface Money extends Remittance {
  currency: string;
  /** Minor units. */
  amount: bigint;
}

/**
 * Makes the ledger refuse a transfer, hold, return or group if another form of one of its payments may have executed
 * above height. It requires protocol 3, and changes neither the operation's digest nor its approvals.
 */
export interface Precondition {
  height: bigint;
  /** One element for the operation, or one for each leg: no bytes, or the hash of its second ID. */
  secondKeys: readonly Uint8Array[];
}

type Common = Identity & IdentitySections & { approvals?: readonly Approval[]; precondition?: Precondition };

export type Transfer = Common & Money & { kind: "transfer"; debit: string; credit: string };
export type Hold = Common & Money & { kind: "hold"; debit: string; credit: string; expiresAtMs: bigint };
/** Each leg has its own ID, in the scope of its payer, and is created no later than the group. */
export type Group = Common & { kind: "group"; expiresAtMs: bigint; legs: readonly Transfer[] };

/** One instruction to the ledger. Accounts have the form FIRM/NAME. An original is as a receipt or entry shows it. */
export type Operation =
  | Transfer
  | Hold
  | Group
  | (Common &
      (
        | { kind: "cancel" }
        | { kind: "open_account"; credit: string; currency: string }
        | { kind: "close_account"; debit: string }
        | ({ kind: "issue"; credit: string } & Money)
        | ({ kind: "redeem"; debit: string } & Money)
        | { kind: "govern" | "declare_identifiers"; payload: Uint8Array }
        | { kind: "withdraw"; submitter: string; group: Group }
        | { kind: "accept"; original: Hold }
        | ({ kind: "reject"; original: Hold } & Remittance)
        | ({ kind: "return"; original: Transfer | Hold; amount: bigint } & Remittance)
        | ({ kind: "message"; debit: string; credit: string } & Remittance)
        | { kind: "require_holds" | "allow_transfers"; credit: string }
      ));

/** A view of any operation, in which the fields that its kind lacks are undefined. */
export interface OperationFields extends Common, Partial<Money> {
  kind: Operation["kind"];
  debit?: string;
  credit?: string;
  expiresAtMs?: bigint;
  payload?: Uint8Array;
  original?: Transfer | Hold;
  legs?: readonly Transfer[];
  submitter?: string;
  group?: Group;
}

type Field =
  "debit" | "credit" | "currency" | "amount" | "memo" | "expiresAtMs" | "payload" | "original" | "legs" | "group";

/** The fields of each kind in encoding order. The kind's number is its index plus 1. */
const LAYOUTS: readonly { kind: Operation["kind"]; fields: readonly Field[] }[] = [
  { kind: "transfer", fields: ["debit", "credit", "currency", "amount", "memo"] },
  { kind: "cancel", fields: [] },
  { kind: "open_account", fields: ["credit", "currency"] },
  { kind: "close_account", fields: ["debit"] },
  { kind: "issue", fields: ["credit", "currency", "amount", "memo"] },
  { kind: "redeem", fields: ["debit", "currency", "amount", "memo"] },
  { kind: "govern", fields: ["payload"] },
  { kind: "hold", fields: ["debit", "credit", "currency", "amount", "memo", "expiresAtMs"] },
  { kind: "accept", fields: ["original"] },
  { kind: "reject", fields: ["memo", "original"] },
  { kind: "return", fields: ["amount", "memo", "original"] },
  { kind: "group", fields: ["expiresAtMs", "legs"] },
  { kind: "require_holds", fields: ["credit"] },
  { kind: "allow_transfers", fields: ["credit"] },
  { kind: "withdraw", fields: ["group"] },
  { kind: "declare_identifiers", fields: ["payload"] },
  { kind: "message", fields: ["debit", "credit", "memo"] },
];

export const FLAG_ENCRYPTED = 0x80;
export const FLAG_APPROVED = 0x40;
export const FLAG_CONDITIONAL = 0x20;
const ID_KEY_BYTES = 16;
const MAX_MEMO_BYTES = 500;
const MAX_ENCRYPTED_DETAILS_BYTES = 16 << 10;
const MAX_PAYLOAD_BYTES = 128 << 10;
const MAX_EXPIRY_MS = 30n * 24n * 3_600_000n;
const MAX_GROUP_LEGS = 1000;
const MAX_GROUP_BYTES = 224 << 10;
const MAX_APPROVALS = 64;

/** Returns the kind and its fields for the kind byte of an encoded operation. */
export function getLayout(flaggedKind: number): (typeof LAYOUTS)[number] {
  const layout = LAYOUTS[(flaggedKind & ~(FLAG_ENCRYPTED | FLAG_APPROVED | FLAG_CONDITIONAL)) - 1];
  requireFormat(layout, `operation kind ${flaggedKind} is unknown`);
  return layout;
}

/** Returns the kind with kindNumber, or undefined for an unknown number. */
export function findKind(kindNumber: number): Operation["kind"] | undefined {
  return LAYOUTS[kindNumber - 1]?.kind;
}

/** Returns the FIRM of FIRM/NAME. */
export function getAccountOwner(account: string): string {
  return account.split("/", 1)[0]!;
}

/**
 * Returns what operation moves. An accept and a reject have the terms of their hold, and a return its original's in
 * reverse.
 */
export function getTerms(
  operation: OperationFields,
): Pick<OperationFields, "debit" | "credit" | "currency" | "amount"> {
  const { kind, original, amount } = operation;
  if (!original || kind !== "return") return original ?? operation;
  return { debit: original.credit, credit: original.debit, currency: original.currency, amount };
}

function encodePositive(field: string, value: bigint | undefined): Buffer {
  requireFormat(typeof value === "bigint" && value > 0n, `${field} ${value} must be a positive bigint`);
  return encodeInt64(value);
}

function encodeMemo({ memo = "", encryptedDetails }: OperationFields): Buffer {
  if (!encryptedDetails) return encodeBytes(2, encodeText("memo", memo, MAX_MEMO_BYTES));
  requireFormat(memo === "", "operation has both encryptedDetails and a plaintext memo");
  const { length } = encryptedDetails;
  const isInRange = length > 0 && length <= MAX_ENCRYPTED_DETAILS_BYTES;
  requireFormat(isInRange, `encryptedDetails has ${length} bytes; expected 1 to ${MAX_ENCRYPTED_DETAILS_BYTES}`);
  return encodeBytes(2, encryptedDetails);
}

function listEmbeddedKinds(kind: Operation["kind"]): Operation["kind"][] {
  if (kind === "withdraw") return ["group"];
  return kind === "group" ? ["transfer"] : kind === "return" ? ["transfer", "hold"] : ["hold"];
}

function encodeEmbedded(outer: OperationFields, embedded: Operation | undefined): Buffer {
  const kinds = listEmbeddedKinds(outer.kind);
  requireFormat(embedded && kinds.includes(embedded.kind), `${outer.kind} must embed a ${kinds.join(" or ")}`);
  return Buffer.concat([...(outer.kind === "group" ? encodeAlias(embedded) : []), encodeContent(embedded)]);
}

function encodeLegs(group: OperationFields): Buffer {
  const { legs = [] } = group;
  requireFormat(
    legs.length > 0 && legs.length <= MAX_GROUP_LEGS,
    `group has ${legs.length} legs; expected 1 to ${MAX_GROUP_LEGS}`,
  );
  const encoded = Buffer.concat(legs.map((leg) => encodeEmbedded(group, leg)));
  requireFormat(
    encoded.length <= MAX_GROUP_BYTES,
    `the legs have ${encoded.length} bytes; the limit is ${MAX_GROUP_BYTES}`,
  );
  const scopedIds = new Set<string>();
  for (const { id, debit, createdAtMs, approvals } of legs) {
    const scopedId = `${getAccountOwner(debit)}/${id}`;
    requireFormat(id !== group.id && !scopedIds.has(scopedId), `id ${JSON.stringify(id)} occurs twice in the group`);
    requireFormat(
      !approvals?.length,
      `leg ${JSON.stringify(id)} has an approval, with which it could settle outside the group; approve only the group`,
    );
    requireFormat(createdAtMs <= group.createdAtMs, `leg ${JSON.stringify(id)} was created after its group`);
    scopedIds.add(scopedId);
  }
  return encodeBytes(4, encoded);
}

function encodeField(operation: OperationFields, field: Field): Buffer {
  switch (field) {
    case "debit":
    case "credit":
      return encodeString8(validateAccount(field, operation[field]));
    case "currency":
      return encodeString8(validateCurrency(operation.currency));
    case "amount":
      return encodePositive(field, operation.amount);
    case "memo":
      return encodeMemo(operation);
    case "expiresAtMs": {
      const encoded = encodePositive(field, operation.expiresAtMs);
      const lifetimeMs = operation.expiresAtMs! - operation.createdAtMs;
      requireFormat(
        lifetimeMs > 0n && lifetimeMs <= MAX_EXPIRY_MS,
        "expiresAtMs must be after createdAtMs, by at most 30 days",
      );
      return encoded;
    }
    case "payload": {
      const { payload } = operation;
      requireFormat(
        payload && payload.length <= MAX_PAYLOAD_BYTES,
        `payload must have at most ${MAX_PAYLOAD_BYTES} bytes`,
      );
      return encodeBytes(4, payload);
    }
    case "original":
      return encodeBytes(4, encodeEmbedded(operation, operation.original));
    case "legs":
      return encodeLegs(operation);
    case "group": {
      const submitter = encodeString8(validateName("submitter", operation.submitter));
      return encodeBytes(4, Buffer.concat([submitter, encodeEmbedded(operation, operation.group)]));
    }
  }
}

/** Validates and encodes the part of operation that is in its digest and its receipt. */
export function encodeContent(operation: OperationFields): Buffer {
  return encodeFlaggedContent(operation, 0);
}

function encodeFlaggedContent(operation: OperationFields, flags: number): Buffer {
  const { kind, memo, details, encryptedDetails } = operation;
  const layout = LAYOUTS.find((candidate) => candidate.kind === kind);
  requireFormat(layout, `operation kind ${JSON.stringify(kind)} is unknown`);
  requireFormat(
    layout.fields.includes("memo") || !(memo || details || encryptedDetails),
    `${kind} has no memo or details`,
  );
  requireFormat(!details, "details are not encrypted; pass the operation to the client's encryptDetails first");
  return Buffer.concat([
    ...encodeKeys(operation.keys),
    encodeUnsigned(1, (LAYOUTS.indexOf(layout) + 1) | flags | (encryptedDetails ? FLAG_ENCRYPTED : 0)),
    encodeString8(validateId(operation.id)),
    encodePositive("createdAtMs", operation.createdAtMs),
    ...layout.fields.map((field) => encodeField(operation, field)),
  ]);
}

function encodeApproval({ approver, key, signature }: Approval): Buffer {
  requireFormat(
    key.length === 32 && signature.length === 64,
    "approval must have a key of 32 bytes and a signature of 64",
  );
  return Buffer.concat([encodeString8(validateName("approver", approver)), key, signature]);
}

function identifyApprovalKey({ approver, key }: Approval): string {
  return `${approver}/${Buffer.from(key).toString("hex")}`;
}

function encodePrecondition({ kind, legs }: OperationFields, { height, secondKeys }: Precondition): Buffer {
  const paymentCount = kind === "group" ? legs!.length : 1;
  requireFormat(["transfer", "hold", "return", "group"].includes(kind), `${kind} cannot have a precondition`);
  requireFormat(
    typeof height === "bigint" && height === BigInt.asUintN(64, height),
    `precondition height ${height} must be a bigint of 64 bits without a sign`,
  );
  requireFormat(
    secondKeys.length === paymentCount && secondKeys.every(({ length }) => length === 0 || length === ID_KEY_BYTES),
    `precondition must have ${paymentCount} secondKeys, each of 0 or ${ID_KEY_BYTES} bytes`,
  );
  const keys = secondKeys.map((key) => encodeBytes(1, key));
  return encodeBytes(2, Buffer.concat([encodeInt64(BigInt.asIntN(64, height)), ...keys]));
}

function encodeApprovals(approvals: readonly Approval[]): Buffer {
  requireFormat(approvals.length <= MAX_APPROVALS, `operation has more than ${MAX_APPROVALS} approvals`);
  requireFormat(new Set(approvals.map(identifyApprovalKey)).size === approvals.length, "a key has approved twice");
  return encodeBytes(2, Buffer.concat(approvals.map(encodeApproval)));
}

/** Validates and encodes operation. */
export function encodeOperation(operation: Operation): Buffer {
  const { approvals, precondition, checkedThroughMs } = operation;
  const flags = (approvals?.length ? FLAG_APPROVED : 0) | (precondition ? FLAG_CONDITIONAL : 0);
  const parts = [
    ...encodeCheckedThrough(checkedThroughMs),
    ...encodeAlias(operation),
    encodeFlaggedContent(operation, flags),
  ];
  if (approvals?.length) parts.push(encodeApprovals(approvals));
  if (precondition) parts.push(encodePrecondition(operation, precondition));
  return parts.length === 1 ? parts[0]! : Buffer.concat(parts);
}

/** Reports whether only a batch of version 2 can carry an operation. */
export function requiresBatchVersion2(operation: OperationFields): boolean {
  const { kind, keys, alias, checkedThroughMs, original, legs = [] } = operation;
  if (kind === "withdraw" || kind === "declare_identifiers" || kind === "message") return true;
  if (keys || alias || checkedThroughMs !== undefined) return true;
  return (original ? [getContent(original)] : legs).some(requiresBatchVersion2);
}

function readPrecondition(reader: Reader): Precondition {
  const encoded = reader.readBytes(2);
  requireFormat(encoded.length > 8, `precondition has ${encoded.length} bytes; expected at least 9`);
  const secondKeys = decodeSequence(encoded.subarray(8), (inner) => inner.readBytes(1));
  return { height: encoded.readBigUInt64BE(), secondKeys };
}

function readApproval(reader: Reader): Approval {
  return { approver: reader.readString(), key: reader.readFixed(32), signature: reader.readFixed(64) };
}

function readEmbeddedContent(reader: Reader, outerKind: Operation["kind"]): Operation {
  const embedded = readFields(reader, listEmbeddedKinds(outerKind));
  requireFormat(!embedded.approvals, `${outerKind} cannot embed approvals`);
  requireFormat(!embedded.precondition, `${outerKind} cannot embed a precondition`);
  requireFormat(embedded.checkedThroughMs === undefined, `${outerKind} cannot embed a checked-through time`);
  requireFormat(!embedded.alias || outerKind === "group", `${outerKind} cannot embed an alias`);
  return embedded;
}

function readEmbedded(reader: Reader, outerKind: Operation["kind"]): Operation[] {
  return decodeSequence(reader.readBytes(4), (inner) => readEmbeddedContent(inner, outerKind));
}

function readWithdrawnGroup(reader: Reader): Pick<OperationFields, "submitter" | "group"> {
  return { submitter: reader.readString(), group: readEmbeddedContent(reader, "withdraw") as Group };
}

/** Reads an operation without validating its values. allowedKinds bounds the recursion. */
function readFields(reader: Reader, allowedKinds?: Operation["kind"][]): Operation {
  const { sections, flaggedKind } = readIdentitySections(reader);
  const layout = getLayout(flaggedKind);
  requireFormat(allowedKinds?.includes(layout.kind) ?? true, `operation kind ${flaggedKind} is not allowed here`);
  const { kind } = layout;
  const isEncrypted = (flaggedKind & FLAG_ENCRYPTED) !== 0;
  requireFormat(!isEncrypted || layout.fields.includes("memo"), `${kind} cannot have encrypted details`);
  const fields: OperationFields = { kind, id: reader.readString(), createdAtMs: reader.readInt64(), ...sections };
  for (const field of layout.fields) {
    if (field === "amount" || field === "expiresAtMs") fields[field] = reader.readInt64();
    else if (field === "payload") fields.payload = reader.readBytes(4);
    else if (field === "memo" && isEncrypted) fields.encryptedDetails = reader.readBytes(2);
    else if (field === "legs") fields.legs = readEmbedded(reader, kind) as Transfer[];
    else if (field === "group") Object.assign(fields, decode(reader.readBytes(4), readWithdrawnGroup));
    else if (field === "original") {
      const originals = readEmbedded(reader, kind);
      requireFormat(originals.length === 1, `${kind} embeds ${originals.length} operations; expected 1`);
      fields.original = originals[0] as Transfer | Hold;
    } else fields[field] = reader.readString(field === "memo" ? 2 : 1);
  }
  if (flaggedKind & FLAG_APPROVED) {
    fields.approvals = decodeSequence(reader.readBytes(2), readApproval);
    requireFormat(fields.approvals.length > 0, "operation has the approval flag but no approvals");
  }
  if (flaggedKind & FLAG_CONDITIONAL) fields.precondition = readPrecondition(reader);
  return fields as Operation;
}

export function readOperation(reader: Reader): Operation {
  const operation = readFields(reader);
  encodeOperation(operation); // Validates the fields.
  return operation;
}

/** Returns the part of an operation that a receipt proves. */
export function getContent(operation: Operation): Operation {
  const { approvals: _1, precondition: _2, checkedThroughMs: _3, alias: _4, ...content } = operation;
  return content as Operation;
}

/** Returns the ID, the keys and the alias of operation. */
export function listIdentifiers({ id, keys = [], alias }: OperationFields): string[] {
  return [id, ...keys, ...(alias ? [alias.key] : [])];
}

export function computeOperationDigest(signer: string, operation: Operation): Buffer {
  return computeHash(encodeTag("operation"), encodeString8(signer), encodeContent(operation));
}

/** Returns the operation with which a party stops submitter's group, or learns its outcome. It requires protocol 5. */
export function buildWithdraw(submitter: string, group: Group, createdAtMs = BigInt(Date.now())): Operation {
  const digest = computeOperationDigest(validateName("submitter", submitter), group);
  const id = `wdr-${digest.toString("hex", 0, ID_KEY_BYTES)}`;
  return { kind: "withdraw", id, createdAtMs, submitter, group: getContent(group) as Group };
}

/** Returns operation, which signer will submit, with the approval of approver's key added or replaced. */
export function addApproval<T extends Operation>(
  chainId: Uint8Array,
  signer: string,
  operation: T,
  approver: string,
  key: SigningKey,
): T {
  const digest = computeOperationDigest(signer, operation);
  const signature = key.signMessage(Buffer.concat([encodeTag("approval", 2), chainId, digest, Buffer.from(approver)]));
  const approval = { approver: validateName("approver", approver), key: key.publicKey, signature };
  const others = (operation.approvals ?? []).filter(
    (other) => identifyApprovalKey(other) !== identifyApprovalKey(approval),
  );
  return { ...operation, approvals: [...others, approval] };
}
