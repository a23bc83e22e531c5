import {
  computeHash,
  encodeBytes,
  encodeInt64,
  encodeList,
  encodeString8,
  encodeTag,
  encodeUnsigned,
  FORMAT_VERSION,
  validateName,
  type Reader,
} from "./codec.js";
import { requireFormat } from "./errors.js";
import type { SigningKey } from "./keys.js";

interface Identity {
  /** 1 to 36 printable ASCII characters, unique for the signer. */
  id: string;
  /** Unix milliseconds. A retry must repeat it, so store it with the ID. */
  createdAtMs: bigint;
}

interface Money {
  currency: string;
  /** Minor units. */
  amount: bigint;
  memo?: string;
}

/** One instruction to the ledger. Accounts have the form FIRM/NAME. */
export type Operation = Identity &
  (
    | ({ kind: "transfer"; debit: string; credit: string } & Money)
    | { kind: "cancel" }
    | { kind: "open_account"; credit: string; currency: string }
    | { kind: "close_account"; debit: string }
    | ({ kind: "issue"; credit: string } & Money)
    | ({ kind: "redeem"; debit: string } & Money)
    | { kind: "govern"; payload: Uint8Array }
  );

type AllFields = Identity & Partial<Money> & { kind: string; debit?: string; credit?: string; payload?: Uint8Array };
type Field = "debit" | "credit" | "currency" | "amount" | "memo" | "payload";

/** The fields of each kind in encoding order. The kind's number is its index plus 1. */
const LAYOUTS: readonly { kind: Operation["kind"]; fields: readonly Field[] }[] = [
  { kind: "transfer", fields: ["debit", "credit", "currency", "amount", "memo"] },
  { kind: "cancel", fields: [] },
  { kind: "open_account", fields: ["credit", "currency"] },
  { kind: "close_account", fields: ["debit"] },
  { kind: "issue", fields: ["credit", "currency", "amount", "memo"] },
  { kind: "redeem", fields: ["debit", "currency", "amount", "memo"] },
  { kind: "govern", fields: ["payload"] },
];

const MAX_MEMO_BYTES = 500;
const MAX_PAYLOAD_BYTES = 128 << 10;
const MAX_BATCH_OPERATIONS = 2048;
const MAX_BATCH_BYTES = 256 << 10;

function encodeMatching(field: string, value: string | undefined, pattern: RegExp, expectation: string): Buffer {
  requireFormat(
    typeof value === "string" && pattern.test(value),
    `${field} ${JSON.stringify(value)} must be ${expectation}`,
  );
  return encodeString8(value);
}

function encodePositive(field: string, value: bigint | undefined): Buffer {
  requireFormat(typeof value === "bigint" && value > 0n, `${field} ${value} must be a positive bigint`);
  return encodeInt64(value);
}

function encodeField(operation: AllFields, field: Field): Buffer {
  const { memo = "", payload } = operation;
  switch (field) {
    case "debit":
    case "credit":
      return encodeMatching(field, operation[field], /^[A-Za-z0-9-]{1,32}\/[A-Za-z0-9-]{1,34}$/, "FIRM/NAME");
    case "currency":
      return encodeMatching(field, operation.currency, /^[A-Z]{3}$/, "three upper-case letters");
    case "amount":
      return encodePositive(field, operation.amount);
    case "memo":
      requireFormat(!/\p{Surrogate}/u.test(memo), "memo has an unpaired surrogate");
      requireFormat(
        Buffer.byteLength(memo) <= MAX_MEMO_BYTES,
        `memo has ${Buffer.byteLength(memo)} bytes; the limit is ${MAX_MEMO_BYTES}`,
      );
      return encodeBytes(2, memo);
    case "payload":
      requireFormat(
        payload && payload.length <= MAX_PAYLOAD_BYTES,
        `payload must have at most ${MAX_PAYLOAD_BYTES} bytes`,
      );
      return encodeBytes(4, payload);
  }
}

/** Validates and encodes operation. */
export function encodeOperation(operation: Operation): Buffer {
  const layout = LAYOUTS.find(({ kind }) => kind === operation.kind);
  requireFormat(layout, `operation kind ${JSON.stringify(operation.kind)} is unknown`);
  return Buffer.concat([
    encodeUnsigned(1, LAYOUTS.indexOf(layout) + 1),
    encodeMatching("id", operation.id, /^[ -~]{1,36}$/, "1 to 36 printable ASCII characters"),
    encodePositive("createdAtMs", operation.createdAtMs),
    ...layout.fields.map((field) => encodeField(operation, field)),
  ]);
}

export function readOperation(reader: Reader): Operation {
  const kindNumber = reader.readUnsigned(1);
  const layout = LAYOUTS[kindNumber - 1];
  requireFormat(layout, `operation kind ${kindNumber} is unknown`);
  const fields: AllFields = { kind: layout.kind, id: reader.readString(), createdAtMs: reader.readInt64() };
  for (const field of layout.fields) {
    if (field === "amount") fields.amount = reader.readInt64();
    else if (field === "payload") fields.payload = reader.readBytes(4);
    else fields[field] = reader.readString(field === "memo" ? 2 : 1);
  }
  encodeOperation(fields as Operation); // Validates the fields.
  return fields as Operation;
}

export function computeOperationDigest(signer: string, operation: Operation): Buffer {
  return computeHash(encodeTag("operation"), encodeString8(signer), encodeOperation(operation));
}

export interface Batch {
  id: Buffer;
  encoded: Buffer;
}

export function signBatch(
  chainId: Uint8Array,
  signer: string,
  key: SigningKey,
  deadlineMs: bigint,
  operations: readonly Operation[],
): Batch {
  const count = operations.length;
  requireFormat(
    count >= 1 && count <= MAX_BATCH_OPERATIONS,
    `batch has ${count} operations; expected 1 to ${MAX_BATCH_OPERATIONS}`,
  );
  const body = Buffer.concat([
    encodeUnsigned(1, FORMAT_VERSION),
    chainId,
    encodeString8(validateName("signer", signer)),
    key.publicKey,
    encodeInt64(deadlineMs),
    encodeList(operations.map(encodeOperation)),
  ]);
  const bodyDigest = computeHash(encodeTag("batch-body"), body);
  const signature = key.signMessage(Buffer.concat([encodeTag("batch-signature"), bodyDigest]));
  const encoded = Buffer.concat([body, signature]);
  requireFormat(
    encoded.length <= MAX_BATCH_BYTES,
    `batch has ${encoded.length} bytes; the limit is ${MAX_BATCH_BYTES}`,
  );
  return { id: computeHash(encodeTag("batch-id"), bodyDigest, signature), encoded };
}
