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
import { hasFoldedId } from "./identity.js";
import {
  computeOperationDigest,
  encodeContent,
  findKind,
  getAccountOwner,
  getContent,
  listIdentifiers,
  readOperation,
  type Operation,
} from "./operation.js";
import { FOLDED_ID_PROTOCOL_VERSION } from "./protocol.js";

const OUTCOMES = [
  "settled",
  "rejected",
  "cancelled",
  "conflict",
  "refused",
  undefined,
  "hold_opened",
  "duplicate",
] as const;
// prettier-ignore
const REASONS = [
  "", "insufficient_funds", "unknown_debit_account", "unknown_credit_account", "currency_mismatch", "not_authorized",
  "same_account", "overflow", "account_exists", "account_not_empty", "unknown_currency", "account_limit",
  "invalid_change", "insufficient_approval", "unknown_key", "batch_expired", "created_too_long_ago",
  "created_in_future", "change_limit",
] as const;
const FIRST_PAYMENT_REASON = 32;
// prettier-ignore
const PAYMENT_REASONS = [
  "hold_required", "hold_not_open", "hold_limit", "expired", "unknown_original", "return_exceeds_original",
  "return_limit", "leg_id_used", "leg_too_old", "key_limit_exceeded", "approval_required", "invalid_approval",
  "hold_accepted", "hold_rejected", "withdrawn", "daily_limit_exceeded", "precondition_failed",
  "history_not_checked", "id_time_mismatch", "obsolete_form", "change_applied", "stale_alias", "alias_required",
  "payer_suspended", "payee_suspended", "account_not_permitted",
] as const;

/** The third byte of a result selects the fields that follow it. */
const RESULT_FORMS = ["plain", "position", "original", "batch"] as const;
const BATCH_REFERENCE_BYTES = 16;

/** A hold that succeeds is "hold_opened", also where a batch of version 1 has recorded it as "settled". */
export type Outcome = NonNullable<(typeof OUTCOMES)[number]>;
/** Empty unless the ID is rejected or the operation refused; "unknown" for a reason of a later release. */
export type Reason = (typeof REASONS)[number] | (typeof PAYMENT_REASONS)[number] | "unknown";

