import {
  computeHash,
  encodeList,
  encodeString8,
  encodeUnsigned,
  FORMAT_VERSION,
  validateName,
  type Reader,
} from "./codec.js";
import { readCommit, type Commit } from "./commit.js";
import { requireFormat } from "./errors.js";
import { computeOperationDigest, encodeOperation, readOperation, type Operation } from "./operation.js";

const OUTCOMES = ["settled", "rejected", "cancelled", "conflict", "refused"] as const;
const REASONS = [
  "",
  "insufficient_funds",
  "unknown_debit_account",
  "unknown_credit_account",
  "currency_mismatch",
  "not_authorized",
  "same_account",
  "overflow",
  "account_exists",
  "account_not_empty",
  "unknown_currency",
  "account_limit",
  "invalid_change",
  "insufficient_approval",
  "unknown_key",
  "batch_expired",
  "created_too_long_ago",
  "created_in_future",
  "change_limit",
] as const;

export type Outcome = (typeof OUTCOMES)[number];
/** Empty unless the outcome is rejected or refused; "unknown" for a reason of a later release. */
export type Reason = (typeof REASONS)[number] | "unknown";

export interface Result {
  outcome: Outcome;
  reason: Reason;
  /** Set if an earlier operation had consumed the ID; this one then moved nothing. */
  original?: { height: bigint; index: number };
  encoded: Buffer;
}

/** The result of one operation with its proof. Only a Verifier makes it trustworthy. */
export interface Receipt {
  signer: string;
  operation: Operation;
  result: Result;
  /** Position in the block's execution order. */
  index: number;
  path: readonly Buffer[];
  commit: Commit;
}

export function readResult(reader: Reader): Result {
  const start = reader.offset;
  const outcomeNumber = reader.readUnsigned(1);
  const outcome = OUTCOMES[outcomeNumber - 1];
  requireFormat(outcome, `outcome ${outcomeNumber} is unknown`);
  const reason = REASONS[reader.readUnsigned(1)] ?? "unknown";
  const isRepeat = reader.readUnsigned(1);
  requireFormat(isRepeat <= 1, `boolean has value ${isRepeat}`);
  const original = isRepeat ? { height: reader.readUint64(), index: reader.readUnsigned(4) } : undefined;
  requireFormat(original?.height !== 0n, "repeated result has original height 0");
  return { outcome, reason, original, encoded: reader.sliceFrom(start) };
}

export function computeLeaf({ signer, operation, result }: Pick<Receipt, "signer" | "operation" | "result">): Buffer {
  return computeHash(Buffer.of(0), computeOperationDigest(signer, operation), result.encoded);
}

export function readReceipt(reader: Reader): Receipt {
  reader.readVersion("receipt");
  return {
    signer: validateName("signer", reader.readString()),
    operation: readOperation(reader),
    result: readResult(reader),
    index: reader.readUnsigned(4),
    path: reader.readList(() => reader.readHash()),
    commit: readCommit(reader),
  };
}

export function encodeReceipt({ signer, operation, result, index, path, commit }: Receipt): Buffer {
  return Buffer.concat([
    encodeUnsigned(1, FORMAT_VERSION),
    encodeString8(signer),
    encodeOperation(operation),
    result.encoded,
    encodeUnsigned(4, index),
    encodeList(path),
    commit.encoded,
  ]);
}