export interface Result {
  outcome: Outcome;
  reason: Reason;
  /** Set if an earlier operation had consumed the ID; this one then moved nothing. */
  original?: { height: bigint; index: number };
  /** The outcome of original, in a batch of version 2. */
  originalOutcome?: Outcome;
  /** The kind of original, which is "group" for a leg. It may be absent for an original from before protocol 5. */
  originalKind?: Operation["kind"];
  /** The identifier that led to original, in a batch of version 2: 0 for the ID, 1 or 2 for a key, 3 for the alias. */
  matchIndex?: number;
  /** The first 16 bytes of the ID of the refused batch, if that has version 2. */
  refusedBatch?: Buffer;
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

/** Reports whether an operation with outcome took effect: it settled, or opened a hold. */
export function isSuccess(outcome: Outcome): boolean {
  return outcome === "settled" || outcome === "hold_opened";
}

function readOutcome(reader: Reader): Outcome {
  const outcomeNumber = reader.readUnsigned(1);
  const outcome = OUTCOMES[outcomeNumber - 1];
  requireFormat(outcome, `outcome ${outcomeNumber} is unknown`);
  return outcome;
}

/** Reads the result of an operation of kind. */
export function readResult(reader: Reader, kind?: Operation["kind"]): Result {
  const start = reader.offset;
  const recordedOutcome = readOutcome(reader);
  const outcome = kind === "hold" && recordedOutcome === "settled" ? "hold_opened" : recordedOutcome;
  const reasonNumber = reader.readUnsigned(1);
  const reason = REASONS[reasonNumber] ?? PAYMENT_REASONS[reasonNumber - FIRST_PAYMENT_REASON] ?? "unknown";
  const formNumber = reader.readUnsigned(1);
  const form = RESULT_FORMS[formNumber];
  requireFormat(form && (form !== "batch" || outcome === "refused"), `outcome ${outcome} has no form ${formNumber}`);
  if (form === "batch") {
    return { outcome, reason, refusedBatch: reader.readFixed(BATCH_REFERENCE_BYTES), encoded: reader.sliceFrom(start) };
  }
  const isRepeat = form === "position" || form === "original";
  const original = isRepeat ? { height: reader.readUint64(), index: reader.readUnsigned(4) } : undefined;
  requireFormat(original?.height !== 0n, "repeated result has original height 0");
  if (form !== "original") return { outcome, reason, original, encoded: reader.sliceFrom(start) };
  const originalOutcome = readOutcome(reader);
  const originalKind = findKind(reader.readUnsigned(1));
  const matchIndex = reader.readUnsigned(1);
  return { outcome, reason, original, originalOutcome, originalKind, matchIndex, encoded: reader.sliceFrom(start) };
}

export function computeLeaf({ signer, operation, result }: Pick<Receipt, "signer" | "operation" | "result">): Buffer {
  return computeHash(Buffer.of(0), computeOperationDigest(signer, operation), result.encoded);
}

function readContent(reader: Reader): Operation {
  const operation = readOperation(reader);
  requireFormat(
    !operation.approvals && !operation.precondition && !operation.alias && operation.checkedThroughMs === undefined,
    "receipt has a checked-through time, an alias, approvals or a precondition, which its proof does not cover",
  );
  return operation;
}

export function readReceipt(reader: Reader): Receipt {
  const version = reader.readUnsigned(1);
  requireFormat(version === 1 || version === 2, `receipt has version ${version}; this release supports 1 and 2`);
  const receipt = decodeReceiptFields(reader);
  requireFormat(version === getReceiptVersion(receipt.commit), `receipt of version ${version} has another certificate`);
  return receipt;
}

function getReceiptVersion(commit: Commit): number {
  return commit.certificate.ancestry ? 2 : FORMAT_VERSION;
}

function decodeReceiptFields(reader: Reader): Receipt {
  const signer = validateName("signer", reader.readString());
  const operation = readContent(reader);
  return {
    signer,
    operation,
    result: readResult(reader, operation.kind),
    index: reader.readUnsigned(4),
    path: reader.readList(() => reader.readHash()),
    commit: readCommit(reader),
  };
}

export function encodeReceipt({ signer, operation, result, index, path, commit }: Receipt): Buffer {
  return Buffer.concat([
    encodeUnsigned(1, getReceiptVersion(commit)),
    encodeString8(signer),
    encodeContent(operation),
    result.encoded,
    encodeUnsigned(4, index),
    encodeList(path),
    commit.encoded,
  ]);
}

/**
 * Returns the operation for which that of receipt consumes signer's id: itself or a leg of its group, and from
 * protocol 3 on the hold that it accepts, and only under protocol 3 its settled group for another payer. From protocol 6
 * on, id can be a folded ID. Omitting the version suits a receipt that is known to have consumed the ID.
 */
export function findOperation(
  receipt: Receipt,
  signer: string,
  id: string,
  blockProtocolVersion?: number,
): Operation | undefined {
  const { operation, result } = receipt;
  const protocolVersion = blockProtocolVersion ?? 3;
  const foldsIds = (blockProtocolVersion ?? Infinity) >= FOLDED_ID_PROTOCOL_VERSION;
  const hasIdentifier = (candidate: Operation) =>
    listIdentifiers(candidate).includes(id) || (foldsIds && hasFoldedId(candidate, id));
  if (receipt.signer === signer && hasIdentifier(operation)) return operation;
  const isSettled = result.outcome === "settled";
  if (operation.kind === "accept" && isSettled && protocolVersion >= 3) {
    const { original } = operation;
    return hasIdentifier(original) && getAccountOwner(original.debit) === signer ? original : undefined;
  }
  if (operation.kind !== "group") return undefined;
  const ownLegs = operation.legs.filter((leg) => getAccountOwner(leg.debit) === signer);
  if (operation.id === id) return isSettled && protocolVersion === 3 && ownLegs.length > 0 ? operation : undefined;
  const rejectsLegs =
    protocolVersion >= 3 &&
    result.outcome === "rejected" &&
    receipt.signer === signer &&
    !["leg_id_used", "leg_too_old"].includes(result.reason);
  const leg = isSettled || rejectsLegs ? ownLegs.find(hasIdentifier) : undefined;
  return leg && getContent(leg);
}
